#include "launch/node/leftovers.h"

#include <fmt/format.h>

#include <csignal>

#include "os/clock.h"
#include "os/exit_status.h"
#include "os/process_state.h"

namespace sluice::launch {
namespace {

constexpr Duration kLookEvery = std::chrono::milliseconds(10);
constexpr Duration kTellOfWaitAfter = std::chrono::seconds(10);

std::string describe(pid_t process, const std::string& name) {
  return fmt::format("{} (process {})", name, process);
}

}  // namespace

// By exit code, since a script passes on the signal that has killed its command in that way.
void Leftovers::on_exited(const EndedChild& orphan) {
  if (is_own_helper(orphan.pid)) return set_own_helper(0);
  const int code = os::exit_code_of(orphan.wait_status);
  if (code == 0 || code == os::exit_code_for_signal(SIGPIPE)) return;
  auto& first = code == os::exit_code_for_signal(SIGTERM) ? terminated_ : failed_;
  if (!first) first = orphan;
}

bool Leftovers::are_awaited(const Descendants& descendants, Console& console, Time deadline) {
  const std::vector<pid_t> left = descendants.of_first_generation();
  if (left.empty() || os::now() >= deadline) return false;
  if (!tell_of_wait_at_) tell_of_wait_at_ = os::now() + kTellOfWaitAfter;
  if (os::now() >= *tell_of_wait_at_) {
    tell_of_wait_at_ = kNever;
    console.say(fmt::format(
        "the ranks have ended; waiting up to {:.0f} s more for {}, which they have left running",
        in_seconds(deadline - os::now()), describe(left.front(), os::name_of(left.front()))));
  }
  return true;
}

int Leftovers::wait(const Descendants& descendants, Console& console, Time deadline) {
  for (int interrupt = 0;; interrupt = wait_for_interrupt(kLookEvery)) {
    for (const pid_t child : descendants.of_first_generation()) {
      if (const std::optional<EndedChild> ended = collect_if_ended(child)) on_exited(*ended);
    }
    if (interrupt != 0 || !are_awaited(descendants, console, deadline)) return interrupt;
  }
}

std::optional<Outcome> Leftovers::failure(const Descendants& descendants,
                                          const std::set<int>& jobs_signals) const {
  if (const auto& bad = !failed_ && jobs_signals.contains(SIGTERM) ? terminated_ : failed_) {
    const int code = os::exit_code_of(bad->wait_status);
    return Outcome{
        .kind = Outcome::Kind::kSpoilt,
        .exit_code =
            jobs_signals.contains(code - os::exit_code_for_signal(0)) ? code : kExitFailure,
        .cause = fmt::format("the ranks have finished, but {}, which they had left running, {}",
                             describe(bad->pid, bad->name), os::describe_exit(bad->wait_status))};
  }
  const std::vector<pid_t> left = descendants.of_first_generation();
  if (left.empty()) return std::nullopt;
  return Outcome{
      .kind = Outcome::Kind::kSpoilt,
      .exit_code = kExitFailure,
      .cause = fmt::format("{} outlived its rank and has been killed, so output may be lost; have "
                           "the rank end it, or raise --linger",
                           describe(left.front(), os::name_of(left.front())))};
}

}  // namespace sluice::launch
