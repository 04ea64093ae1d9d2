// Recognises a launcher that serves PMIx, as Open MPI's mpirun and `srun --mpi=pmix` do.
#pragma once

#include <sys/types.h>

namespace sluice {

inline constexpr const char* kPmixNamespaceVariable = "PMIX_NAMESPACE";

bool has_pmix_launcher();

// Whether an srun has started us that serves no PMIx, so that the variables are an outer job's.
bool has_srun_passed_on_pmix();

// Its process on this host, above any wrapper scripts. 0 if it is hidden from us.
pid_t find_pmix_launcher();

}  // namespace sluice
