// A job is deadlocked if all its ranks are blocked in MPI calls and no packet is in flight. This is
// the evidence for that, summed over some ranks. It is gathered at different moments on different
// machines, so it only raises the suspicion; journal/protocol-fine-points.md has the proof that a
// status poll then gives.
#pragma once

#include "protocol/common/rank_status.h"

namespace sluice {

inline constexpr Duration kDeadlockAfter = std::chrono::seconds(5);

struct DeadlockEvidence {
  Duration shortest = Duration::max();  // that any of the ranks has been blocked
  std::uint64_t packets_in_flight = 0;  // sent minus received, modulo 2^64
  std::uint64_t unfinished_ranks = 0;   // those that are not in MPI_Finalize

  void add(const RankStatus& rank) {
    // MPI_Init ends without any packet.
    const bool is_blocked = rank.activity == Activity::kBlocked && rank.call_name() != "MPI_Init";
    merge({is_blocked ? rank.lasted : Duration{},
           rank.endpoint.packets_sent - rank.endpoint.packets_received,
           rank.call_name() != "MPI_Finalize"});
  }
  void merge(const DeadlockEvidence& other) {
    shortest = std::min(shortest, other.shortest);
    packets_in_flight += other.packets_in_flight;
    unfinished_ranks += other.unfinished_ranks;
  }

  // Of a whole job. One whose ranks are all in MPI_Finalize is only waiting for the tree.
  bool looks_like_deadlock() const {
    return shortest >= kDeadlockAfter && packets_in_flight == 0 && unfinished_ranks > 0;
  }
};

}  // namespace sluice
