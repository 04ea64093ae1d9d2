// Where another process's first thread stands, found without any change to what it does.
//
// Stopping a thread in a system call cuts that call short. So one that sleeps is read as it lies,
// and one that runs is stopped only by its own timer; see rank/sample_timer.h.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <memory>
#include <vector>

namespace sluice::launch {

struct StackSample {
  std::shared_ptr<void> session;      // of libdw, for naming the places
  std::vector<std::uint64_t> places;  // the innermost first
  bool is_whole = false;
};

// Throws std::runtime_error with a line for the user.
StackSample sample_stack(pid_t process);

}  // namespace sluice::launch
