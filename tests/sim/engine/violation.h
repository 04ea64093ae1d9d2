// How a run ends when a promise is broken.
#pragma once

#include <fmt/format.h>

#include <stdexcept>

// The arguments are fmt's, and are evaluated only on failure.
#define SIM_EXPECT(condition, ...)                                              \
  do {                                                                          \
    if (!(condition)) throw ::sluice::sim::Violation(fmt::format(__VA_ARGS__)); \
  } while (false)

namespace sluice::sim {

struct Violation : std::logic_error {
  using std::logic_error::logic_error;
};

}  // namespace sluice::sim
