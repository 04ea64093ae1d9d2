// MPI_APPNUM: which of the programs in `mpiexec -n 2 a : -n 3 b` this process runs.
#pragma once

namespace sluice::pmi {

// `sluice run` gives the number in this variable. Another launcher is asked for it.
inline constexpr const char* kApplicationVariable = "SLUICE_APPNUM";

// MPI_Init sets it, and nothing changes it afterwards.
inline int application_number = 0;

}  // namespace sluice::pmi
