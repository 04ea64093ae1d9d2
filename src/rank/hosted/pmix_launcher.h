// Recognises a launcher that serves PMIx, as Open MPI's mpirun and `srun --mpi=pmix` do.
#pragma once

#include <sys/types.h>

namespace sluice {

bool has_pmix_launcher();

// Its process on this host, above any wrapper scripts. 0 if it is hidden from us.
pid_t find_pmix_launcher();

}  // namespace sluice
