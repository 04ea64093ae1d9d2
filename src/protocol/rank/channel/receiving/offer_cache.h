// The offers and previews that no receive has taken yet, with their data if that came too.
#pragma once

#include <list>
#include <map>
#include <vector>

#include "protocol/common/rank_counters.h"
#include "protocol/rank/channel/channels.h"
#include "protocol/rank/channel/receiving/heap_allowance.h"

namespace sluice {

// A message stays in its sender's backlog until it is taken, so all of this may be dropped at any
// time. And a later send cannot come before it, so an offer stays true until that message leaves.
//
// The offers of one sender for one pattern form a *run*: that sender's earliest messages which fit,
// in order and with none left out. Only a run's first may be used, and only whole runs are dropped.
// Receives from any source get the oldest run, so a slow sender's answer is never lost to quicker
// ones.
class OfferCache {
 public:
  struct Entry {
    Offer offer;
    std::optional<std::vector<std::byte>> data;

    std::optional<ConstBytes> bytes() const {
      return data ? std::optional<ConstBytes>(*data) : std::nullopt;
    }
  };

  // An offer's share of the limit, beside its data.
  static constexpr std::size_t kOverheadBytes = 512;

  OfferCache(std::size_t limit_bytes, RankCounters& counters)
      : full_limit_bytes_(limit_bytes), limit_bytes_(limit_bytes), counters_(counters) {}

  // For the sender's earliest message that fits the offer's pattern.
  void add_first(Channel& channel, const Offer& offer, std::optional<ConstBytes> data);
  // The same for a preview, which may also follow the last one. So each must be announced here,
  // whether it is then kept or not. Returns false if one before it has been dropped.
  bool continues_run(Channel& channel, const Offer& offer, bool is_first);
  void append(Channel& channel, const Offer& offer, std::optional<ConstBytes> data);

  // A sender's earliest message for this pattern. For any source, it is one that can be matched at
  // once: it has its data, or its data never comes with an offer.
  const Entry* earliest_for(const Pattern& pattern) const;
  bool has_any_from(RankId source) const;
  bool has_run(const Channel& channel, TagKey key) const;
  bool can_serve(const Channel& channel, TagKey key) const;
  const Entry* find(RankId source, std::uint32_t id) const;
  // Null if there is none.
  const Offer* oldest() const;

  // The message has left its backlog.
  void forget(RankId source, std::uint32_t id, bool data_was_used);
  void forget(const Channel& channel);
  void drop_oldest() { drop(runs_.find(by_age_.begin()->second)); }

  // A matched probe may take a message with its data, which must then stay. These name it by a
  // number that is not 0.
  bool may_set_aside(ConstBytes data) const {
    return set_aside_bytes_ + cost_of(data.size()) <= limit_bytes_ / 2;
  }
  std::uint64_t set_aside(ConstBytes data);
  std::vector<std::byte> take_back(std::uint64_t number);

  // No channel is held any more.
  void on_all_reopened() {
    limit_bytes_ = full_limit_bytes_;
    heap_.forget();
  }

  std::size_t limit_bytes() const { return limit_bytes_; }
  std::size_t free_bytes() const { return limit_bytes_ - std::min(limit_bytes_, used_bytes_); }

 private:
  using RunKey = std::pair<RankId, TagKey>;
  using Entries = std::list<Entry>;
  struct Run {
    Channel* channel = nullptr;
    std::uint64_t age = 0;
    Entries entries{};
  };
  using Runs = std::map<RunKey, Run>;
  struct Place {
    Runs::iterator run;
    Entries::iterator entry;
  };

  static std::size_t cost_of(std::size_t bytes) { return kOverheadBytes + bytes; }
  static bool can_serve(const Entry& entry) {
    return entry.data || !entry.offer.data_can_be_queried;
  }
  const Entry* first_of(RankId source, TagKey key) const;
  void erase(Place place, bool data_was_used);
  void drop(Runs::iterator run);
  void make_room();

  const std::size_t full_limit_bytes_;
  std::size_t limit_bytes_;  // less while the heap is short
  HeapAllowance heap_;
  RankCounters& counters_;
  std::size_t used_bytes_ = 0;
  std::size_t set_aside_bytes_ = 0;
  std::uint64_t last_number_ = 0;
  Runs runs_;
  std::map<std::uint64_t, RunKey> by_age_;
  std::map<std::pair<TagKey, std::uint64_t>, RankId> serving_;  // by tag and age
  std::multimap<std::pair<RankId, std::uint32_t>, Place> by_message_;
  std::map<std::uint64_t, std::vector<std::byte>> set_aside_;
};

}  // namespace sluice
