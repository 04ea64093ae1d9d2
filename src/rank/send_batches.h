// Decides whether MPI_Isend may return with its packet still in its lane's ring.
//
// A write to a socket takes about 5 µs, however short it is. A program that starts many sends in a
// row thus saves most of its time if they leave together. But if it computes after the last of
// them, that message waits for the agent's tick. Programs repeat themselves, so this class keeps an
// account of what holding packets has saved and cost, or would have, and holds them while that
// pays. A *row* is a run of calls that only start sends, receives or one-sided operations, and any
// other call writes what it has left. See journal/small-messages-on-lanes.md.
#pragma once

#include <algorithm>
#include <utility>

#include "base/types.h"

namespace sluice {

class SendBatches {
 public:
  static constexpr Duration kCostOfAWrite = std::chrono::microseconds(5);
  static constexpr Duration kLongestBatch = std::chrono::microseconds(25);
  // About a tick, which is the most that one wrong guess costs.
  static constexpr Duration kLargestBalance = std::chrono::milliseconds(5);

  // A packet has gone into the lane to this machine.
  void on_packet(NodeId peer) {
    const std::uint64_t bit = std::uint64_t{1} << peer % 64;
    if (peers_ & bit) ++repeats_;
    peers_ |= bit;
  }
  bool has_packets() const { return peers_ != 0; }
  // The call that ends a row may add to it, as a window's flush does.
  void end_row() {
    if (std::exchange(is_in_row_, false)) credit_repeats();
    peers_ = repeats_ = 0;
    batch_began_ = kNever;
  }

  // At the end of a call of a row that has packets. Write them unless told otherwise, and then call
  // on_leave().
  bool may_hold(Time now) {
    is_in_row_ = true;
    credit_repeats();
    batch_began_ = std::min(batch_began_, now);
    if (balance_ > Duration{} && now - batch_began_ < kLongestBatch) return true;
    batch_began_ = kNever;
    return false;
  }
  void on_leave(Time now) { left_at_ = now; }
  bool is_away() const { return left_at_ != kNever; }
  void on_return(Time now) {
    balance_ = std::max(balance_ - (now - std::exchange(left_at_, kNever)), -kLargestBalance);
  }

 private:
  void credit_repeats() {
    if (std::exchange(repeats_, 0) > 0)
      balance_ = std::min(balance_ + kCostOfAWrite, kLargestBalance);
  }

  bool is_in_row_ = false;
  std::uint64_t peers_ = 0;  // a set, of those that this row has sent to
  unsigned repeats_ = 0;     // this call's packets for a peer that was in it already
  Duration balance_ = -100 * kCostOfAWrite;
  Time left_at_ = kNever;
  Time batch_began_ = kNever;
};

}  // namespace sluice
