#include "agent/inbox_watch.h"

namespace sluice {
namespace {

constexpr Duration kLookInterval = std::chrono::milliseconds(1);
constexpr Duration kEndsAfter = std::chrono::milliseconds(50);
// Writers that hold back also delay other ranks' packets. For a program that receives fewer
// messages than this between two looks, the second copy hardly matters.
constexpr std::uint32_t kBriskMessages = 32;

}  // namespace

void InboxWatch::advance(Time now) {
  Flag& is_wanted = segment_.machine().wants_inbox_watch;
  if (next_look_ == kNever && is_wanted.load()) {
    segment_.agent().watches_inboxes.store(true);
    next_look_ = last_filling_ = now;
  }
  if (now < next_look_) return;
  // On the clock's whole milliseconds, as the lanes' ticks are, so that one wake-up serves both.
  next_look_ = now + kLookInterval - now.time_since_epoch() % kLookInterval;
  for (std::int32_t index = 0; index < segment_.rank_count(); ++index) {
    if (look_at(index)) last_filling_ = now;
  }
  if (now - last_filling_ > kEndsAfter) end();
}

// Returns whether its inbox is filling.
bool InboxWatch::look_at(std::int32_t index) {
  shm::RankBoard& board = segment_.board(index);
  const Rank before = std::exchange(
      ranks_[index],
      {segment_.is_inbox_filling(index), board.messages_received.load(std::memory_order_relaxed)});
  const Rank& now = ranks_[index];
  if (before.had_filling_inbox && now.had_filling_inbox &&
      now.messages_received - before.messages_received < kBriskMessages) {
    board.is_away.store(true);
    board.demand_attention();
  }
  return now.had_filling_inbox;
}

void InboxWatch::end() {
  next_look_ = kNever;
  segment_.machine().wants_inbox_watch.store(false);
  segment_.agent().watches_inboxes.store(false);
  // A writer may have held back just now.
  for (std::int32_t index = 0; index < segment_.rank_count(); ++index) {
    if (segment_.is_inbox_filling(index)) segment_.board(index).demand_attention();
  }
}

}  // namespace sluice
