#include "checkpoint/library/slurm_end.h"

#include <unistd.h>

#include <condition_variable>
#include <mutex>
#include <sstream>

#include "checkpoint/library/settings.h"
#include "os/blocked_signals.h"
#include "os/thread.h"
#include "os/unseen_command.h"

namespace sluice::checkpoint {
namespace {

using namespace std::chrono_literals;

constexpr Duration kShortestPause = 5s;
constexpr Duration kLongestPause = 30s;
constexpr Duration kPatience = 60s;

// Slurm gives a job without a limit a year, or no number.
constexpr std::int64_t kNoEnd = 0;

// The user's filters could hide our job, and the program's tools have no business in squeue.
std::vector<std::string> environment_for_squeue() {
  std::vector<std::string> entries;
  for (char** each = environ; *each != nullptr; ++each) {
    const std::string_view entry = *each;
    if (!entry.starts_with("SQUEUE_") && !entry.starts_with("LD_PRELOAD=") &&
        !entry.starts_with("LD_AUDIT="))
      entries.emplace_back(entry);
  }
  return entries;
}

// In seconds since 1970.
std::int64_t end_in(const std::string& text) {
  constexpr std::int64_t kYear2200 = 7'258'118'400;  // later ones overflow in nanoseconds
  const std::int64_t seconds = number_in(text).value_or(kNoEnd);
  return seconds > 0 && seconds < kYear2200 ? seconds : kNoEnd;
}

}  // namespace

struct SlurmEnd::State {
  void ask(const std::string& own_job, const std::vector<std::string>& environment) try {
    std::istringstream lines(
        os::output_of_unseen("SLURM_TIME_FORMAT=%s; export SLURM_TIME_FORMAT; "
                             "exec squeue -h -a -j \"$SLURM_JOB_ID\" -o '%A %e'",
                             environment, kPatience, must_stop));
    for (std::string line; std::getline(lines, line);) {  // one for each job of an array
      if (line.starts_with(own_job + ' ')) end = end_in(line.substr(own_job.size() + 1));
    }
  } catch (const std::exception&) {
    // The latest answer stands, as when Slurm gives none.
  }

  Duration pause() const {
    const std::int64_t left = end - std::time(nullptr);
    return left <= 0 ? kLongestPause
                     : std::clamp<Duration>(left * 250ms, kShortestPause, kLongestPause);
  }

  std::atomic<std::int64_t> end = kNoEnd;
  std::atomic<bool> must_stop = false;
  std::mutex mutex;
  std::condition_variable on_change;
  bool is_asking = false;
};

SlurmEnd::SlurmEnd() : state_(std::make_shared<State>()) {
  // Newer Slurms tell us the end as it was at the start, which serves where there is no squeue.
  if (const std::int64_t first = end_in(variable("SLURM_JOB_END_TIME")); first > std::time(nullptr))
    state_->end = first;
  const std::string job = variable("SLURM_JOB_ID");
  if (job.empty()) return;
  const auto keep_asking = [state = state_, job, environment = environment_for_squeue()] {
    for (std::unique_lock lock(state->mutex); !state->must_stop;) {
      state->is_asking = true;
      lock.unlock();
      state->ask(job, environment);
      lock.lock();
      state->is_asking = false;
      state->on_change.notify_all();
      state->on_change.wait_for(lock, state->pause(), [&] { return state->must_stop.load(); });
    }
  };
  const os::BlockedSignals blocked({SIGSEGV, SIGBUS});
  try {
    os::Thread(keep_asking, os::Thread::kShortStack).detach();
  } catch (const std::system_error&) {
    // Slurm's SIGTERM still asks for the last checkpoint.
  }
}

std::optional<SlurmEnd::Moment> SlurmEnd::moment() const {
  const std::int64_t end = state_->end;
  return end == kNoEnd ? std::nullopt : std::optional(Moment(std::chrono::seconds(end)));
}

void SlurmEnd::stop_asking() {
  std::unique_lock lock(state_->mutex);
  state_->must_stop = true;
  state_->on_change.notify_all();
  state_->on_change.wait_for(lock, 5s, [this] { return !state_->is_asking; });
}

}  // namespace sluice::checkpoint
