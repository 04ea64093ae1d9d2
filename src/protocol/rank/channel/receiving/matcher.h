// MPI's two queues, and the pool.
#pragma once

#include "protocol/rank/channel/channels.h"
#include "protocol/rank/channel/receiving/pool_payloads.h"
#include "protocol/rank/channel/receiving/sightings.h"
#include "protocol/rank/channel/receiving/wildcard_order.h"

namespace sluice {

// The posted queue has the receives that await a message, and the unexpected queue has the messages
// in the pool that await a receive. No posted receive ever fits an unexpected message. The callers
// keep that true: they look in one queue before they add to the other.
//
// The Receiver calls it for each message and each receive, and Search and PendingProbes do for
// messages that are still with their senders. A posted entry belongs to its caller, and must stay
// in place until it is unposted. An unexpected message lies in the pool, which is the Matcher's. It
// leaves in two steps, unlink() and then release(), because a matched probe takes it out of the
// queue long before its receive copies it out.
class Matcher {
 public:
  Matcher(const EndpointConfig& config, Port& port, Channels& channels)
      : channels_(channels),
        pool_(config.pool),
        payloads_(pool_, port, config.collector.bytes_ahead),
        unexpected_{WildcardOrder(config.collector.most_passing), WildcardOrder()} {}

  void post(PostedEntry& entry);
  void unpost(PostedEntry& entry) {
    if (!landmarks_.empty()) [[unlikely]] {
      drop_landmark(entry);
    }
    queue_for(entry.pattern).erase(entry);
    count(entry, -1);
  }
  // The one posted entry that names its source, if there is just one.
  const PostedEntry* only_named_entry() const {
    return named_entries_ == 1 ? reinterpret_cast<const PostedEntry*>(named_addresses_) : nullptr;
  }
  // Unposts a receive that gets this message.
  void match(ReceiveRequest& receive, const Envelope& envelope) {
    unpost(receive.entry);
    if (!sightings_.empty()) [[unlikely]] {
      if (!is_aimed(receive)) sightings_.on_unposted(receive.pattern);
      sightings_.forget(envelope);
    }
  }
  Sightings& sightings() { return sightings_; }
  static bool is_aimed(const ReceiveRequest& receive) {
    return receive.entry.pattern.source != receive.pattern.source;
  }
  ReceiveRequest* earliest_receive(Channel& from, const Envelope& envelope);
  // The posted receive that a probe has aimed at this message; see sightings.h.
  static ReceiveRequest* receive_aimed_at(Channel& from, std::uint32_t id);
  // The earliest receive or probe that covers the pattern, of those with just the same source.
  PostedEntry* earliest_entry(const Pattern& pattern);
  // The next entry in posting order, of those with just this source.
  PostedEntry* first_after(RankId source, Lane lane, std::uint64_t number);
  const PostedQueue& wildcard_queue(Lane lane) const { return wildcards_[index(lane)]; }
  // Every entry posted from now on has at least this number.
  std::uint64_t next_number() const { return next_number_; }

  // The caller has made sure of the room.
  UnexpectedMessage& store(Channel& from, const Envelope& envelope, ConstBytes data);
  UnexpectedMessage* earliest_unexpected(const Pattern& pattern);
  // Unlike that, it has no effect on the order of the pool's messages.
  bool has_unexpected(const Pattern& pattern);
  // The message with this id or, if that is 0, the eager message with this serial.
  static UnexpectedMessage* find_unexpected(Channel& from, std::uint32_t id, std::uint64_t serial);
  // Out of the queue, but still in its slots.
  void unlink(UnexpectedMessage& message);
  // For the one that is likely to be received next.
  void prefetch(const UnexpectedMessage& message) const;
  void release(UnexpectedMessage& message) {
    payloads_.release(message);
    pool_.release(message.slots);
  }
  WildcardOrder& order_of_results() { return unexpected_[index(Lane::kProgram)]; }
  PoolPayloads& payloads() { return payloads_; }

  const SlotArena& pool() const { return pool_; }
  SlotArena& pool() { return pool_; }
  std::uint64_t take_recent_peak_bytes() { return pool_.take_recent_peak_bytes(); }

 private:
  static std::size_t index(Lane lane) { return static_cast<std::size_t>(lane); }
  PostedQueue& queue_of(RankId source, Lane lane);
  PostedQueue& queue_for(const Pattern& pattern);
  void drop_landmark(const PostedEntry& entry);
  void count(const PostedEntry& entry, int change) {
    if (entry.pattern.source == kAnySource) return;
    named_entries_ += change;
    named_addresses_ ^= reinterpret_cast<std::uintptr_t>(&entry);
  }

  Channels& channels_;
  SlotArena pool_;
  PoolPayloads payloads_;
  std::array<PostedQueue, 2> wildcards_;
  std::array<WildcardOrder, 2> unexpected_;
  // Left by long walks through a posted queue, so that a QueryCursor finds its place again quickly.
  std::map<std::tuple<RankId, Lane, std::uint64_t>, PostedEntry*> landmarks_;
  std::uint64_t next_number_ = 1;
  std::int64_t named_entries_ = 0;
  std::uintptr_t named_addresses_ = 0;  // all of theirs, combined by exclusive or
  Sightings sightings_;
};

}  // namespace sluice
