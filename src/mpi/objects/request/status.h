// Reading and writing an MPI_Status.
#pragma once

#include <mpi.h>

#include <cstdint>

namespace sluice::mpi {

inline std::uint64_t bytes_in(const MPI_Status& status) {
  const std::uint64_t high = static_cast<std::uint32_t>(status.count_hi_and_cancelled) >> 1;
  return high << 32 | static_cast<std::uint32_t>(status.count_lo);
}
inline bool was_cancelled(const MPI_Status& status) { return status.count_hi_and_cancelled & 1; }

inline void set_outcome(MPI_Status& status, std::uint64_t bytes, bool cancelled) {
  status.count_lo = static_cast<int>(bytes);
  status.count_hi_and_cancelled = static_cast<int>(bytes >> 32 << 1 | (cancelled ? 1 : 0));
}

// Null is taken as MPI_STATUS_IGNORE, which is what it means in other MPI libraries.
inline bool is_wanted(const MPI_Status* status) { return status != MPI_STATUS_IGNORE && status; }

// Leaves MPI_ERROR alone: only the calls that complete several requests may write it.
inline void fill(MPI_Status* status, int source, int tag, std::uint64_t bytes,
                 bool cancelled = false) {
  if (!is_wanted(status)) return;
  status->MPI_SOURCE = source;
  status->MPI_TAG = tag;
  set_outcome(*status, bytes, cancelled);
}

inline void fill_empty(MPI_Status* status) {
  fill(status, MPI_ANY_SOURCE, MPI_ANY_TAG, 0);
  if (is_wanted(status)) status->MPI_ERROR = MPI_SUCCESS;
}

}  // namespace sluice::mpi
