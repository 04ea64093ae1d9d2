#include "checkpoint/library/signals.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <utility>

#include "base/schedulers.h"

namespace sluice::checkpoint {
namespace {

using Handler = void (*)(int, siginfo_t*, void*);

// We only listen in on these, where the program has a handler.
constexpr std::array kOtherStops{SIGUSR2, SIGINT, SIGHUP, SIGQUIT, SIGXCPU};
constexpr std::size_t kMostActions = 32;

// Each action of the program's gets a handler of ours to itself, for good. So one that the program
// has saved and put back, or calls from its next, still leads where it did.
std::array<struct sigaction, kMostActions> programs_actions;
std::size_t actions_known = 0;

std::array<bool, NSIG> was_ever_handled;
std::atomic<bool> has_sigusr1_come = false;
std::atomic<bool> has_sigterm_come = false;
std::atomic<bool> has_warning_come = false;
std::atomic<bool> is_death_owed = false;
std::atomic<bool> has_program_heard = false;
std::atomic<pid_t> rank_process = 0;

const bool is_sigint_a_stop = is_sigint_a_schedulers_stop();
const bool is_sigusr2_a_warning = is_sigusr2_a_schedulers_warning();

bool is_stop(int signal) { return signal == SIGTERM || (signal == SIGINT && is_sigint_a_stop); }
bool is_warning(int signal) { return signal == SIGUSR2 && is_sigusr2_a_warning; }

bool is_handler(const struct sigaction& action) {
  return action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN;
}

struct sigaction action_for(int signal) {
  struct sigaction action {};
  sigaction(signal, nullptr, &action);
  return action;
}

void raise_unhandled(int signal) {
  std::signal(signal, SIG_DFL);
  sigset_t only;
  sigemptyset(&only);
  sigaddset(&only, signal);
  pthread_sigmask(SIG_UNBLOCK, &only, nullptr);
  raise(signal);
}

template <std::size_t kSlot>
void on_signal(int signal, siginfo_t* info, void* context) {
  const struct sigaction& programs = programs_actions[kSlot];
  if (programs.sa_handler == SIG_DFL && action_for(signal).sa_sigaction == on_signal<kSlot>) {
    // A forked child is none of our business.
    if (getpid() != rank_process) raise_unhandled(signal);
    if (is_stop(signal)) is_death_owed = true;
  }
  if (signal == SIGUSR1) has_sigusr1_come = true;
  if (is_stop(signal)) has_sigterm_come = true;
  if (is_warning(signal)) has_warning_come = true;
  if (!is_handler(programs)) return;
  has_program_heard = true;
  (programs.sa_flags & SA_SIGINFO) != 0 ? programs.sa_sigaction(signal, info, context)
                                        : programs.sa_handler(signal);
}

constexpr auto kOurHandlers = []<std::size_t... kSlots>(std::index_sequence<kSlots...>) {
  return std::array<Handler, kMostActions>{on_signal<kSlots>...};
}
(std::make_index_sequence<kMostActions>());

// kMostActions if it is none of ours.
std::size_t slot_of(const struct sigaction& action) {
  return std::ranges::find(kOurHandlers, action.sa_sigaction) - kOurHandlers.begin();
}

void catch_signal(int signal) {
  struct sigaction action = action_for(signal);
  if (slot_of(action) != kMostActions) return;
  was_ever_handled[signal] |= is_handler(action);
  // `sluice run` has the ranks ignore a scheduler's SIGINT, and sends them SIGTERM for it.
  if (signal == SIGINT && action.sa_handler == SIG_IGN) return;
  const bool asks_for_a_checkpoint = signal == SIGUSR1 || is_stop(signal) || is_warning(signal);
  if (!asks_for_a_checkpoint && !is_handler(action)) return;

  std::size_t slot = 0;
  while (slot < actions_known && programs_actions[slot].sa_handler != action.sa_handler) ++slot;
  if (slot == kMostActions) {
    has_program_heard = true;  // for all that we can tell
    return;
  }
  if (slot == actions_known) programs_actions[actions_known++] = action;
  if (!is_handler(action)) action.sa_flags = SA_RESTART;
  if (asks_for_a_checkpoint) action.sa_flags &= ~SA_RESETHAND;
  action.sa_flags |= SA_SIGINFO;
  action.sa_sigaction = kOurHandlers[slot];
  sigaction(signal, &action, nullptr);
}

// A program may read its model for minutes before its first call.
[[gnu::constructor]] void catch_early_requests() {
  rank_process = getpid();
  catch_signal(SIGUSR1);
}

}  // namespace

void catch_signals() {
  rank_process = getpid();
  catch_signal(SIGUSR1);
  catch_signal(SIGTERM);
  for (const int signal : kOtherStops) catch_signal(signal);
}

// SIGUSR1 stays caught: a request that comes too late must not kill a job that has finished.
void release_signals() {
  for (const int signal : {SIGTERM, SIGINT}) {
    if (const std::size_t slot = slot_of(action_for(signal));
        slot != kMostActions && is_stop(signal))
      sigaction(signal, &programs_actions[slot], nullptr);
  }
}

bool can_program_hear(int signal) {
  sigset_t blocked;
  pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
  return was_ever_handled[signal] || sigismember(&blocked, signal) == 1;
}

bool has_program_heard_a_signal() { return has_program_heard; }
bool has_had_sigusr1() { return has_sigusr1_come; }
void forget_sigusr1() { has_sigusr1_come = false; }
bool has_had_sigterm() { return has_sigterm_come; }
bool has_had_last_warning() { return has_warning_come; }
bool owes_death() { return is_death_owed; }

void die_of_sigterm() {
  std::fflush(stdout);
  raise_unhandled(SIGTERM);
  _exit(128 + SIGTERM);  // the first process of a container cannot be killed by that
}

}  // namespace sluice::checkpoint
