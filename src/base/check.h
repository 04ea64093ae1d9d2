// Invariant checks. They stay on in release builds: a stopped job is better than a wrong image.
#pragma once

#include <stdexcept>

// For our own bugs. Prints the condition and aborts.
#define SLUICE_CHECK(condition)                \
  (__builtin_expect(!!(condition), 1) ? void() \
                                      : ::sluice::check_failed(#condition, __FILE__, __LINE__))

namespace sluice {

[[noreturn]] void check_failed(const char* condition, const char* file, int line);

// An authenticated peer sent something that the protocol forbids. It ends the job with an error.
struct ProtocolViolation : std::runtime_error {
  using std::runtime_error::runtime_error;
};

inline void require_of_peer(bool condition, const char* what) {
  if (!condition) [[unlikely]] {
    throw ProtocolViolation(what);
  }
}

}  // namespace sluice
