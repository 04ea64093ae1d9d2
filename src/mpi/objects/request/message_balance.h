// The messages that this rank's program has sent, less those that it has been given. Summed over
// the job, that is what a checkpoint would lose. The runtime's lock guards it.
#pragma once

#include "mpi/objects/request/transfer.h"

namespace sluice::mpi {

struct MessageBalance {
  static void on_started(const SendRequest& send) { count += send.destination != MPI_PROC_NULL; }
  // Once the program knows that they are done, or has freed them.
  static void on_ended(const SendRequest& send) { count -= send.cancelled; }
  static void on_ended(const ReceiveRequest& receive) {
    count -= !receive.cancelled && receive.matched.source != MPI_PROC_NULL;
  }

  static inline constinit std::int64_t count = 0;
};

}  // namespace sluice::mpi
