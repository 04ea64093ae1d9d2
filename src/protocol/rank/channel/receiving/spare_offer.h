// One offer of a large message, which its sender has since replaced with an offer for another tag.
//
// Such a message goes to the sender that answers first, or that has offered it already. A channel
// remembers only its last offer. So if a program receives several tags in turn, a far sender would
// always be known for the wrong tag, and would starve. The offer can be dropped at any time.
#pragma once

#include <random>

#include "protocol/rank/channel/channels.h"

namespace sluice {

class SpareOffer {
 public:
  // Every held sender may bring one for each receive, the nearest first, so the place goes by lot.
  // What is already kept may be wanted only after receives for other tags, or never.
  void consider(const Channel& from, const Offer& offer, std::size_t held_senders) {
    if (lots_() % (held_senders * (from_ ? kOddsOfGivingWay : 1)) != 0) return;
    from_ = &from;
    offer_ = offer;
  }

  // Null unless this channel's is kept.
  const Offer* of(const Channel& channel) const { return from_ == &channel ? &offer_ : nullptr; }

  void forget(const Channel& channel) {
    if (from_ == &channel) from_ = nullptr;
  }

 private:
  static constexpr std::size_t kOddsOfGivingWay = 16;

  const Channel* from_ = nullptr;
  Offer offer_;
  std::minstd_rand lots_;
};

}  // namespace sluice
