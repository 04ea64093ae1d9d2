#include "mpi/environment/crashes.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <unwind.h>

#include <algorithm>
#include <array>
#include <climits>
#include <csignal>
#include <tuple>

#include "mpi/environment/own_stack.h"
#include "mpi/objects/process.h"

// The linker puts these around the library's code.
extern "C" [[gnu::visibility("hidden")]] const char start_of_library[] asm("__ehdr_start");
extern "C" [[gnu::visibility("hidden")]] const char end_of_code[] asm("__etext");

namespace sluice::mpi {
namespace {

int own_rank = 0;
pid_t own_process = 0;
constinit std::atomic<int> signal_being_explained = 0;

// Whether the fault is in our code, or in a function that it has called, such as memcpy().
bool has_library_faulted() {
  struct Search {
    int frames_from_fault = 0;
    bool is_ours = false;
  } search;
  const auto look = [](_Unwind_Context* frame, void* argument) {
    auto& so_far = *static_cast<Search*>(argument);
    int was_interrupted = 0;
    const std::uintptr_t code = _Unwind_GetIPInfo(frame, &was_interrupted);
    if (so_far.frames_from_fault == 0 && was_interrupted == 0) return _URC_NO_REASON;
    so_far.is_ours = code >= reinterpret_cast<std::uintptr_t>(start_of_library) &&
                     code < reinterpret_cast<std::uintptr_t>(end_of_code);
    return so_far.is_ours || ++so_far.frames_from_fault == 2 ? _URC_END_OF_STACK : _URC_NO_REASON;
  };
  _Unwind_Backtrace(look, &search);
  return search.is_ours;
}

constexpr std::pair<int, const char*> kCrashes[] = {{SIGSEGV, "SIGSEGV"},
                                                    {SIGBUS, "SIGBUS"},
                                                    {SIGFPE, "SIGFPE"},
                                                    {SIGILL, "SIGILL"},
                                                    {SIGABRT, "SIGABRT"}};

// In one write that a pipe takes whole. A crash must not wait for a reader, or die of SIGPIPE.
void print_stack(int signal) {
  static std::array<char, PIPE_BUF> text;
  pollfd stream{.fd = STDERR_FILENO, .events = POLLOUT};
  if (poll(&stream, 1, 0) <= 0 || stream.revents != POLLOUT) return;
  const char* const name =
      std::ranges::find(kCrashes, signal, &std::pair<int, const char*>::first)->second;
  std::size_t length =
      fmt::format_to_n(text.data(), text.size(), "rank {} has had {} in\n", own_rank, name).size;
  length += describe_interrupted_stack(std::span(text).subspan(length));
  std::ignore = write(STDERR_FILENO, text.data(), length);
}

void unblock(int signal) {
  sigset_t only;
  sigemptyset(&only);
  sigaddset(&only, signal);
  pthread_sigmask(SIG_UNBLOCK, &only, nullptr);
}

[[noreturn]] void die_of(int signal) {
  std::signal(signal, SIG_DFL);
  unblock(signal);
  std::raise(signal);
  _exit(128 + signal);  // the first process of a container ignores that
}

// The unwinder takes locks that the crashed code may hold, such as malloc's. So the kernel sends
// the signal again. Not the C library's calls, which before 2.34 use malloc too.
bool limit_time_to_explain(int signal) {
  constexpr itimerspec kLimit{.it_value = {.tv_sec = 3}};
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = signal;
  int timer = 0;
  unblock(signal);
  return syscall(SYS_timer_create, CLOCK_MONOTONIC, &event, &timer) == 0 &&
         syscall(SYS_timer_settime, timer, 0, &kLimit, nullptr) == 0;
}

void name_bad_buffer(const void* address) {
  std::array<char, 256> line;
  const auto end = fmt::format_to_n(line.data(), line.size(),
                                    "sluice: rank {}: in or after {}: cannot access the memory "
                                    "at {}; check the buffer's address, count and datatype\n",
                                    own_rank, latest_call.load(), address);
  std::ignore = write(STDERR_FILENO, line.data(), end.out - line.data());
}

void on_fault(int signal, siginfo_t* fault, void* context);

void handle(int signal) {
  struct sigaction action {};
  action.sa_sigaction = on_fault;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  sigaction(signal, &action, nullptr);
}

void on_fault(int signal, siginfo_t* fault, void* /*context*/) {
  // The time is up, or the unwinder has faulted on a smashed stack, or another thread has crashed.
  if (int first = 0; !signal_being_explained.compare_exchange_strong(first, signal)) die_of(first);
  handle(signal);  // the program's own handler may have called this one, and would park the timer's
  const bool was_sent =
      fault->si_code <= 0 || (signal == SIGBUS && fault->si_code == BUS_MCEERR_AO);
  const bool is_own_doing = !was_sent || (signal == SIGABRT && fault->si_pid == getpid());
  if (is_own_doing && getpid() == own_process && limit_time_to_explain(signal)) {
    if (signal == SIGSEGV && has_library_faulted()) name_bad_buffer(fault->si_addr);
    print_stack(signal);
  }
  // A fault happens again when this returns. A signal that somebody has sent does not.
  if (was_sent) die_of(signal);
  std::signal(signal, SIG_DFL);
}

}  // namespace

void explain_crashes(int world_rank) {
  own_rank = world_rank;
  own_process = getpid();
  for (const auto& [signal, name] : kCrashes) {
    struct sigaction action {};
    sigaction(signal, nullptr, &action);
    if (action.sa_handler == SIG_DFL) handle(signal);
  }
}

}  // namespace sluice::mpi
