// Shows at a job's end whether its ranks agreed about their collectives. Each rank has a share,
// and the shares of ranks that agree add up to 0. mpi/collectives/call_ledger.h makes them.
#pragma once

#include <cstdint>

namespace sluice {

struct CallBalance {
  std::uint64_t calls = 0;      // which collectives have succeeded
  std::uint64_t arguments = 0;  // and with which functions and lengths
  // Of all collectives that have begun, however they ended.
  std::uint64_t roots = 0;
  std::uint64_t roots_with_data = 0;
  std::uint64_t rooted_refusals = 0;

  void merge(const CallBalance& other) {
    calls += other.calls;
    arguments += other.arguments;
    roots += other.roots;
    roots_with_data += other.roots_with_data;
    rooted_refusals += other.rooted_refusals;
  }

  // Of a whole job or communicator.
  bool shows_disagreement() const { return shows_other_roots() || shows_other_arguments(); }

 private:
  // A rooted call that some ranks have left out counts too, since it would hide two roots. But
  // the program may go on after some were refused one. Either sum clears the ranks: the first if
  // they only differ on whether there is data, and the second if roots differ where there is none.
  bool shows_other_roots() const {
    return rooted_refusals == 0 && roots != 0 && roots_with_data != 0;
  }
  // If a collective has succeeded on only some ranks, the arguments cannot add up.
  bool shows_other_arguments() const { return calls == 0 && arguments != 0; }
};

}  // namespace sluice
