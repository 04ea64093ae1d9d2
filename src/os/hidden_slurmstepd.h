// slurmstepd is root's, so where /proc is mounted with hidepid we can read neither its name nor its
// title. Its tasks are ours, though, and anybody may list the names of the host's sockets.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

namespace sluice::os {

// For a process that /proc hides. If it is a slurmstepd, its step as Slurm names it: a number,
// "batch" or "interactive".
std::optional<std::string> step_of_hidden_slurmstepd(pid_t process);

// Whether it may have a task that /proc hides too, as one is until its prolog has ended.
bool may_have_a_hidden_task(pid_t slurmstepd);

}  // namespace sluice::os
