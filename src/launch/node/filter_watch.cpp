#include "launch/node/filter_watch.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "launch/process/file_limit.h"
#include "launch/process/filters.h"
#include "os/exit_status.h"
#include "os/local_socket.h"
#include "os/process_state.h"
#include "os/process_tree.h"

namespace sluice::launch {
namespace {

using namespace std::chrono_literals;

// Looks are frequent at the start and after a signal, since a rank may exit soon after either.
constexpr Duration kShortestInterval = 10ms;
constexpr Duration kUsualInterval = 250ms;
// With thousands of ranks, looking takes about one part in this many of a processor on each host.
constexpr int kShareOfTime = 100;
constexpr Duration kLongestInterval = 4s;
// A scheduler signals one process after another, so a filter may die before or after we hear of it.
constexpr Duration kBeforeSignal = 200ms;
constexpr Duration kAfterSignal = 1s;
// Pidfds get one in this many of our descriptors, since the job needs those more.
constexpr rlim_t kShareOfDescriptors = 16;

// A wrapper may stop a filter with these on purpose.
bool is_request_to_stop(int signal) {
  return std::ranges::count(std::array{SIGTERM, SIGINT, SIGHUP, SIGUSR1, SIGUSR2}, signal) != 0;
}

// For grep and diff, and so for any script, exit code 1 is an answer. For these it is an error.
bool only_stores_its_input(std::string_view program) {
  constexpr std::array kNames{"cat",    "tee",   "dd",   "split",  "gzip",   "pigz",   "bzip2",
                              "pbzip2", "xz",    "zstd", "lz4",    "lbzip2", "pzstd",  "lzma",
                              "lzip",   "plzip", "lzop", "brotli", "base32", "base64", "sponge"};
  return std::ranges::count(kNames, program) != 0;
}

std::string describe_end(std::string_view name, pid_t process, int wait_status) {
  return fmt::format("{} (process {}) {}", name, process, os::describe_exit(wait_status));
}

}  // namespace

FilterWatch::FilterWatch(const RunOptions& options)
    : share_of_time_(kShareOfTime * (options.local_nodes ? options.job.shape.nodes : 1)) {}

void FilterWatch::note_own_pipes(const RankStreams& streams) {
  for (const Pipe* pipe : {&streams.output, &streams.error}) {
    struct stat file {};
    if (fstat(pipe->writer.get(), &file) == 0) own_pipes_.insert(file.st_ino);
  }
}

Time FilterWatch::deadline(bool are_in_mpi) const {
  return are_in_mpi && !has_seen_other_pipes_ && filters_.empty() ? kNever : next_look_;
}

void FilterWatch::look(std::span<const Rank> ranks, bool are_in_mpi) {
  const Time began = os::now();
  const Duration before = os::time_on_processor();
  if (latest_signal_ == 0) left_by_readers_.clear();  // the last look has made use of it
  if (latest_signal_ == 0 || began >= signalled_at_ + kAfterSignal) note_finished_readers();
  std::erase_if(just_closed_, [&](const auto& closed) {
    return began - closed.second >= kBeforeSignal && closed_unprovoked_.insert(closed.first).second;
  });
  for (const auto& [child, program] : ranks) {
    // A /proc from another PID namespace would show us strangers.
    if (os::state_of(child).parent != getpid()) continue;
    look_at_streams(child);
    if (program != child) look_at_streams(program);
    if (are_in_mpi) continue;
    for (const pid_t filter : filters_of(program, child)) add_filter(filter, {child, program});
  }
  judge_background_filters();
  refresh_filters();
  refresh_stages();
  last_look_ = began;
  const Duration age = began - std::max(began_, signalled_at_);
  const Duration affordable = share_of_time_ * (os::time_on_processor() - before);
  const bool is_urgent = latest_signal_ != 0 && age < kAfterSignal;
  next_look_ =
      os::now() + std::max(std::clamp(age, kShortestInterval, kUsualInterval),
                           is_urgent ? Duration{} : std::min(affordable, kLongestInterval));
}

bool FilterWatch::may_hold_another_process() const {
  return stages_.size() + readers_.size() + in_background_.size() <
         original_file_limit().rlim_max / kShareOfDescriptors;
}

void FilterWatch::add_filter(pid_t filter, const Rank& rank) {
  filters_.try_emplace(filter, os::name_of(filter));
  if (rank.program != rank.child && !in_background_.contains(filter) &&
      may_hold_another_process() && is_background_filter_of(rank.program, filter)) {
    in_background_.emplace(filter, BackgroundFilter{rank.program, os::open_process(filter)});
  }
  if (readers_.contains(filter) || !may_hold_another_process()) return;
  if (const std::optional<ino_t> pipe = unnamed_pipe_of(filter, STDIN_FILENO)) {
    readers_.emplace(filter, Reader{*pipe, os::open_process(filter)});
  }
}

void FilterWatch::judge_background_filters() {
  std::erase_if(in_background_, [this](const auto& entry) {
    const auto& [id, filter] = entry;
    if (!filters_.contains(id)) return true;
    if (!os::wait_for_input(filter.process.get(), Time{})) return false;
    const int status = os::wait_status_of(id, filter.process).value_or(0);
    const int signal = os::exit_code_of(status) - os::exit_code_for_signal(0);
    if (failure_ || status == 0 || signal == SIGPIPE || is_request_to_stop(signal)) return true;
    // Once the program has ended, its wrapper may clean up in any way.
    if ((signal == SIGKILL || signal == SIGQUIT) &&
        os::state_of(filter.program).life == os::ProcessState::Life::kEnded) {
      return true;
    }
    const std::string& name = filters_.at(id);
    failure_ = WIFSIGNALED(status) || only_stores_its_input(name) ? describe_end(name, id, status)
                                                                  : failed_stage_of(id);
    return true;
  });
}

// A script shares its pipe with its commands, so a pipe is judged when all of them have ended.
void FilterWatch::note_finished_readers() {
  std::set<ino_t> in_use;
  std::set<ino_t> in_doubt;
  for (const auto& [id, reader] : readers_) {
    if (os::state_of(id).life != os::ProcessState::Life::kEnded) {
      in_use.insert(reader.pipe);
    } else if (os::wait_status_of(id, reader.process) != 0) {
      in_doubt.insert(reader.pipe);
    }
  }
  std::erase_if(readers_, [&](const auto& entry) {
    const ino_t pipe = entry.second.pipe;
    if (in_use.contains(pipe)) return false;
    if (!in_doubt.contains(pipe)) left_by_readers_.insert(pipe);
    return true;
  });
}

// The id of one that a wrapper has collected may be given to another process.
void FilterWatch::refresh_filters() {
  for (auto& [filter, name] : filters_) name = os::name_of(filter);
  std::erase_if(filters_, [](const auto& filter) { return filter.second.empty(); });
}

// The script collects its stages, so only a pidfd can tell us how they ended.
void FilterWatch::refresh_stages() {
  std::erase_if(stages_, [this](const auto& entry) {
    const auto& [id, stage] = entry;
    return !filters_.contains(stage.filter) ||
           (os::name_of(id).empty() && os::wait_status_of(id, stage.process).value_or(0) == 0);
  });
  for (const auto& [filter, unused] : filters_) {
    for (const pid_t id : os::children_of(filter)) {
      if (!may_hold_another_process()) return;
      const std::string name = os::name_of(id);
      if (stages_.contains(id) || !only_stores_its_input(name)) continue;
      stages_.emplace(id, Stage{filter, name, os::open_process(id)});
    }
  }
}

std::optional<std::string> FilterWatch::failed_stage_of(pid_t filter) const {
  for (const auto& [id, stage] : stages_) {
    if (stage.filter != filter) continue;
    const int status = os::wait_status_of(id, stage.process).value_or(0);
    if (os::exit_code_of(status) == 1) return describe_end(stage.name, id, status);
  }
  return std::nullopt;
}

void FilterWatch::look_at_streams(pid_t writer) {
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) {
    const std::optional<ino_t> pipe = unnamed_pipe_of(writer, stream);
    if (!pipe || own_pipes_.contains(*pipe) || closed_unprovoked_.contains(*pipe)) continue;
    has_seen_other_pipes_ = true;
    if (!has_no_reader(writer, stream, *pipe)) {
      left_by_readers_.erase(*pipe);
    } else if (left_by_readers_.contains(*pipe)) {
      closed_unprovoked_.insert(*pipe);
      just_closed_.erase(*pipe);
    } else if (latest_signal_ != 0 && last_look_ < signalled_at_ + kAfterSignal) {
      has_signal_closed_a_pipe_ = true;
    } else {
      just_closed_.try_emplace(*pipe, os::now());
    }
  }
}

void FilterWatch::on_signal(int signal) {
  signals_.insert(latest_signal_ = signal);
  next_look_ = signalled_at_ = os::now();
  note_finished_readers();
  for (const auto& [pipe, since] : just_closed_) {
    if (!left_by_readers_.contains(pipe)) has_signal_closed_a_pipe_ = true;
  }
}

void FilterWatch::add_suspects(const std::set<pid_t>& processes) {
  suspects_.insert(processes.begin(), processes.end());
}

void FilterWatch::on_interrupt(const std::set<pid_t>& awaited) {
  signals_.insert({SIGINT, SIGHUP, SIGTERM});
  add_suspects(awaited);
}

void FilterWatch::on_child_exited(pid_t child, int wait_status) {
  const auto filter = filters_.extract(child);
  if (suspects_.erase(child) == 0 && !filter) return;
  const int code = os::exit_code_of(wait_status);
  const int signal = code - os::exit_code_for_signal(0);
  if (is_request_to_stop(signal)) {
    stopped_by_.insert(signal);
  } else if (filter && !failure_ && code != 0 && signal != SIGPIPE) {
    const bool may_be_an_answer = code == 1 && !only_stores_its_input(filter.mapped());
    failure_ = may_be_an_answer ? failed_stage_of(child)
                                : describe_end(filter.mapped(), child, wait_status);
  }
}

void FilterWatch::collect_the_ended() {
  judge_background_filters();
  std::set<pid_t> known = suspects_;
  for (const auto& [filter, name] : filters_) known.insert(filter);
  for (const pid_t process : known) {
    int status = 0;
    if (waitpid(process, &status, WNOHANG) == process) on_child_exited(process, status);
  }
}

void FilterWatch::on_unread_pipe_at_exit(ino_t pipe) {
  if (closed_unprovoked_.contains(pipe) || left_by_readers_.contains(pipe)) return;
  has_signal_closed_a_pipe_ = true;
}

int FilterWatch::deadly_signal() const {
  const auto both = std::ranges::find_first_of(stopped_by_, signals_);
  if (both != stopped_by_.end()) return *both;
  return has_signal_closed_a_pipe_ ? latest_signal_ : 0;
}

}  // namespace sluice::launch
