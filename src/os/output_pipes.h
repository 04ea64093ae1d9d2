// The pipes through which `sluice run` takes a rank's output.
//
// If all of Sluice's processes are killed, a rank should live to handle its error, and not die of
// SIGPIPE when it prints. So it holds reading ends of its own. But nobody reads from those, so a
// rank that prints much blocks for ever. It therefore holds them only while it has a watchdog,
// which ends it after the grace.
#pragma once

#include <array>
#include <string>

#include "os/kept_descriptor.h"

namespace sluice::os {

// For the launcher: NAME=VALUE, by which the rank tells these from pipes of the user's.
std::string name_output_pipes(int output, int error);

// For the rank: whether this standard stream is still one of these pipes.
bool is_launchers_pipe(int stream);
// Reading ends for those that are.
std::array<KeptDescriptor, 2> hold_output_pipes();

// For the rank: whether its standard output or error is some other pipe, or a socket.
bool prints_through_a_filter();
// The same under another launcher, whose own pipes are those that it is seen to have open.
bool may_print_through_a_filter_of(pid_t launcher);

// A signal handler may call this.
bool has_no_reader(int stream);

}  // namespace sluice::os
