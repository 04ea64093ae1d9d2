#include "checkpoint/library/signals.h"

#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdio>

namespace sluice::checkpoint {
namespace {

struct Caught {
  struct sigaction programs {};
  bool was_ever_handled = false;
  std::atomic<bool> has_come = false;
  std::atomic<bool> is_in_programs_handler = false;  // which may call the one that it has replaced
};

// We only listen in on these, where the program has a handler.
constexpr std::array kOtherStops{SIGUSR2, SIGINT, SIGHUP, SIGQUIT, SIGXCPU};

std::array<Caught, NSIG> by_signal;
Caught& sigusr1 = by_signal[SIGUSR1];
Caught& sigterm = by_signal[SIGTERM];
std::atomic<bool> is_death_owed = false;
std::atomic<bool> has_program_heard = false;
std::atomic<pid_t> rank_process = 0;

bool is_handler(const struct sigaction& action) {
  return action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN;
}

void raise_unhandled(int signal) {
  std::signal(signal, SIG_DFL);
  sigset_t only;
  sigemptyset(&only);
  sigaddset(&only, signal);
  pthread_sigmask(SIG_UNBLOCK, &only, nullptr);
  raise(signal);
}

void on_signal(int signal, siginfo_t* info, void* context) {
  Caught& caught = by_signal[signal];
  const struct sigaction& programs = caught.programs;
  if (programs.sa_handler == SIG_DFL) {
    if (getpid() != rank_process)
      raise_unhandled(signal);  // a forked child is none of our business
    if (signal == SIGTERM) is_death_owed = true;
  }
  caught.has_come = true;
  if (!is_handler(programs)) return;
  has_program_heard = true;
  if (caught.is_in_programs_handler.exchange(true)) return;
  (programs.sa_flags & SA_SIGINFO) != 0 ? programs.sa_sigaction(signal, info, context)
                                        : programs.sa_handler(signal);
  caught.is_in_programs_handler = false;
}

void catch_signal(int signal) {
  Caught& caught = by_signal[signal];
  struct sigaction action {};
  sigaction(signal, nullptr, &action);
  if (action.sa_sigaction == on_signal) return;
  caught.was_ever_handled |= is_handler(action);
  const bool asks_for_a_checkpoint = signal == SIGUSR1 || signal == SIGTERM;
  if (!asks_for_a_checkpoint && !is_handler(action)) return;
  caught.programs = action;
  if (!is_handler(action)) action.sa_flags = SA_RESTART;
  if (asks_for_a_checkpoint) action.sa_flags &= ~SA_RESETHAND;
  action.sa_flags |= SA_SIGINFO;
  action.sa_sigaction = on_signal;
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
  struct sigaction action {};
  sigaction(SIGTERM, nullptr, &action);
  if (action.sa_sigaction == on_signal) sigaction(SIGTERM, &sigterm.programs, nullptr);
}

bool can_program_hear(int signal) {
  sigset_t blocked;
  pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
  return by_signal[signal].was_ever_handled || sigismember(&blocked, signal) == 1;
}

bool has_program_heard_a_signal() { return has_program_heard; }
bool has_had_sigusr1() { return sigusr1.has_come; }
void forget_sigusr1() { sigusr1.has_come = false; }
bool has_had_sigterm() { return sigterm.has_come; }
bool owes_death() { return is_death_owed; }

void die_of_sigterm() {
  std::fflush(stdout);
  raise_unhandled(SIGTERM);
  _exit(128 + SIGTERM);  // the first process of a container cannot be killed by that
}

}  // namespace sluice::checkpoint
