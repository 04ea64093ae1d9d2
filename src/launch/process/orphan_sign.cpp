#include "launch/process/orphan_sign.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <array>
#include <filesystem>
#include <fstream>
#include <thread>

#include "launch/process/birthmark.h"
#include "os/clock.h"
#include "os/local_socket.h"
#include "os/process_state.h"
#include "os/process_tree.h"
#include "protocol/job/lease.h"

namespace sluice::launch {
namespace {

// Other arguments may mean a rerun too, but a job that runs on must not fail a whole sweep.
constexpr Duration kOvertimeForOtherTasks = std::chrono::seconds(15);
constexpr Duration kOvertime = kOvertimeForOtherTasks + 10 * kPulseInterval;

// Without a limit no time is safe, and a rerun cannot wait for ever.
SilenceLimit finite_limit_of(const RunOptions& options) {
  const SilenceLimit limit = options.job.silence_limit;
  return limit.chosen == SilenceLimit::kOff ? SilenceLimit{} : limit;
}

// For how long this job's ranks can outlive a holder that falls silent. A lease may be stretched
// over the grace, and ranks without an agent have it after the limit's deadline.
Duration term_of(const RunOptions& options) {
  const SilenceLimit limit = finite_limit_of(options);
  return std::max(lease_term(limit), limit.deadline() + options.grace) + kLeaseSlack;
}

os::FileDescriptor make_socket() {
  return os::FileDescriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
}

std::string folder_of(const RunOptions& options) {
  std::error_code deleted;
  return options.resolved_directory.empty() ? std::filesystem::current_path(deleted).string()
                                            : options.resolved_directory;
}

// In `env X=1 python3 a.py` that is a.py. After an option we cannot tell, and the runner counts.
std::string program_of(const RunOptions& options) {
  std::string program;
  for (const std::string& word : options.applications.front().command) {
    if (word.starts_with('-')) break;
    if (program == "env" && word.find('=') != std::string::npos) continue;
    program = std::filesystem::path(word).filename();
    if (program != "env" && program != "sh" && program != "bash" && !program.starts_with("python"))
      break;
  }
  return program;
}

std::size_t hash_of(const std::string& text) { return std::hash<std::string>()(text); }

std::string hidden_folder(const RunOptions& options, const char* kind) {
  return fmt::format("{}/.sluice-{}-{}-{:x}", folder_of(options), kind, getuid(),
                     hash_of(program_of(options)));
}

std::string task_of(const RunOptions& options) {
  const char* const index = std::getenv("SLURM_ARRAY_TASK_ID");
  std::string words = index ? index : "";
  for (const std::string& word : options.applications.front().command) words += "\n" + word;
  return fmt::format("{:x}", hash_of(words));
}

FolderSign::Shot shot_of(const RunOptions& options) {
  if (options.job_name.empty()) return {};
  std::string variables;
  for (const auto* list : {&options.environment, &options.applications.front().environment}) {
    for (const std::string& each : *list) {
      if (!each.starts_with("SLUICE_")) variables += each + "\n";
    }
  }
  return {fmt::format("{:x}", hash_of(options.job_name)), fmt::format("{:x}", hash_of(variables))};
}

std::string id_in_pulse(const RunOptions& options) {
  if (!options.join || options.restarts == 0) return options.job_id;
  return FolderSign::id_of_peer(
      options.job_id, options.keepers() > 1 ? std::optional(options.join->self) : std::nullopt);
}

// As /proc/PID/fd shows it.
std::string socket_with_name(const std::string& name) {
  std::ifstream sockets("/proc/net/unix");
  for (std::string inode, word; sockets >> word; inode = word) {
    if (word == "@" + name) return fmt::format("socket:[{}]", inode);
  }
  return {};
}

bool is_ours_and_holds(pid_t process, const std::string& socket) {
  const std::string folder = fmt::format("/proc/{}/fd", process);
  struct stat status {};
  if (stat(folder.c_str(), &status) != 0 || status.st_uid != geteuid()) return false;
  if (!os::name_of(process).starts_with("sluice-")) return false;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error)) {
    if (std::error_code closed; std::filesystem::read_symlink(*entry, closed) == socket)
      return true;
  }
  return false;
}

}  // namespace

Duration longest_wait_for_orphans(const RunOptions& options) {
  return lease_term(finite_limit_of(options)) + options.grace + std::chrono::seconds(20);
}

// Where ranks are to run, the agent waits for the sign on the host, since the join could time out.
void wait_for_orphans(const RunOptions& options) {
  OrphanSign sign(options);
  const bool is_spare = options.join && options.join->self >= options.job.shape.nodes;
  const Time began = os::now();
  for (bool is_first = true; sign.is_up_in_the_folder() || (is_spare && sign.is_up_on_this_host());
       is_first = false) {
    if (is_first) dprintf(STDERR_FILENO, "sluice: %s\n", kWaitsForOrphans);
    if (os::now() > began + sign.longest_wait()) throw LaunchError(kOrphansStay);
    std::this_thread::sleep_for(kHeartbeatInterval);
  }
}

OrphanSign::OrphanSign(const RunOptions& options)
    : name_(fmt::format("sluice-orphans/{}/{:x}", getuid(),
                        hash_of(folder_of(options) + "\n" + program_of(options)))),
      in_folder_(hidden_folder(options, "orphans"), options.job_id, task_of(options),
                 term_of(options)),
      pulse_(hidden_folder(options, "fronts"), id_in_pulse(options), task_of(options),
             term_of(options), shot_of(options)),
      is_joining_(options.join.has_value()),
      least_wait_(longest_wait_for_orphans(options)),
      began_(os::now()) {
  pulse_.stand_for_front(0);
}

// Each machine of a `--join` has a pulse, which need stand only for its own ranks.
void OrphanSign::start_pulse(PulseNews& news) {
  const bool can_tell_ranks = is_joining_ && Birthmark::can_be_put_on();
  pulse_.put_up(
      can_tell_ranks ? write_roll_call(std::array{getpid()}, birthmark_of_ranks().limit()) : "",
      &news);
}

void OrphanSign::put_up() {
  in_folder_.put_up();
  if (socket_) return;
  const os::AbstractAddress address(name_);
  socket_ = make_socket();
  shutdown(socket_.get(), SHUT_RD);  // so that nobody can send anything to it
  if (bind(socket_.get(), address.any(), address.length) != 0)
    socket_ = {};  // another process has it up
}

void OrphanSign::take_down() {
  in_folder_.take_down();
  socket_ = {};
}

// Hundreds of hosts may be looking at the files of hundreds.
bool OrphanSign::is_up_in_the_folder() {
  const Time began = os::now();
  if (began < stays_up_until_) return true;
  const bool has_sign = in_folder_.is_up(began - began_, kOvertimeForOtherTasks);
  if (!pulse_.has_any_stopped() && !has_sign) return false;
  stays_up_until_ = os::now() + std::clamp<Duration>(10 * (os::now() - began), kHeartbeatInterval,
                                                     5 * kPulseInterval);
  return true;
}

Duration OrphanSign::longest_wait() const {
  const Duration term = std::max(in_folder_.longest_term_seen(), pulse_.longest_term_seen());
  return std::max(least_wait_, term + kOvertime);
}

bool OrphanSign::is_up_on_this_host() const {
  const os::AbstractAddress address(name_);
  if (connect(make_socket().get(), address.any(), address.length) != 0) return false;
  const std::string socket = socket_with_name(name_);
  return std::ranges::any_of(os::all_processes(),
                             [&](pid_t process) { return is_ours_and_holds(process, socket); });
}

}  // namespace sluice::launch
