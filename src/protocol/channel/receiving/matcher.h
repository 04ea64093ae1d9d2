// MPI's two queues: receives that await a message, and messages in the pool that await a receive.
// No pending receive ever fits a message in the pool.
#pragma once

#include "protocol/channel/channels.h"

namespace sluice {

class Matcher {
 public:
  Matcher(Bytes pool, Channels& channels) : channels_(channels), pool_(pool) {}

  void post(Want& want);
  void unpost(Want& want) {
    if (!landmarks_.empty()) [[unlikely]] {
      drop_landmark(want);
    }
    wants_like(want.pattern).erase(want);
  }
  ReceiveRequest* earliest_receive(Channel& from, const Envelope& envelope);
  // The earliest receive or probe that covers the pattern, of those with just the same source.
  Want* earliest_want(const Pattern& pattern);
  // The next want in posting order, of those with just this source.
  Want* first_after(RankId source, Lane lane, std::uint64_t number);
  const WantList& wildcard_wants(Lane lane) const { return wildcards_[index(lane)]; }
  // Every want posted from now on has at least this number.
  std::uint64_t next_number() const { return next_number_; }

  // The caller has made sure of the room.
  ArrivedMessage& store(Channel& from, const Envelope& envelope, ConstBytes data);
  ArrivedMessage* earliest_arrival(const Pattern& pattern);
  // Out of the queue, but still in its slots.
  void unlink(ArrivedMessage& message);
  void copy_out(const ArrivedMessage& message, const Buffer& buffer) const;
  void release(ArrivedMessage& message) { pool_.release(message.slots); }

  const SlotArena& pool() const { return pool_; }
  std::uint64_t take_recent_peak_bytes() { return pool_.take_recent_peak_bytes(); }

 private:
  using Arrivals = IntrusiveList<ArrivedMessage, &ArrivedMessage::in_lane>;

  // How far the last search for any source got without a match. A collector repeats one pattern,
  // and would else walk past all the messages that it wants later, every time.
  struct Bookmark {
    Pattern pattern;
    ArrivedMessage* last_misfit = nullptr;
  };

  static std::size_t index(Lane lane) { return static_cast<std::size_t>(lane); }
  WantList& wants_of(RankId source, Lane lane);
  WantList& wants_like(const Pattern& pattern);
  void drop_landmark(const Want& want);
  ArrivedMessage* earliest_from_any_source(const Pattern& pattern);

  Channels& channels_;
  SlotArena pool_;
  std::array<WantList, 2> wildcards_;
  std::array<Arrivals, 2> arrivals_;
  std::array<Bookmark, 2> bookmarks_;
  // Left by long walks through the wants, so that a sweep finds its place again quickly.
  std::map<std::tuple<RankId, Lane, std::uint64_t>, Want*> landmarks_;
  std::uint64_t next_number_ = 1;
};

}  // namespace sluice
