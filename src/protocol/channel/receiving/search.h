// The way past a full pool. The pool may be full of messages that the program wants last, so the
// receiver asks held senders for their earliest message that fits a pattern, and then takes it.
#pragma once

#include "protocol/channel/receiving/delivery.h"
#include "protocol/channel/receiving/episode.h"
#include "protocol/channel/receiving/fetches.h"
#include "protocol/channel/receiving/grants.h"
#include "protocol/channel/receiving/leads.h"
#include "protocol/channel/receiving/pool_demand.h"
#include "protocol/channel/receiving/watches.h"

namespace sluice {

class Search {
 public:
  Search(const EndpointConfig& config, Channels& channels, Matcher& matcher, Delivery& delivery,
         Episode& episode, PoolDemand& demand, RankCounters& counters);

  void on_want_posted(const Pattern& pattern);
  void on_held(Channel& channel);
  void on_reopened(Channel& channel);
  void on_grant_end(const Channel& channel) { fetches_.on_ended(channel); }
  // The channel has no request outstanding any more.
  void on_idle(Channel& channel) { to_examine_.include(channel); }
  void on_left_backlog(Channel& channel, std::uint32_t id);

  void on_offer(Channel& channel, const PacketHeader& header, ConstBytes payload);
  void on_none(Channel& channel);
  void on_news(Channel& channel, const PacketHeader& header);

  // Puts the next question to each channel that needs one. True if a probe got its answer.
  bool advance(const Grants& grants, Time now);
  Time deadline() const { return fetches_.deadline(); }

  // These look at held messages only; the pool has been searched.
  std::optional<Answer> probe(const Pattern& pattern, Patience patience);
  std::optional<Answer> claim(const Pattern& pattern, Patience patience);
  void stop_probing(const Pattern& pattern) { watches_.remove(pattern); }

 private:
  void ripen_wildcards(const Grants& grants);
  bool has_ripe_wildcard(std::uint64_t first_number) const;
  void begin_round(std::uint64_t first_number);
  void continue_round();
  bool examine(Channel& channel);
  bool awaits_turn_to_fetch(Channel& channel);
  bool use_answer(Channel& channel, std::optional<ConstBytes> data);
  Want* next_want(Channel& channel);
  Want* follow_lead(Channel& channel);
  Want* next_unanswered(Channel& channel);
  void answer_probe(const Pattern& pattern, const Answer& answer);
  void ask(Channel& channel, const Want& want);
  bool may_be_held(const Pattern& pattern);
  bool accept_reply(Channel& channel);
  void take(Channel& channel, const Answer& answer, bool had_data);

  Channels& channels_;
  Matcher& matcher_;
  Delivery& delivery_;
  Episode& episode_;
  PoolDemand& demand_;
  RankCounters& counters_;
  Watches watches_;
  Leads leads_;
  Fetches fetches_;
  const std::size_t max_payload_;
  Time now_{};  // of the last advance()
  bool answered_probe_ = false;
  IntrusiveList<Channel, &Channel::to_examine> to_examine_;

  // Wildcard wants numbered below ripe_below_ are asked for; those below ripening_below_ are next.
  std::uint64_t ripe_below_ = 0;
  std::uint64_t ripening_below_ = 0;
  std::uint64_t grants_at_last_ripening_ = 0;
  // A round examines the held channels in turn. It ends early once the ripe wildcards from the
  // given number on have been matched, unless that number is 0.
  std::size_t left_in_round_ = 0;
  std::uint64_t round_is_for_ = 0;
};

}  // namespace sluice
