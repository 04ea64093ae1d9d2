// MPICH's variables for the ports that a firewall passes, such as MPIEXEC_PORT_RANGE=7000:7100.
#pragma once

#include "launch/run_options.h"

namespace sluice::cli {

// Keeps the job's ports to that range, unless --first-port has chosen them. Under MPICH's own
// launcher, give `is_launcher` as false: the variables that only it reads are then for its ports.
void apply_port_range(launch::RunOptions& options, bool is_launcher);

}  // namespace sluice::cli
