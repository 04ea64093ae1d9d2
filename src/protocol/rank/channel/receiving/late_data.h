// The data of one offer that came when its receive had been satisfied by a quicker sender.
//
// A sender behind a slow network loses every such race. If its data were always thrown away, it
// would starve for as long as another sender has messages. So the next receive may have it. The
// message stays in its sender's backlog until it is taken, so this copy can be dropped at any time.
#pragma once

#include <optional>
#include <vector>

#include "protocol/rank/channel/channels.h"

namespace sluice {

class LateData {
 public:
  explicit LateData(std::size_t max_payload) { data_.reserve(max_payload); }

  // Unless the place is taken by data that has not had its chance yet.
  void keep(Channel& from, std::uint32_t id, ConstBytes data) {
    if (from_ && !has_had_chance_) return;
    from_ = &from;
    id_ = id;
    has_had_chance_ = false;
    data_.assign(data.begin(), data.end());
  }

  // For a new receive from any source: the channel that should be examined first, or null.
  Channel* give_chance() {
    has_had_chance_ = true;
    return from_;
  }

  std::optional<ConstBytes> of(const Channel& channel, std::uint32_t id) const {
    return from_ == &channel && id_ == id ? std::optional<ConstBytes>(data_) : std::nullopt;
  }

  // The bytes stay readable until the next keep().
  void forget(const Channel& channel) {
    if (from_ == &channel) from_ = nullptr;
  }

 private:
  Channel* from_ = nullptr;
  std::uint32_t id_ = 0;
  bool has_had_chance_ = false;
  std::vector<std::byte> data_;
};

}  // namespace sluice
