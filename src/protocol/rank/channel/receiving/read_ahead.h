// Decides which held messages to ask for before their receives are waiting.
#pragma once

#include <random>

#include "protocol/rank/channel/receiving/backlog_index.h"
#include "protocol/rank/channel/receiving/forecast.h"
#include "protocol/rank/channel/receiving/matcher.h"
#include "protocol/rank/channel/receiving/offer_cache.h"

namespace sluice {

// A grant brings only a sender's oldest messages, and only into free slots. A program that wants
// others would pay a round trip for each. So a query also carries *wishes*: for so many messages
// with this tag, and with that. The sender answers them with previews, which go into the
// OfferCache. The wishes are, in the order of their certainty:
//   - the other receives and probes that are posted,
//   - what the Forecast expects, the further ahead the more often it has been right, and
//   - while it is wrong, whatever lies among the latest receives, as far as there is free room.
// It guesses only while the program keeps needing the search, so it leaves alone the orders that
// the grants serve.
//
// Only Search calls it, and examines the channels that it lists as having wishes.
class ReadAhead {
 public:
  using ToExamine = IntrusiveList<Channel, &Channel::to_examine>;

  ReadAhead(const EndpointConfig& config, Channels& channels, Matcher& matcher,
            const BacklogIndex& index, OfferCache& offers, ToExamine& to_examine);

  enum class Outcome : std::uint8_t {
    kNoSearch,
    kHadOffer,
    kHadToWait,  // its message may be held, and no offer was at hand
  };
  // For a receive that has been started, or a probe that has succeeded or has to wait.
  void on_receive(const Pattern& pattern, Outcome search, bool grants_are_stuck);
  void on_query(const PostedEntry& entry);
  void on_data(std::size_t bytes) { usual_bytes_ = std::max(bytes, usual_bytes_ * 15 / 16); }
  void stop_guessing() { need_ = 0; }
  bool is_guessing() const { return need_ >= need_to_guess_; }

  // Wishes for the entries behind this one, which is about to be queried for.
  void wish_for_posted(Channel& channel, PostedEntry& entry);
  // Adds the channel's wishes to a query. Without one, it makes one of them if there are any.
  std::optional<Query> take_wishes(Channel& channel, std::optional<Query> query);
  // If a grant has overridden the query, they are wished again.
  void on_query_ended(Channel& channel, bool was_answered);
  void on_reopened(Channel& channel);

 private:
  void count_need();
  std::size_t unit_bytes() const { return usual_bytes_ + OfferCache::kOverheadBytes; }
  std::size_t widest_window() const;
  bool exists(const Pattern& pattern);
  void order_this_visit(const Pattern& pattern, std::size_t window);
  void order_ahead(std::size_t first_visit, std::size_t messages_each);
  void order(const Pattern& pattern, std::size_t messages);
  void order_from_any(const Pattern& pattern, std::size_t messages);
  bool wish(Channel& channel, TagKey key, std::size_t messages);
  bool is_wished(const Channel& channel, TagKey key) const;
  void fill_free_room(const Pattern& pattern);

  const RankId ranks_;
  const std::size_t most_in_a_packet_;
  const std::size_t need_to_guess_;
  Channels& channels_;
  Matcher& matcher_;
  const BacklogIndex& index_;
  OfferCache& offers_;
  ToExamine& to_examine_;
  Forecast forecast_;
  std::size_t need_ = 0;
  std::uint64_t needs_counted_below_ = 0;  // the numbers of posted entries
  std::size_t window_ = 0;                 // in messages
  std::size_t ordered_for_visit_ = 0;      // of the present one, counted from its start
  std::size_t wished_ = 0;  // messages, in all the wishes that have not been answered
  std::size_t usual_bytes_ = 0;
  RankId next_holder_ = 0;
  RankId next_to_list_ = 0;
  std::pair<RankId, TagKey> next_to_fill_;
  std::size_t looks_per_fill_ = 0;
  std::minstd_rand lots_;
};

}  // namespace sluice
