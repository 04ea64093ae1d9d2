#include "protocol/lane/lane_watch.h"

namespace sluice {
namespace {

// A count that another thread spoils does no harm, so this saves the locked instruction.
unsigned count_up(std::atomic<unsigned>& count) {
  const unsigned next = count.load(std::memory_order_relaxed) + 1;
  count.store(next, std::memory_order_relaxed);
  return next;
}

}  // namespace

LaneWatch::LaneWatch(LaneBoard& board, std::int32_t index, std::int32_t ranks)
    : board_(board),
      index_(index),
      readers_(board.readers.data(), std::min<std::size_t>(ranks, board.readers.size())),
      own_(board.reader(index)) {}

std::uint64_t LaneWatch::choose(std::uint64_t lanes, bool stays) {
  const std::uint64_t watched = (own_.sources.load() | earlier_sources_.load()) & lanes;
  const bool sweep_is_due = count_up(stays ? looks_ : polls_) % kLooksBeforeHelping == 0;
  const bool helps = stays && is_helper();
  const bool keeps = std::popcount(watched) <= kMostLanesKept;
  if (stays) own_.watched.store(keeps ? watched : 0);
  if (helps) board_.helpers.add(index_);
  return helps || sweep_is_due || watched == 0 ? watched | sweep(lanes & ~watched) : watched;
}

std::uint64_t LaneWatch::sweep(std::uint64_t lanes) {
  for (const LaneBoard::Reader& reader : readers_) lanes &= ~reader.watched.load();
  std::uint64_t chosen = 0;
  int slot = next_in_sweep_.load(std::memory_order_relaxed);
  for (int count = 0; count < kLanesPerSweep && chosen != lanes; ++count) {
    slot += std::countr_zero(std::rotr(lanes & ~chosen, slot));
    chosen |= SharedSet::bit(slot++);
  }
  next_in_sweep_.store(slot % kMostLanes, std::memory_order_relaxed);
  return chosen;
}

void LaneWatch::end_wait() {
  looks_.store(0, std::memory_order_relaxed);
  own_.watched.store(0);
  board_.helpers.remove(index_);
  if (count_up(waits_) % kWaitsRemembered == 0) earlier_sources_.store(own_.sources.take_all());
}

}  // namespace sluice
