// The messages from one peer that have arrived whole, and of which it has yet to be told.
//
// A write costs about as much as a short message, so receipts ride on the next push to that peer.
// They get a write of their own only if the sender's program is waiting, or if its window for
// pushes is filling.
#pragma once

#include <algorithm>
#include <vector>

#include "protocol/rank/bulk/bulk_limits.h"
#include "protocol/rank/bulk/frames.h"

namespace sluice::bulk {

class Receipts {
 public:
  explicit Receipts(const BulkLimits& limits) : limits_(limits) {}

  void add(std::uint32_t id, bool sender_waits, Time now) {
    ids_.push_back(id);
    is_awaited_ |= sender_waits;
    expires_ = std::min(expires_, now + limits_.release_delay);
  }
  // For all data from that peer, after add() if it ends a message.
  void on_data(std::uint64_t bytes) {
    if (!ids_.empty()) bytes_ += bytes;
  }

  // While more data is coming, a sender that waits can wait for one frame's worth of it.
  bool need_a_write(bool more_is_coming) const {
    if (is_awaited_) return !more_is_coming || bytes_ >= limits_.frame_bytes;
    return bytes_ > limits_.push_window_bytes / 2;
  }
  FrameHeader::Ids take() {
    const FrameHeader::Ids taken = take_ids(ids_);
    if (ids_.empty()) clear();
    return taken;
  }

  // By then the releases have left as packets, and the sender may use the ids again.
  Time deadline() const { return expires_; }
  void clear() {
    ids_.clear();
    bytes_ = 0;
    is_awaited_ = false;
    expires_ = kNever;
  }

 private:
  const BulkLimits& limits_;
  std::vector<std::uint32_t> ids_;
  std::uint64_t bytes_ = 0;
  bool is_awaited_ = false;
  Time expires_ = kNever;
};

}  // namespace sluice::bulk
