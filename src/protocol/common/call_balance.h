// Shows at a job's end whether its ranks agreed about their collectives. Each rank has a share,
// and the shares of ranks that agree add up to 0. mpi/collectives/call_ledger.h makes them.
#pragma once

#include <cstdint>

namespace sluice {

struct CallBalance {
  std::uint64_t calls = 0;      // which collectives have succeeded
  std::uint64_t arguments = 0;  // and with which functions, roots and lengths

  void merge(const CallBalance& other) {
    calls += other.calls;
    arguments += other.arguments;
  }

  // Of a whole job. If a collective has succeeded on only some ranks, the arguments cannot add up.
  bool shows_disagreement() const { return calls == 0 && arguments != 0; }
};

}  // namespace sluice
