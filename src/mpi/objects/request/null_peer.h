// The handle of a nonblocking send or receive whose peer is MPI_PROC_NULL. Such a request is done
// from the start, so its handle says all that there is to know, and needs neither lock nor memory.
#pragma once

#include <optional>

#include "mpi/objects/request/transfer.h"

namespace sluice::mpi {

class NullPeerHandle {
 public:
  // Nothing if the communicator's handle has too many bits.
  static std::optional<MPI_Request> of(MPI_Comm comm, bool is_receive) {
    const auto bits = static_cast<std::uint32_t>(comm);
    if ((bits & kBeyondIndex) != 0) return std::nullopt;
    return kKind | (is_receive ? kIsReceive : 0) | (comm < 0 ? kIsCreated : 0) | (bits & kIndex);
  }
  static bool is_one(MPI_Request handle) { return (handle & ~(kHandleIndices - 1)) == kKind; }

  static bool is_receive(MPI_Request handle) { return (handle & kIsReceive) != 0; }
  static MPI_Comm communicator(MPI_Request handle) {
    const std::uint32_t index = handle & kIndex;
    return (handle & kIsCreated) != 0 ? handle_at(MPI_COMM_NULL, index)
                                      : static_cast<MPI_Comm>(MPI_COMM_WORLD | index);
  }
  static void report(MPI_Request handle, MPI_Status* status) {
    fill(status, is_receive(handle) ? MPI_PROC_NULL : MPI_ANY_SOURCE, MPI_ANY_TAG, 0);
  }

 private:
  // In MPICH's binary interface, bit 30 alone marks a predefined object.
  static constexpr std::uint32_t kKind = 1U << 30 | MPI_REQUEST_NULL;
  static constexpr std::uint32_t kIsReceive = 1U << 25;
  static constexpr std::uint32_t kIsCreated = 1U << 24;
  static constexpr std::uint32_t kIndex = kIsCreated - 1;
  static constexpr std::uint32_t kBeyondIndex = kIsReceive | kIsCreated;
};

}  // namespace sluice::mpi
