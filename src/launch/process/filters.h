// Waits for what the ranks have left behind to pass their output on.
//
// In `./program > >(gzip > out.gz)` the filter outlives the rank, and still holds the end of its
// output. Killing it with the rest of the job would lose that.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "launch/output/console.h"
#include "launch/process/descendants.h"

namespace sluice::launch {

// How long a filter may do nothing before it is taken for a helper that nobody has stopped. A
// longer --grace raises it.
inline constexpr Duration kLeastFilterPatience = std::chrono::seconds(10);

// The processes below `child`, which we have started, that read from a pipe into which it writes,
// or its program does, or their own parent. The pipeline of a monitor is none of those. Nor does a
// descriptor that is closed on exec count, since a program has made that for a helper of its own.
std::vector<pid_t> filters_of(pid_t program, pid_t child);

// Whether one of those reads what the program writes, and is no part of a pipeline, whose exit code
// a shell would have. So it is after `exec > >(gzip)`, or `gzip < named-pipe &`.
bool is_background_filter_of(pid_t program, pid_t filter);

// Its inode, if this descriptor of the process is such a pipe.
std::optional<ino_t> unnamed_pipe_of(pid_t process, int descriptor);
// True only if the process still has that pipe there.
bool has_no_reader(pid_t process, int descriptor, ino_t pipe);

// The children that `wait_for_filters` would wait for at this moment.
std::set<pid_t> unfinished_children(const Descendants& descendants);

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
//
// The children that have been waited for are added to `awaited`. None is reaped.
FilterWait wait_for_filters(const Descendants& descendants, Console& console, Duration patience,
                            Time deadline, std::set<pid_t>& awaited);

}  // namespace sluice::launch
