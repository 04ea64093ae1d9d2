#include "launch/node/user_signals.h"

#include <algorithm>
#include <csignal>
#include <utility>

#include "os/process_tree.h"

namespace sluice::launch {
namespace {

constexpr Duration kLookEvery = std::chrono::milliseconds(100);
// Most programs set their handlers just after MPI_Init. Others may never do so.
constexpr Duration kTimeToSetHandler = std::chrono::seconds(2);
constexpr Duration kLookLaterEvery = std::chrono::seconds(1);

// A bash with an EXIT trap catches every deadly signal, only to die of it after the trap.
// SIGVTALRM, which no script asks for, gives that away.
bool wrapper_asks_for(pid_t process, int signal) {
  const os::ProcessState state = os::state_of(process);
  return state.catches(signal) && !state.catches(SIGVTALRM);
}

}  // namespace

void UserSignals::pass_on(int signal, std::span<const Recipient> ranks) {
  const bool has_started = started_at_ != kNever;
  std::set<pid_t> signalled;
  for (const Recipient& each : ranks) {
    if (has_started && each.program != 0) {
      send(signal, each.program);
    } else if (wrapper_asks_for(each.child, signal)) {
      send(signal, each.child);
      signalled.insert(each.child);
    }
  }
  if (!has_started) kept_[signal] = {.signalled = std::move(signalled)};
}

void UserSignals::send(int signal, pid_t process) {
  kill(process, signal);
  unconfirmed_.emplace(signal, process);
  if (os::switches_if_stopped(process)) stuck_.emplace(signal, process);
  next_look_ = std::min(next_look_, os::now() + kLookEvery);
}

// One that is frozen or hung leaves the signal pending. One that has died of it has had it.
void UserSignals::look_at_recipients() {
  std::erase_if(unconfirmed_, [this](const Delivery& delivery) {
    const auto [signal, process] = delivery;
    const os::ProcessState state = os::state_of(process);
    if (state.life == os::ProcessState::Life::kEnded) return true;
    if (state.has_pending(signal) || os::switches_if_stopped(process)) {
      stuck_.insert(delivery);
      return false;
    }
    stuck_.erase(delivery);
    return true;
  });
}

std::set<int> UserSignals::undelivered() const {
  std::set<int> signals;
  for (const auto& [signal, kept] : kept_) {
    if (started_at_ == kNever ? kept.signalled.empty() : !kept.is_only_ignored())
      signals.insert(signal);
  }
  for (const auto& [signal, process] : stuck_) signals.insert(signal);
  return signals;
}

std::set<int> UserSignals::ignored() const {
  std::set<int> signals;
  for (const auto& [signal, kept] : kept_) {
    if (kept.is_only_ignored()) signals.insert(signal);
  }
  return signals;
}

bool UserSignals::Kept::is_only_ignored() const {
  return !owed.empty() && std::ranges::all_of(owed, [](const auto& each) { return each.second; });
}

// A rank that wakes now, or gets ready, is too late.
void UserSignals::on_job_failed() {
  has_failed_ = true;
  unconfirmed_.clear();
}

void UserSignals::on_job_started() {
  started_at_ = os::now();
  if (!kept_.empty()) next_look_ = started_at_;
}

void UserSignals::advance(std::span<const Recipient> ranks) {
  look_at_recipients();
  const bool has_started = started_at_ != kNever;
  if (has_started && !has_failed_) deliver_kept(ranks);
  const bool is_done = unconfirmed_.empty() && (!has_started || has_failed_ || kept_.empty());
  const bool is_late =
      unconfirmed_.empty() && has_started && os::now() >= started_at_ + kTimeToSetHandler;
  next_look_ = is_done ? kNever : os::now() + (is_late ? kLookLaterEvery : kLookEvery);
}

void UserSignals::deliver_kept(std::span<const Recipient> ranks) {
  const Looks held_before = std::exchange(held_back_, {});
  for (auto entry = kept_.begin(); entry != kept_.end();) {
    auto& [signal, kept] = *entry;
    const bool was_taken = !kept.served.empty();
    for (const Recipient& each : ranks) {
      if (kept.signalled.contains(each.program)) kept.served.insert(each.child);
      if (kept.served.contains(each.child)) continue;
      // It stays owed to a rank that has died.
      bool& is_ignored = kept.owed[each.child];
      const os::ProcessState state =
          each.program != 0 ? os::state_of(each.program) : os::ProcessState{};
      if (state.life != os::ProcessState::Life::kAlive) continue;
      is_ignored = state.ignores(signal);
      if (!is_ready_for({signal, each.program}, state, held_before)) continue;
      send(signal, each.program);
      kept.served.insert(each.child);
      kept.owed.erase(each.child);
    }
    if (!was_taken && !kept.served.empty() && on_taken_) on_taken_(signal);
    entry = kept.owed.empty() && !kept.served.empty() ? kept_.erase(entry) : std::next(entry);
  }
}

// A program that takes the signal by sigwait() or signalfd() shows no handler. But any program
// blocks all signals for a while as it starts a thread or a child, so that takes longer to believe.
// One that only ignores it may do so until it sets its handler, however late that is.
bool UserSignals::is_ready_for(const Delivery& delivery, const os::ProcessState& state,
                               const Looks& held_before) {
  constexpr int kBlockedOnlyByTheCLibrary = 32;
  const auto [signal, program] = delivery;
  if (state.catches(signal)) return true;
  if (state.blocks(kBlockedOnlyByTheCLibrary)) return false;
  if (!state.blocks(signal) && !os::waits_for_a_signal(program)) return false;
  const int looks = held_before.contains(delivery) ? held_before.at(delivery) + 1 : 1;
  held_back_[delivery] = looks;
  return looks >= (state.blocks(SIGVTALRM) || state.ignores(signal) ? 25 : 2);
}

}  // namespace sluice::launch
