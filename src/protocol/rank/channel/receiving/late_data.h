// One offer, with its data, that came when its receive had been satisfied by a quicker sender.
//
// A sender behind a slow network loses every such race. If its data were always thrown away, it
// would starve for as long as another sender has messages. So a later receive may have it. The
// message stays in its sender's backlog until it is taken, so this copy can be dropped at any time.
#pragma once

#include <optional>
#include <random>
#include <vector>

#include "protocol/rank/channel/channels.h"

namespace sluice {

class LateData {
 public:
  explicit LateData(std::size_t max_payload) { data_.reserve(max_payload); }

  // What is already kept may be wanted only after receives for other tags, or never. So it gives
  // way now and then, by lot: a fixed count could fall in step with the program.
  void keep(Channel& from, const Offer& offer, ConstBytes data) {
    if (from_ && lots_() % kOddsOfGivingWay != 0) return;
    from_ = &from;
    offer_ = offer;
    data_.assign(data.begin(), data.end());
  }

  // Null if nothing is kept.
  Channel* channel() const { return from_; }
  const Offer& offer() const { return offer_; }

  std::optional<ConstBytes> of(const Channel& channel, std::uint32_t id) const {
    return from_ == &channel && offer_.id == id ? std::optional<ConstBytes>(data_) : std::nullopt;
  }

  // The bytes stay readable until the next keep().
  void forget(const Channel& channel) {
    if (from_ == &channel) from_ = nullptr;
  }

 private:
  static constexpr unsigned kOddsOfGivingWay = 16;

  Channel* from_ = nullptr;
  Offer offer_;
  std::vector<std::byte> data_;
  std::minstd_rand lots_;
};

}  // namespace sluice
