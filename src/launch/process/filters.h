// Waits for what the ranks have left behind to pass their output on.
//
// In `./program > >(gzip > out.gz)` the filter outlives the rank, and still holds the end of its
// output. Killing it with the rest of the job would lose that.
#pragma once

#include <optional>
#include <string>

#include "launch/output/console.h"
#include "launch/process/descendants.h"

namespace sluice::launch {

// How long a filter may do nothing before it is taken for a helper that nobody has stopped. A
// longer --grace raises it.
inline constexpr Duration kLeastFilterPatience = std::chrono::seconds(10);

struct FilterWait {
  std::optional<std::string> unfinished;  // such as "gzip (process 712)"
  int interrupted_by = 0;
};

// Call it when the ranks have exited. A process counts as a filter if it has a pipe or a socket for
// a standard stream, or reads a named pipe. Time in which one of them computes, or our own reader
// holds them up, does not count against the patience; but nothing postpones the deadline.
//
// Any other process is waited for only while it is at work, as `cp result /archive &` is. That time
// does count, because it may as well be a helper that never ends.
FilterWait wait_for_filters(const Descendants& descendants, Console& console, Duration patience,
                            Time deadline);

}  // namespace sluice::launch
