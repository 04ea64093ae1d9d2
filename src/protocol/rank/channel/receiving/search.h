// Finds the messages that receives and probes are waiting for in the backlogs of held senders.
#pragma once

#include <random>

#include "protocol/rank/channel/receiving/data_queries.h"
#include "protocol/rank/channel/receiving/delivery.h"
#include "protocol/rank/channel/receiving/episode.h"
#include "protocol/rank/channel/receiving/grants.h"
#include "protocol/rank/channel/receiving/pending_probes.h"
#include "protocol/rank/channel/receiving/pool_demand.h"
#include "protocol/rank/channel/receiving/read_ahead.h"
#include "protocol/rank/channel/receiving/tag_hints.h"

namespace sluice {

// The pool may be full of messages that the program wants last. No slot then comes free, so no
// grant is made, and a receive whose message is in a backlog would wait for ever. So the receiver
// queries each held sender for its earliest message that fits a posted receive, and takes the
// message that the sender offers. That message goes straight into the receive's buffer, and needs
// no slot. docs/protocol.md says why this keeps MPI's order.
//
// Only the Receiver calls it. The on_... methods report events, and most of them only list the
// channel to be examined. advance() then examines those channels and issues the queries. It runs in
// each pump after the grants have been issued, since a channel that has a grant gets no query.
//
// A query is a round trip, so each one asks for more than its receive needs, and no answer is
// thrown away. The BacklogIndex keeps the senders' listings, which say whom not to ask. The
// OfferCache keeps the offers and their data, and ReadAhead decides which to wish for.
class Search {
 public:
  Search(const EndpointConfig& config, Channels& channels, Matcher& matcher, Delivery& delivery,
         Episode& episode, const Grants& grants, PoolDemand& demand, RankCounters& counters);

  // An offer that is at hand may complete it at once.
  void on_posted(ReceiveRequest& receive);
  // Signs of what the program will receive next. A matched probe counts as a receive.
  void on_receive_started(const Pattern& pattern) {
    if (index_.senders() > 0) [[unlikely]] {
      note_receive(pattern);
    }
  }
  void on_probe_succeeded(const Pattern& pattern, const Envelope& found) {
    note_probe(pattern, found);
  }
  void on_held(Channel& channel);
  void on_reopened(Channel& channel);
  // False if the message has been taken already, and so is to be dropped.
  bool on_granted(Channel& channel, const PacketHeader& header);
  void on_grant_end(Channel& channel);
  // The channel's grant has ended, and it is still held.
  void on_idle(Channel& channel);
  void on_left_backlog(Channel& channel, std::uint32_t id);

  void on_offer(Channel& channel, const PacketHeader& header, ConstBytes payload);
  void on_preview(Channel& channel, const PacketHeader& header, ConstBytes payload);
  void on_listing(Channel& channel, const PacketHeader& header, ConstBytes payload);
  void on_no_match(Channel& channel);
  void on_notice(Channel& channel, const PacketHeader& header);

  // Puts the next question to each channel that needs one. True if a probe got its answer.
  bool advance(Time now);
  Time deadline() const { return data_queries_.deadline(); }

  bool reads_ahead(const Channel& channel, bool program_is_receiving) const;
  // Whether a held sender has nothing for the receives that are posted now.
  bool is_over(const Channel& channel) const;

  // Sends the channel's grant or query, if one is due. False if the path has no room.
  bool send_request(Channel& channel);

  // These look at held messages only; the pool has been searched.
  std::optional<Offer> probe(const Pattern& pattern, WaitMode wait_mode);
  std::optional<ClaimedMessage> claim(const Pattern& pattern, WaitMode wait_mode);
  // For a claimed message whose data was set aside.
  void deliver(ReceiveRequest& receive, const ClaimedMessage& message);
  // Like a claim and its receive. The receive is not posted.
  bool claim_for(ReceiveRequest& receive);
  void stop_probing(const Pattern& pattern) { probes_.remove(pattern); }
  // The second is the first with a sender named. It inherits that sender's offer.
  void narrow_probe(const Pattern& wide, const Pattern& named);

 private:
  struct Probed {
    Pattern pattern;
    ReadAhead::Outcome outcome{};
    std::optional<Envelope> found{};
  };

  void note_receive(const Pattern& pattern);
  void note_probe(const Pattern& pattern, const std::optional<Envelope>& found);
  void count_last_probe();
  void begin_search(const Pattern& pattern);
  void make_wildcards_eligible();
  bool examine_only_candidates(std::uint64_t first_number);
  bool has_eligible_wildcard(std::uint64_t first_number) const;
  void vary_the_order();
  void begin_round(std::uint64_t first_number);
  void continue_round();
  bool is_sought(const Channel& channel) const;
  bool examine(Channel& channel);
  bool awaits_turn_for_data(Channel& channel);
  bool awaits_turn(const Channel& channel, const PostedEntry& entry) const;
  bool query_for_entries(Channel& channel);
  bool is_sole_holder(const Channel& channel, const Pattern& pattern) const;
  bool use_offer(Channel& channel, std::optional<ConstBytes> data);
  bool use_cached_offer(const Pattern& pattern);
  bool match_if_settled(Channel& channel, const Offer& offer, std::optional<ConstBytes> data);
  void deliver(ReceiveRequest& receive, const Offer& offer, std::optional<ConstBytes> data);
  std::optional<ConstBytes> cached_data_of(const Offer& offer) const;
  Offer offer_in(const PacketHeader& header, ConstBytes payload, const Query& asked);
  PostedEntry* next_entry(Channel& channel);
  PostedEntry* follow_hint(Channel& channel);
  PostedEntry* next_unanswered(Channel& channel);
  PostedEntry* skip_answered(Channel& channel, RankId source, std::uint64_t& done);
  void answer_probe(const Pattern& pattern, const Offer& offer);
  void query(Channel& channel, PostedEntry& entry);
  void issue(Channel& channel, Query query);
  bool may_be_held(const Pattern& pattern);
  std::optional<Query> accept_reply(Channel& channel);
  void take(Channel& channel, const Offer& offer, bool had_data);

  Channels& channels_;
  Matcher& matcher_;
  Delivery& delivery_;
  Episode& episode_;
  const Grants& grants_;
  PoolDemand& demand_;
  RankCounters& counters_;
  PendingProbes probes_;
  TagHints hints_;
  DataQueries data_queries_;
  ReadAhead::ToExamine to_examine_;
  IntrusiveList<Channel, &Channel::awaiting_turn> awaiting_turn_;  // for a data query
  BacklogIndex index_;
  OfferCache offers_;
  ReadAhead read_ahead_;
  const std::size_t max_payload_;
  Time now_{};  // of the last advance()
  bool answered_probe_ = false;
  ReadAhead::Outcome outcome_{};  // of the latest receive or probe
  std::optional<Probed> probed_;  // the latest, until a receive has been started

  // Senders are queried for the wildcard entries numbered below eligible_below_. Those below
  // next_eligible_below_ will follow.
  std::uint64_t eligible_below_ = 0;
  std::uint64_t next_eligible_below_ = 0;
  std::uint64_t grants_at_last_promotion_ = 0;
  // A round examines the held channels in turn. It ends early once the eligible wildcards from the
  // given number on have been matched.
  std::size_t left_in_round_ = 0;
  std::uint64_t round_is_for_ = 0;
  std::minstd_rand lots_;
};

}  // namespace sluice
