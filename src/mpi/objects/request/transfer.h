// From the arguments of a send or a receive to the endpoint's request, and back to a status.
// It is all inline, because it is on the path of every message.
#pragma once

#include <algorithm>

#include "mpi/objects/communicator/context_ids.h"
#include "mpi/objects/datatype/datatype.h"
#include "mpi/objects/process.h"
#include "mpi/objects/request/status.h"

namespace sluice::mpi {

static_assert(MPI_ANY_SOURCE == kAnySource && MPI_ANY_TAG == kAnyTag);

inline Tag checked_tag(int tag) {
  if (tag < 0 || tag > kLargestTag)
    fail(MPI_ERR_TAG, "tag {} is not from 0 to {}", tag, kLargestTag);
  return tag;
}

// MPI_PROC_NULL stays in the place of a peer until start(), and never reaches the endpoint.
inline RankId peer_of(const Communicator& comm, int rank) {
  return rank == MPI_PROC_NULL ? MPI_PROC_NULL : comm.checked_world_rank(rank);
}

inline Pattern pattern_of(const Communicator& comm, int source, int tag) {
  return {source == MPI_ANY_SOURCE ? kAnySource : peer_of(comm, source), comm.context(),
          tag == MPI_ANY_TAG ? kAnyTag : checked_tag(tag)};
}

inline SendRequest send_of(const Communicator& comm, int destination, int tag, const Buffer& data,
                           SendMode mode) {
  return {peer_of(comm, destination), comm.context(), checked_tag(tag), data, mode};
}

inline constexpr Envelope kFromNobody{.source = MPI_PROC_NULL, .tag = MPI_ANY_TAG};

// If memory is short, this fails before anything has been sent or received. A call that starts two
// requests prepares both first.
inline void prepare(Call& call, const SendRequest& send) {
  if (send.destination != MPI_PROC_NULL) call.endpoint().prepare(send);
}

inline void prepare(Call& call, const ReceiveRequest& receive) {
  if (receive.pattern.source != MPI_PROC_NULL) call.endpoint().prepare(receive);
}

inline void start(Call& call, SendRequest& send) {
  if (send.destination != MPI_PROC_NULL) return call.endpoint().start(send);
  send.done = true;
}

inline void start(Call& call, ReceiveRequest& receive) {
  if (receive.pattern.source != MPI_PROC_NULL) return call.endpoint().start(receive);
  receive.matched = kFromNobody;
  receive.done = true;
}

inline int source_of(const Communicator& comm, const Envelope& envelope) {
  return envelope.source == MPI_PROC_NULL ? MPI_PROC_NULL : comm.peers().rank_of(envelope.source);
}

// Fills the status of a receive that is done, and then fails if the message did not fit.
inline void report(const Communicator& comm, const ReceiveRequest& receive, MPI_Status* status) {
  if (receive.cancelled) return fill(status, MPI_ANY_SOURCE, MPI_ANY_TAG, 0, true);
  const Envelope& message = receive.matched;
  const std::uint64_t room = receive.buffer.bytes;
  if (is_wanted(status)) {
    fill(status, source_of(comm, message), message.tag, std::min(message.bytes, room));
  }
  if (message.bytes > room) {
    fail(MPI_ERR_TRUNCATE, "a message of {} bytes from rank {} with tag {} was truncated to {}",
         message.bytes, source_of(comm, message), message.tag, room);
  }
}

}  // namespace sluice::mpi
