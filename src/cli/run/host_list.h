// The hosts that an mpiexec line names. Ours logs into no other machine, so all must be this one.
#pragma once

#include <string>

namespace sluice::cli {

// Both return how many ranks the hosts are to take, and throw LaunchError for any other machine.
int slots_in_host_list(const std::string& list);  // HOST[:SLOTS],...
// A line has HOST[:SLOTS] as for MPICH, or HOST [slots=SLOTS] as for Open MPI. '#' begins a
// comment.
int slots_in_host_file(const std::string& path);

}  // namespace sluice::cli
