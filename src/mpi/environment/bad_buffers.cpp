#include "mpi/environment/bad_buffers.h"

#include <fmt/format.h>
#include <unistd.h>
#include <unwind.h>

#include <array>
#include <csignal>
#include <tuple>

#include "mpi/objects/process.h"

// The linker puts these around the library's code.
extern "C" [[gnu::visibility("hidden")]] const char start_of_library[] asm("__ehdr_start");
extern "C" [[gnu::visibility("hidden")]] const char end_of_code[] asm("__etext");

namespace sluice::mpi {
namespace {

int own_rank = 0;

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

void on_fault(int signal, siginfo_t* fault, void* /*context*/) {
  std::signal(signal, SIG_DFL);
  // A fault happens again when this returns. A signal that somebody has sent does not.
  if (fault->si_code <= 0) {
    std::raise(signal);
  } else if (has_library_faulted()) {
    std::array<char, 256> line;
    const auto end = fmt::format_to_n(line.data(), line.size(),
                                      "sluice: rank {}: in or after {}: cannot access the memory "
                                      "at {}; check the buffer's address, count and datatype\n",
                                      own_rank, latest_call.load(), fault->si_addr);
    std::ignore = write(STDERR_FILENO, line.data(), end.out - line.data());
  }
}

}  // namespace

void explain_faults_in_buffers(int world_rank) {
  struct sigaction action {};
  sigaction(SIGSEGV, nullptr, &action);
  if (action.sa_handler != SIG_DFL) return;
  own_rank = world_rank;
  action.sa_sigaction = on_fault;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  sigaction(SIGSEGV, &action, nullptr);
}

}  // namespace sluice::mpi
