// With -disable-auto-cleanup, MPICH's mpiexec sends every rank SIGUSR1 when one has died. Since
// MPICH 4.2 it takes any rank's end for that, even after MPI_Finalize.
#pragma once

#include <sys/types.h>

#include <csignal>

namespace sluice {

// From now on that signal does nothing if the launcher has sent it. A program's own choice for the
// signal is left alone.
void ignore_death_notices_from(pid_t launcher);
bool only_ignores_death_notices(const struct sigaction& action);

}  // namespace sluice
