#include "launch/process/rank_sessions.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/utsname.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <thread>

#include "launch/net/sockets.h"
#include "launch/process/signals.h"
#include "os/clock.h"
#include "os/close_range.h"
#include "os/local_socket.h"
#include "os/resource_limits.h"
#include "os/run_queue.h"

namespace sluice::launch {
namespace {

// In which a rank finds out by itself that its agent is gone.
constexpr Duration kTimeToNotice = std::chrono::seconds(30);
constexpr Duration kLookEvery = std::chrono::milliseconds(20);

std::atomic<const RankSessions*> in_charge = nullptr;

// The kernel drops SIGTSTP for a group that has no terminal's shell above it, hence SIGSTOP.
void share_with_ranks(int signal) {
  const int error = errno;
  in_charge.load()->signal_all(signal == SIGQUIT ? SIGQUIT : SIGSTOP);
  struct sigaction usual {};
  struct sigaction ours {};
  sigaction(signal, &usual, &ours);
  raise(signal);
  sigaction(signal, &ours, nullptr);
  in_charge.load()->signal_all(SIGCONT);
  errno = error;
}

// Another user can take a name too, which must not stop the job.
os::FileDescriptor take_name(const std::string& name, Duration patience) {
  for (const Time limit = os::now() + patience; !name.empty() && os::now() < limit;) {
    if (os::FileDescriptor socket = listen_on_name(name)) return socket;
    std::this_thread::sleep_for(kLookEvery);
  }
  return {};
}

// Before Linux 5.6 a pipe also signals its readers when one of them leaves, so the first rank to
// exit would kill the rest.
bool are_tethers_safe() {
  utsname system{};
  return uname(&system) == 0 && strverscmp(system.release, "5.6") >= 0;
}

}  // namespace

RankSessions::RankSessions(const RunOptions& options, const std::string& name)
    : groups_(options.job.shape.ranks) {
  const Duration grace = options.grace;
  if (options.restarts > 0 && are_tethers_safe()) tether_.emplace();
  const os::FileDescriptor socket =
      take_name(name, kTimeToNotice + grace + std::chrono::seconds(2));
  kill_all_at(kNever);
  hold_signals();  // only now, so that an interrupt ends that wait
  Pipe lifeline;
  sweeper_ = os::make_process();
  if (sweeper_ == 0) become_sweeper(lifeline.reader.get(), socket.get(), grace);
  lifeline_ = std::move(lifeline.writer);
}

void RankSessions::become_sweeper(int lifeline, int name, Duration grace) {
  setsid();
  prctl(PR_SET_NAME, "sluice-sweeper");
  dup2(lifeline, STDIN_FILENO);
  tether_ ? dup2(tether_->writer.get(), STDOUT_FILENO) : close(STDOUT_FILENO);
  os::close_from(dup2(name, STDERR_FILENO) < 0 ? STDERR_FILENO : STDERR_FILENO + 1);
  while (!os::wait_for_input(STDIN_FILENO, os::now() + std::chrono::seconds(1))) {
    if (os::now() < deadline_[0].load()) continue;
    forget_the_empty();
    signal_all(SIGKILL);
  }
  signal_all(SIGCONT);
  const Time deadline = std::min(deadline_[0].load(), os::now() + kTimeToNotice + grace);
  const auto is_in_use = [](const Group& group) { return group.id != 0; };
  while (forget_the_empty(), std::ranges::any_of(own_, is_in_use) && os::now() < deadline) {
    std::this_thread::sleep_for(kLookEvery);
  }
  signal_all(SIGKILL);
  _exit(0);
}

void RankSessions::take_charge_of(RankId first, RankId end) {
  own_ = groups_.subspan(first, end - first);
  in_charge = this;
  for (const int signal : {SIGTSTP, SIGTTIN, SIGQUIT}) {
    struct sigaction action {};
    sigaction(signal, nullptr, &action);
    if (action.sa_handler == SIG_IGN) continue;
    action.sa_handler = share_with_ranks;
    action.sa_flags = SA_RESTART | SA_NODEFER;
    sigaction(signal, &action, nullptr);
  }
}

void RankSessions::add(RankId rank, pid_t leader) {
  groups_[rank].leaders_birth = os::birth_of(leader);
  groups_[rank].id = leader;
}

// A rank that has just been forked may not have made its group yet. And a process of another age
// that has the id proves that the group was empty at some time.
void RankSessions::forget_the_empty() {
  for (Group& group : own_) {
    pid_t id = group.id;
    if (id == 0) continue;
    const std::uint64_t birth = os::birth_of(id);
    if (birth != 0 ? birth != group.leaders_birth : kill(-id, 0) != 0)
      group.id.compare_exchange_strong(id, 0);
  }
}

void RankSessions::forget_if_empty(pid_t id) {
  if (id <= 0 || kill(-id, 0) == 0) return;
  for (Group& group : own_) {
    if (group.id == id) group.id = 0;
  }
}

bool RankSessions::has(pid_t process) const {
  const pid_t id = getpgid(process);
  return id > 0 && std::ranges::any_of(own_, [id](const Group& group) { return group.id == id; });
}

void RankSessions::signal_all(int signal) const {
  for (const Group& group : own_) {
    if (const pid_t id = group.id) kill(-id, signal);
  }
}

// Opened anew, since an open file has only one owner.
os::FileDescriptor RankSessions::make_tether() const {
  if (!tether_) return {};
  const std::string path = fmt::format("/proc/self/fd/{}", tethers_end());
  return os::FileDescriptor(
      os::checked(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC), "opening a pipe"));
}

void RankSessions::tie(const os::FileDescriptor& tether, pid_t owner) {
  signal_at_hang_up(tether, owner, SIGKILL);
}

void RankSessions::dismiss_sweeper() const {
  if (waitpid(sweeper_, nullptr, WNOHANG) != 0) return;
  kill(sweeper_, SIGKILL);
  waitpid(sweeper_, nullptr, 0);
}

}  // namespace sluice::launch
