#include "protocol/rank/channel/receiving/search.h"

#include <utility>

#include "base/mark.h"

namespace sluice {
namespace {

constexpr std::uint64_t kGrantsUntilEligible = 256;
constexpr unsigned kOddsOfJumpingTheQueue = 8;

SearchState& state_of(Channel& channel) { return channel.in.search_state(); }

// Either may be null.
PostedEntry* earlier(PostedEntry* one, PostedEntry* other) {
  return other && (!one || other->number < one->number) ? other : one;
}

bool nothing_fits(const QueryCursor& cursor, const PostedEntry& entry) {
  return std::ranges::any_of(cursor.nothing_fits, [&](const std::optional<Pattern>& queried) {
    return queried && queried->covers(entry.pattern);
  });
}

// Whether the offered message is also the sender's earliest message for this pattern.
bool settles(const Offer& offer, const Pattern& pattern) {
  return offer.queried.covers(pattern) && pattern.fits(offer.envelope);
}

std::optional<ConstBytes> data_in(const PacketHeader& offer, ConstBytes payload) {
  return offer.has(kRendezvous) ? std::nullopt : std::optional(payload);
}

// The reply to a request that is under way may bring the message again, which is then dropped. But
// the receive must not end while that reply could still read the sender's buffer. Nor can an eager
// message's data be pulled once a grant has sent it.
bool may_take(const Channel& channel, const Offer& offer, bool has_data) {
  const ReceiverHold& hold = channel.in.hold;
  if (has_data ? offer.is_of_copy : offer.is_long) return true;
  const Query& query = hold.query();
  return !hold.has_grant() && !(has_data && hold.has_query() && query.with_data &&
                                query.pattern.admits(offer.envelope.context, offer.envelope.tag));
}

}  // namespace

Search::Search(const EndpointConfig& config, Channels& channels, Matcher& matcher,
               Delivery& delivery, Episode& episode, const Grants& grants, PoolDemand& demand,
               RankCounters& counters)
    : channels_(channels),
      matcher_(matcher),
      delivery_(delivery),
      episode_(episode),
      grants_(grants),
      demand_(demand),
      counters_(counters),
      probes_(matcher, config.search, config.ranks),
      hints_(config.search.tag_hints),
      index_(config),
      offers_(config.search.offer_bytes + config.pool.size() / 8, counters),
      read_ahead_(config, channels, matcher, index_, offers_, to_examine_),
      max_payload_(config.max_payload) {}

void Search::on_posted(ReceiveRequest& receive) {
  if (episode_.held().empty()) return;
  const Pattern pattern = receive.entry.pattern;
  if (use_cached_offer(pattern)) outcome_ = ReadAhead::Outcome::kHadOffer;
  if (PostedQueue::is_linked(receive.entry)) begin_search(pattern);
}

void Search::begin_search(const Pattern& pattern) {
  if (pattern.source == kAnySource) {  // it must wait its turn to query anyone
    const auto stop = [](Channel&) { return false; };
    if (!index_.visit_holders(pattern, 0, stop) || !index_.visit_unlisted(pattern, stop)) {
      outcome_ = ReadAhead::Outcome::kHadToWait;
    }
    return;
  }
  Channel& channel = channels_.get(pattern.source, lane_of(pattern.context));
  if (!channel.in.hold.is_held()) return;
  if (!BacklogIndex::rules_out(index_.listing_of(channel), pattern)) {
    outcome_ = ReadAhead::Outcome::kHadToWait;
  }
  channel.in.queues.doubt_stock();  // the pool had nothing that fits
  to_examine_.include(channel);
}

// A probe and the receive of its message count as one. A probe that has to wait counts at once,
// since the program may go on to the next without waiting. Any other counts when its message has
// gone, and so is no longer in the way of wishes.
void Search::note_receive(const Pattern& pattern) {
  const ReadAhead::Outcome outcome = std::exchange(outcome_, {});
  if (lane_of(pattern.context) != Lane::kProgram) return;
  const bool was_probed =
      probed_ && (probed_->found ? pattern.fits(*probed_->found) : pattern == probed_->pattern);
  index_.on_receive();
  count_last_probe();
  if (!was_probed) read_ahead_.on_receive(pattern, outcome, grants_.are_stuck());
}

void Search::count_last_probe() {
  const std::optional<Probed> last = std::exchange(probed_, std::nullopt);
  if (last && last->outcome != ReadAhead::Outcome::kHadToWait) {
    read_ahead_.on_receive(last->pattern, last->outcome, grants_.are_stuck());
  }
}

void Search::note_probe(const Pattern& pattern, const std::optional<Envelope>& found) {
  const ReadAhead::Outcome outcome = std::exchange(outcome_, {});
  const bool had_to_wait = outcome == ReadAhead::Outcome::kHadToWait;
  if (index_.senders() == 0 || (!found && !had_to_wait)) return;
  if (!probed_ || pattern != probed_->pattern) {
    count_last_probe();
    probed_ = {pattern, outcome};
    if (had_to_wait) read_ahead_.on_receive(pattern, outcome, grants_.are_stuck());
  }
  probed_->found = found;
}

void Search::on_held(Channel& channel) {
  index_.on_held(channel);
  to_examine_.include(channel);
}

void Search::on_reopened(Channel& channel) {
  offers_.forget(channel);
  read_ahead_.on_reopened(channel);
  index_.on_reopened(channel);
  channel.in.search.reset();
  to_examine_.exclude(channel);
  awaiting_turn_.exclude(channel);
  hints_.drop_all(channel);
  if (index_.senders() == 0) {
    probed_.reset();
    read_ahead_.stop_guessing();
  }
  if (!episode_.held().empty()) return;
  probes_.clear();
  offers_.on_all_reopened();
}

bool Search::on_granted(Channel& channel, const PacketHeader& header) {
  if (!channel.in.search) return true;
  if (state_of(channel).taken_.contains(header.id)) return false;
  index_.on_gone(channel, {header.context, header.tag});
  if (header.id != 0) on_left_backlog(channel, header.id);
  return true;
}

void Search::on_grant_end(Channel& channel) {
  if (!channel.in.search) return;
  data_queries_.on_ended(channel);
  read_ahead_.on_query_ended(channel, false);
  state_of(channel).taken_.clear();
}

// Grants go first in each pump, and a trickle of them would leave no turn to the wishes.
void Search::on_idle(Channel& channel) {
  to_examine_.include(channel);
  if (read_ahead_.is_guessing() && !episode_.awaits_recovery() &&
      channel.in.hold.backlog().oldest_slots > 0) {
    examine(channel);
  }
}

void Search::on_left_backlog(Channel& channel, std::uint32_t id) {
  if (!channel.in.search) return;
  std::optional<Offer>& offer = state_of(channel).offer_;
  if (offer && offer->id == id) offer.reset();
  offers_.forget(channel.peer, id, false);
  probes_.forget(channel.peer, id);
}

// Returns the query, unless a grant has overridden it.
std::optional<Query> Search::accept_reply(Channel& channel) {
  std::optional<Query> answered = channel.in.hold.on_answer();
  SearchState& state = state_of(channel);
  data_queries_.on_ended(channel);
  read_ahead_.on_query_ended(channel, true);
  if (!answered) return std::nullopt;
  state.taken_.clear();
  state.cursor_.hint_was_in_vain = false;
  to_examine_.include(channel);
  return answered;
}

Offer Search::offer_in(const PacketHeader& header, ConstBytes payload, const Query& asked) {
  const bool has_data = !header.has(kRendezvous);
  const Envelope envelope = header.envelope();
  require_of_peer(header.id != 0 && asked.pattern.fits(envelope) &&
                      (!has_data || payload.size() == envelope.bytes),
                  "offer that does not answer the query");
  if (has_data) read_ahead_.on_data(payload.size());
  const bool is_long = envelope.bytes > max_payload_;
  return {.queried = asked.pattern,
          .envelope = envelope,
          .id = header.id,
          .data_can_be_queried = has_data || (!asked.with_data && !is_long),
          .is_long = is_long,
          .is_of_copy = (header.sequence & kOfCopy) != 0,
          .address = has_data ? 0 : word_in(payload)};
}

void Search::on_offer(Channel& channel, const PacketHeader& header, ConstBytes payload) {
  const bool was_taken = channel.in.search && state_of(channel).taken_.contains(header.id);
  const bool is_awaited = accept_reply(channel).has_value();
  const Offer offer = offer_in(header, payload, channel.in.hold.query());
  const std::optional<ConstBytes> data = data_in(header, payload);
  if (was_taken) {
    SLUICE_MARK("search: a take crossed the answer");
    if (data) counters_.bytes_resent += payload.size();
    return;
  }
  if (is_awaited) {
    state_of(channel).offer_ = offer;
    if (state_of(channel).query_is_for_probe_) answer_probe(offer.queried, offer);
    if (data && use_offer(channel, data)) return;
  }
  offers_.add_first(channel, offer, data);
}

void Search::on_preview(Channel& channel, const PacketHeader& header, ConstBytes payload) {
  channel.in.hold.on_early_answer();
  require_of_peer(channel.in.search && lane_of(header.context) == channel.lane,
                  "preview that nobody has wished for");
  const Pattern wished{channel.peer, header.context,
                       (header.sequence & kForAnyTag) != 0 ? kAnyTag : header.tag};
  const Offer offer = offer_in(header, payload, {wished, true});
  const std::optional<ConstBytes> data = data_in(header, payload);
  if (!offers_.continues_run(channel, offer, (header.sequence & kFollows) == 0) ||
      state_of(channel).taken_.contains(offer.id)) {
    SLUICE_MARK("search: a preview was of no use");
    if (data) counters_.bytes_resent += payload.size();
    return;
  }
  if (offers_.has_run(channel, {wished.context, wished.tag})) {
    return offers_.append(channel, offer, data);
  }
  if (match_if_settled(channel, offer, data)) return;
  offers_.append(channel, offer, data);
  for (const RankId source : {channel.peer, kAnySource}) {
    const PostedEntry* const entry = matcher_.earliest_entry({source, wished.context, header.tag});
    if (entry && !entry->receive && settles(offer, entry->pattern)) {
      answer_probe(entry->pattern, offer);
    }
  }
}

void Search::on_listing(Channel& channel, const PacketHeader& header, ConstBytes payload) {
  channel.in.hold.on_early_answer();
  require_of_peer(channel.in.search != nullptr, "listing that nobody has asked for");
  index_.on_listing(channel, listing_in(header, payload));
}

void Search::on_no_match(Channel& channel) {
  const std::optional<Query> asked = accept_reply(channel);
  if (!asked) return;
  QueryCursor& cursor = state_of(channel).cursor_;
  std::shift_right(cursor.nothing_fits.begin(), cursor.nothing_fits.end(), 1);
  cursor.nothing_fits.front() = asked->pattern;
  index_.on_no_match(channel, asked->pattern);
  cursor.hint_was_in_vain = hints_.drop(channel, asked->pattern);
  next_unanswered(channel);  // moves the cursor on, before a notice can wipe this answer out
}

void Search::on_notice(Channel& channel, const PacketHeader& header) {
  require_of_peer(channel.in.hold.is_held(), "new-send notice from an open channel");
  QueryCursor& cursor = state_of(channel).cursor_;
  cursor.nothing_fits = {};
  to_examine_.include(channel);
  if (header.has(kOneSend)) {
    require_of_peer(lane_of(header.context) == channel.lane, "new-send notice from the wrong lane");
    index_.on_new_send(channel, {header.context, header.tag});
    if (hints_.add(channel, {header.context, header.tag})) return;
    SLUICE_MARK("search: no room for a tag hint");
  } else {
    index_.void_listing(channel);
  }
  // Starting again at once could keep the later entries from ever being queried for.
  if (!cursor.restart_at) cursor.restart_at = matcher_.next_number();
}

bool Search::advance(Time now) {
  now_ = now;
  data_queries_.advance(now);
  make_wildcards_eligible();
  while (!awaiting_turn_.empty() && examine(*awaiting_turn_.front())) awaiting_turn_.pop_front();
  continue_round();
  while (!to_examine_.empty()) {
    Channel& channel = to_examine_.pop_front();
    if (!examine(channel)) awaiting_turn_.include(channel);
  }
  return std::exchange(answered_probe_, false);
}

bool Search::reads_ahead(const Channel& channel, bool program_is_receiving) const {
  const ReceiverHold& hold = channel.in.hold;
  return channel.lane == Lane::kProgram && read_ahead_.is_guessing() &&
         ((hold.has_query() && hold.query().is_ahead) ||
          (program_is_receiving && offers_.has_any_from(channel.peer)));
}

bool Search::is_over(const Channel& channel) const {
  const PostedEntry* newest_wildcard = matcher_.wildcard_queue(channel.lane).back();
  if (!newest_wildcard && !channel.in.queues.has_posted()) return true;
  return channel.in.hold.is_idle() && !channel.to_examine.linked && !channel.awaiting_turn.linked &&
         left_in_round_ == 0 && (!newest_wildcard || newest_wildcard->number < eligible_below_);
}

// Querying thousands of senders is expensive, and needless for a wildcard that the next granted
// message will satisfy. So a wildcard waits until the grants have stopped, or many have passed it
// by.
void Search::make_wildcards_eligible() {
  if (grants_.outstanding() == 0 || (read_ahead_.is_guessing() && grants_.are_stuck())) {
    next_eligible_below_ = matcher_.next_number();
  } else if (grants_.completed() - grants_at_last_promotion_ < kGrantsUntilEligible) {
    return;
  }
  grants_at_last_promotion_ = grants_.completed();
  const std::uint64_t first_eligible = eligible_below_;
  eligible_below_ = std::exchange(next_eligible_below_, matcher_.next_number());
  if (!has_eligible_wildcard(first_eligible) || examine_only_candidates(first_eligible)) return;
  vary_the_order();
  begin_round(first_eligible);
}

// False if a round is needed, because many senders might have something for the wildcards that
// have just become eligible.
bool Search::examine_only_candidates(std::uint64_t first_number) {
  constexpr std::size_t kMostForEach = 16;
  const PostedEntry* const of_collective = matcher_.wildcard_queue(Lane::kCollective).back();
  if (of_collective && of_collective->number >= first_number) return false;
  std::vector<Channel*> candidates;
  const PostedEntry* entry = matcher_.wildcard_queue(Lane::kProgram).back();
  for (; entry && entry->number >= first_number; entry = entry->hook.previous) {
    if (entry->number >= eligible_below_) continue;
    // The round sees to it that senders with the same tag take turns.
    std::size_t left = 1;
    const auto add = [&](Channel& candidate) {
      candidates.push_back(&candidate);
      return left-- > 0;
    };
    if (!index_.visit_holders(entry->pattern, 0, add)) return false;
    left = std::min(kMostForEach, index_.senders() / kMostForEach);
    if (!index_.visit_unlisted(entry->pattern, add)) return false;
  }
  SLUICE_MARK("search: the index spared a round");
  for (Channel* candidate : candidates) to_examine_.include(*candidate);
  return true;
}

// The rounds for all patterns share one order. If a program receives several tags in turn, they can
// bring the same senders to the front for each tag, for ever. So now and then one jumps the queue.
void Search::vary_the_order() {
  Episode::HeldChannels& held = episode_.held();
  if (held.empty() || lots_() % kOddsOfJumpingTheQueue != 0) return;
  Channel* lucky = held.front();
  for (std::size_t ahead = lots_() % held.size(); ahead > 0; --ahead) {
    lucky = Episode::HeldChannels::next(*lucky);
  }
  held.erase(*lucky);
  held.push_front(*lucky);
}

bool Search::has_eligible_wildcard(std::uint64_t first_number) const {
  return std::ranges::any_of(std::array{Lane::kProgram, Lane::kCollective}, [&](Lane lane) {
    const PostedEntry* newest = matcher_.wildcard_queue(lane).back();
    while (newest && newest->number >= eligible_below_) newest = newest->hook.previous;
    return newest && newest->number >= first_number;
  });
}

void Search::begin_round(std::uint64_t first_number) {
  round_is_for_ = left_in_round_ > 0 ? std::min(round_is_for_, first_number) : first_number;
  left_in_round_ = episode_.held_count();
}

// Each examined channel goes to the back, so that the same sender does not always win. The round
// pauses at one that must wait its turn for a data query, which comes by the deadline of those that
// are running.
void Search::continue_round() {
  Episode::HeldChannels& held = episode_.held();
  for (; left_in_round_ > 0; --left_in_round_) {
    if (held.empty() || !has_eligible_wildcard(round_is_for_)) break;
    if (!examine(*held.front())) return;
    held.push_back(held.pop_front());
  }
  left_in_round_ = 0;
}

bool Search::is_sole_holder(const Channel& channel, const Pattern& pattern) const {
  return pattern.source != kAnySource || index_.sole_holder(pattern) == &channel;
}

std::optional<ConstBytes> Search::cached_data_of(const Offer& offer) const {
  const OfferCache::Entry* const cached = offers_.find(offer.envelope.source, offer.id);
  return cached ? cached->bytes() : std::nullopt;
}

bool Search::awaits_turn_for_data(Channel& channel) {
  const std::optional<Offer>& offer = state_of(channel).offer_;
  if (!offer || !offer->data_can_be_queried || cached_data_of(*offer)) return false;
  const ReceiveRequest* receive = matcher_.earliest_receive(channel, offer->envelope);
  return receive && !is_sole_holder(channel, receive->entry.pattern) &&
         !data_queries_.has_room_for(receive->entry);
}

bool Search::is_sought(const Channel& channel) const {
  const PostedEntry* wildcard = matcher_.wildcard_queue(channel.lane).front();
  return channel.in.queues.has_posted() || (wildcard && wildcard->number < eligible_below_);
}

// One sender at a time is asked, if it is known to have a message.
bool Search::awaits_turn(const Channel& channel, const PostedEntry& entry) const {
  const TagListing* const listing = index_.listing_of(channel);
  return listing && !is_sole_holder(channel, entry.pattern) &&
         !BacklogIndex::within(*listing, KeyRange::of(entry.pattern)).empty() &&
         !data_queries_.has_room_for(entry);
}

// False if the channel must be examined again when a data query has ended.
bool Search::examine(Channel& channel) {
  const ReceiverHold& hold = channel.in.hold;
  SLUICE_CHECK(hold.is_held());
  if (!hold.is_idle() || (!channel.in.search && !is_sought(channel))) return true;
  const bool is_done = query_for_entries(channel);
  if (!hold.is_idle()) return true;
  std::optional<Query> wishes = read_ahead_.take_wishes(channel, std::nullopt);
  if (!wishes) return is_done;
  state_of(channel).query_is_for_probe_ = false;
  issue(channel, std::move(*wishes));
  return true;
}

bool Search::query_for_entries(Channel& channel) {
  const std::optional<Offer>& offer = state_of(channel).offer_;
  if (awaits_turn_for_data(channel)) return false;
  if (offer) use_offer(channel, cached_data_of(*offer));
  while (channel.in.hold.is_idle()) {
    PostedEntry* entry = next_entry(channel);
    if (!entry) break;
    const Pattern pattern{channel.peer, entry->pattern.context, entry->pattern.tag};
    const OfferCache::Entry* const cached = offers_.earliest_for(pattern);
    if (entry->receive && use_cached_offer(pattern)) continue;
    if (!entry->receive && offer && settles(*offer, pattern)) {
      answer_probe(entry->pattern, *offer);
    } else if (!entry->receive && cached) {
      answer_probe(entry->pattern, cached->offer);
    } else if (awaits_turn(channel, *entry)) {
      return false;
    } else {
      query(channel, *entry);
    }
  }
  return true;
}

// The offered message belongs to the earliest receive that it fits, but only if it is that
// receive's earliest message too. True if it was taken.
bool Search::match_if_settled(Channel& channel, const Offer& offer,
                              std::optional<ConstBytes> data) {
  ReceiveRequest* receive = matcher_.earliest_receive(channel, offer.envelope);
  if (!receive || !settles(offer, receive->pattern) ||
      !may_take(channel, offer, data.has_value()) ||
      (!data && offer.data_can_be_queried && receive->entry.pattern.source == kAnySource)) {
    return false;
  }
  matcher_.match(*receive, offer.envelope);
  deliver(*receive, offer, data);
  return true;
}

// The take comes last, since it ends the life of cached data.
void Search::deliver(ReceiveRequest& receive, const Offer& offer, std::optional<ConstBytes> data) {
  if (data) {
    delivery_.from_packet(receive, offer.envelope, *data);
  } else {
    delivery_.from_sender(receive, offer.envelope, offer.id, offer.address);
  }
  take(channels_.get(offer.envelope.source, lane_of(offer.envelope.context)), offer,
       data.has_value());
}

bool Search::use_cached_offer(const Pattern& pattern) {
  const OfferCache::Entry* const cached = offers_.earliest_for(pattern);
  if (!cached) return false;
  const Offer offer = cached->offer;
  Channel& channel = channels_.get(offer.envelope.source, lane_of(pattern.context));
  if (!match_if_settled(channel, offer, cached_data_of(offer))) return false;
  SLUICE_MARK("search: a cached offer was taken");
  return true;
}

// For the channel's latest offer, while it has no request. If a receive fits the offer but cannot
// have it yet, this asks what is missing.
bool Search::use_offer(Channel& channel, std::optional<ConstBytes> data) {
  const Offer offer = *state_of(channel).offer_;
  if (match_if_settled(channel, offer, data)) return true;
  ReceiveRequest* receive = matcher_.earliest_receive(channel, offer.envelope);
  if (!receive) return false;
  if (settles(offer, receive->pattern)) {
    SLUICE_MARK("search: an offered message was queried again for its data");
  } else {
    SLUICE_MARK("search: the offer fits an earlier, wider receive");
  }
  query(channel, receive->entry);
  return false;
}

// Tag hints go first. Each one that brings an offer uses up an entry that the cursor has passed, so
// only those that are in vain could hold the cursor up for ever.
PostedEntry* Search::next_entry(Channel& channel) {
  PostedEntry* unanswered = next_unanswered(channel);
  if (unanswered && state_of(channel).cursor_.hint_was_in_vain) return unanswered;
  PostedEntry* hinted = follow_hint(channel);
  return hinted ? hinted : unanswered;
}

// An entry that the cursor has passed, but that a hint fits. The hint stays until there is no such
// entry, or the sender has answered "no match", since it may stand for several messages.
PostedEntry* Search::follow_hint(Channel& channel) {
  QueryCursor& cursor = state_of(channel).cursor_;
  while (const std::optional<TagKey> hint = hints_.next_after(channel, cursor.last_hint)) {
    cursor.last_hint = *hint;
    const auto passed = [&](RankId source, std::uint64_t done) {
      PostedEntry* entry = matcher_.earliest_entry({source, hint->first, hint->second});
      return entry && entry->number <= done ? entry : nullptr;
    };
    PostedEntry* entry =
        earlier(passed(channel.peer, cursor.named_done), passed(kAnySource, cursor.wildcard_done));
    if (entry) {
      SLUICE_MARK("search: followed a tag hint");
      return entry;
    }
    hints_.drop(channel, {channel.peer, hint->first, hint->second});
  }
  return nullptr;
}

// Moves the cursor past the entries with this source for which the sender has nothing, and returns
// the next.
PostedEntry* Search::skip_answered(Channel& channel, RankId source, std::uint64_t& done) {
  PostedEntry* entry = matcher_.first_after(source, channel.lane, done);
  if (!entry) return nullptr;
  const TagListing* const listing = index_.listing_of(channel);
  const bool is_whole = listing && listing->range == KeyRange{};
  for (std::size_t passed = 0; entry; entry = PostedQueue::next(*entry)) {
    if (!nothing_fits(state_of(channel).cursor_, *entry) &&
        !BacklogIndex::rules_out(listing, entry->pattern)) {
      break;
    }
    done = entry->number;
    if (!is_whole || passed++ != listing->tags.size() || !entry->hook.next) continue;
    // Thousands of receives may be posted for other senders' tags, so look this one's up instead.
    PostedEntry* first = nullptr;
    for (const TagCount& listed : listing->tags) {
      first = earlier(first, matcher_.earliest_entry({source, listed.context, listed.tag}));
    }
    if (first && first->number <= done) continue;
    SLUICE_MARK("search: a listing moved the cursor on");
    done = (first ? first->number : matcher_.next_number()) - 1;
    if (!first) return nullptr;
    entry = first->hook.previous;
  }
  return entry;
}

// The earliest entry for which this sender is not known to have nothing.
PostedEntry* Search::next_unanswered(Channel& channel) {
  QueryCursor& cursor = state_of(channel).cursor_;
  PostedEntry* named = skip_answered(channel, channel.peer, cursor.named_done);
  PostedEntry* wildcard = skip_answered(channel, kAnySource, cursor.wildcard_done);
  if (wildcard && wildcard->number >= eligible_below_) wildcard = nullptr;
  PostedEntry* next = earlier(named, wildcard);

  if (!cursor.restart_at || (next && next->number < *cursor.restart_at)) return next;
  SLUICE_MARK("search: started over after a notice");
  cursor.named_done = cursor.wildcard_done = 0;
  cursor.restart_at.reset();
  return next_unanswered(channel);
}

void Search::answer_probe(const Pattern& pattern, const Offer& offer) {
  probes_.resolve(pattern, offer);
  answered_probe_ = true;
}

void Search::query(Channel& channel, PostedEntry& entry) {
  const Pattern& pattern = entry.pattern;
  state_of(channel).query_is_for_probe_ = !entry.receive;
  if (channel.lane == Lane::kProgram) read_ahead_.on_query(entry);
  // If no other sender can serve the receive, it will almost surely take the offer. So the data
  // comes with that.
  const bool is_sure = is_sole_holder(channel, pattern);
  const bool is_data_query = !is_sure && data_queries_.has_room_for(entry);
  const bool with_data = (is_sure || is_data_query) && (entry.receive || read_ahead_.is_guessing());
  if (is_data_query) data_queries_.on_started(channel, pattern, now_);
  if (is_sure || is_data_query) read_ahead_.wish_for_posted(channel, entry);
  issue(channel, *read_ahead_.take_wishes(channel, Query{pattern, with_data}));
}

void Search::issue(Channel& channel, Query query) {
  // Nothing is wished for that has a run. So only a run for any tag can overlap with another.
  SearchState& state = state_of(channel);
  const auto note = [&](Tag tag) {
    (tag == kAnyTag ? state.has_asked_for_any_tag_ : state.has_asked_for_a_tag_) = true;
  };
  note(query.pattern.tag);
  for (const TagCount& wish : query.wishes) note(wish.tag);
  query.may_overlap = state.has_asked_for_a_tag_ && state.has_asked_for_any_tag_;
  query.listed_tags = index_.tags_to_ask_for(channel, query.pattern);
  channel.in.hold.issue_query(std::move(query));
  channels_.note_output(channel);
}

bool Search::send_request(Channel& channel) {
  ReceiverHold& hold = channel.in.hold;
  return !hold.is_held() || hold.send_request([&](const PacketHeader& header) {
    const ConstBytes wishes =
        hold.has_query() ? std::as_bytes(std::span(hold.query().wishes)) : ConstBytes();
    return channels_.send(channel, header, wishes.size(),
                          [&](Bytes payload) { std::ranges::copy(wishes, payload.begin()); });
  });
}

void Search::take(Channel& channel, const Offer& offer, bool had_data) {
  ReceiverHold& hold = channel.in.hold;
  SLUICE_CHECK(may_take(channel, offer, had_data));
  if (!hold.is_idle()) state_of(channel).taken_.insert(offer.id);
  channel.in.takes.add({offer.id, static_cast<std::uint8_t>((had_data ? kWithData : 0) |
                                                            (hold.has_grant() ? kGranted : 0))});
  channels_.note_output(channel);
  demand_.on_arrival(eager_slots(offer.envelope.bytes));
  // Without its data it may be a rendezvous message, which counts as one slot in a backlog.
  hold.on_taken_message(had_data ? eager_slots(offer.envelope.bytes) : 1);
  index_.on_gone(channel, {offer.envelope.context, offer.envelope.tag});
  offers_.forget(channel.peer, offer.id, had_data);
  on_left_backlog(channel, offer.id);
}

bool Search::may_be_held(const Pattern& pattern) {
  return !episode_.held().empty() &&
         (pattern.source == kAnySource ||
          channels_.get(pattern.source, lane_of(pattern.context)).in.hold.is_held());
}

std::optional<Offer> Search::probe(const Pattern& pattern, WaitMode wait_mode) {
  if (!may_be_held(pattern)) return std::nullopt;
  const Offer* offer = probes_.offer_for(pattern);
  if (const OfferCache::Entry* cached = offer ? nullptr : offers_.earliest_for(pattern)) {
    probes_.resolve(pattern, cached->offer);
    offer = &cached->offer;
    outcome_ = ReadAhead::Outcome::kHadOffer;
  }
  if (!offer) {
    if (probes_.add(pattern, wait_mode)) begin_search(pattern);
    note_probe(pattern, std::nullopt);
    return std::nullopt;
  }
  Channel& channel = channels_.get(offer->envelope.source, lane_of(pattern.context));
  if (matcher_.earliest_receive(channel, offer->envelope)) {
    SLUICE_MARK("probe: the held message may go to a posted receive");
    return std::nullopt;
  }
  SLUICE_MARK("probe: saw a held message");
  return *offer;
}

void Search::narrow_probe(const Pattern& wide, const Pattern& named) {
  const Offer* const offer = probes_.offer_for(wide);
  if (offer && named.fits(offer->envelope)) probes_.resolve(named, Offer(*offer));
  probes_.remove(wide);
}

std::optional<ClaimedMessage> Search::claim(const Pattern& pattern, WaitMode wait_mode) {
  const std::optional<Offer> offer = probe(pattern, wait_mode);
  if (!offer) return std::nullopt;
  Channel& channel = channels_.get(offer->envelope.source, lane_of(pattern.context));
  const std::optional<ConstBytes> data = cached_data_of(*offer);
  ClaimedMessage claimed{.envelope = offer->envelope};
  if (data && offers_.may_set_aside(*data) && may_take(channel, *offer, true)) {
    SLUICE_MARK("probe: claimed a held message with its data");
    claimed.set_aside = offers_.set_aside(*data);
  } else if (may_take(channel, *offer, false)) {
    SLUICE_MARK("probe: claimed a held message");
    claimed.id = offer->id;
  } else {
    return std::nullopt;
  }
  take(channel, *offer, claimed.id == 0);
  matcher_.sightings().forget(offer->envelope);
  return claimed;
}

void Search::deliver(ReceiveRequest& receive, const ClaimedMessage& message) {
  delivery_.from_packet(receive, message.envelope, offers_.take_back(message.set_aside));
}

bool Search::claim_for(ReceiveRequest& receive) {
  const std::optional<Offer> offer = probe(receive.entry.pattern, WaitMode::kTest);
  if (!offer) return false;
  const Channel& channel = channels_.get(offer->envelope.source, lane_of(offer->envelope.context));
  std::optional<ConstBytes> data = cached_data_of(*offer);
  if (!may_take(channel, *offer, true)) data.reset();
  if (!may_take(channel, *offer, data.has_value())) return false;
  deliver(receive, *offer, data);
  matcher_.sightings().forget(offer->envelope);
  return true;
}

}  // namespace sluice
