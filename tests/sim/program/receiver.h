// The receiving half of a round. It makes up its calls as it goes, from what it has got so far.
#pragma once

#include "engine/routine.h"
#include "program/calls.h"

namespace sluice::sim {

class Receiver {
 public:
  Receiver(World& world, Rank& rank, Calls& calls);

  void begin_round(const Manner& manner);
  void expect(const Envelope& envelope);

  // Posts a receive for everything expected, by named source.
  void post_all();
  // Posts a few receives, without waiting.
  void post_some();
  // Until everything expected is here, and no receive is pending.
  Routine finish();

 private:
  std::optional<Pattern> choose_sure_pattern();
  Pattern widen(const Envelope& envelope);
  Pattern choose_any_pattern();
  std::uint64_t choose_capacity();
  Routine probe_and_receive(Pattern sure);
  Routine find(std::vector<Pattern> patterns, bool claiming, std::optional<Envelope>& found);
  void receive_claims();
  void cancel_doubtful();

  World& world_;
  Rank& rank_;
  Calls& calls_;
  Random random_;
  Manner manner_;
  std::vector<Envelope> agenda_;  // this round's messages, in the order in which they are wanted
  std::size_t cursor_ = 0;
  std::uint64_t largest_ = 0;
  std::vector<Calls::Claim> claims_;
};

}  // namespace sluice::sim
