#include "protocol/channel/receiving/search.h"

#include "base/mark.h"

namespace sluice {
namespace {

constexpr std::uint64_t kGrantsToRipen = 256;

// Either may be null.
Want* earlier(Want* one, Want* other) {
  return other && (!one || other->number < one->number) ? other : one;
}

bool nothing_fits(const Sweep& sweep, const Pattern& pattern) {
  return std::ranges::any_of(sweep.nothing_fits, [&](const std::optional<Pattern>& answered) {
    return answered && answered->covers(pattern);
  });
}

// Whether the answer is also the sender's earliest message for this pattern.
bool settles(const Answer& answer, const Pattern& pattern) {
  return answer.asked.covers(pattern) && pattern.fits(answer.envelope);
}

}  // namespace

Search::Search(const EndpointConfig& config, Channels& channels, Matcher& matcher,
               Delivery& delivery, Episode& episode, PoolDemand& demand, RankCounters& counters)
    : channels_(channels),
      matcher_(matcher),
      delivery_(delivery),
      episode_(episode),
      demand_(demand),
      counters_(counters),
      watches_(matcher, config.search, config.ranks),
      leads_(config.search.leads),
      max_payload_(config.max_payload) {}

void Search::on_want_posted(const Pattern& pattern) {
  if (episode_.held().empty() || pattern.source == kAnySource) return;  // wildcards ripen first
  Channel& channel = channels_.get(pattern.source, lane_of(pattern.context));
  if (channel.in.held) to_examine_.include(channel);
}

void Search::on_held(Channel& channel) {
  channel.in.sweep = {};
  channel.in.answer.reset();
  to_examine_.include(channel);
}

void Search::on_reopened(Channel& channel) {
  to_examine_.exclude(channel);
  leads_.drop_all(channel);
  if (episode_.held().empty()) watches_.clear();
}

void Search::on_left_backlog(Channel& channel, std::uint32_t id) {
  if (channel.in.answer && channel.in.answer->id == id) channel.in.answer.reset();
  watches_.forget(channel.peer, id);
}

// False for the reply to an ask that a grant has overridden, or a take has crossed.
bool Search::accept_reply(Channel& channel) {
  Inbound& in = channel.in;
  fetches_.on_ended(channel);
  if (in.request == Inbound::Request::kGrant) {
    SLUICE_MARK("search: a grant overtook the answer");
    return false;
  }
  require_of_peer(in.request == Inbound::Request::kAsk && !in.request_due, "answer to no ask");
  in.request = Inbound::Request::kNone;
  in.sweep.lead_was_in_vain = false;
  to_examine_.include(channel);
  if (in.ask_is_void) SLUICE_MARK("search: a claim crossed the answer");
  return !in.ask_is_void;
}

void Search::on_offer(Channel& channel, const PacketHeader& header, ConstBytes payload) {
  const bool has_data = !header.has(kEnvelopeOnly);
  if (accept_reply(channel)) {
    Inbound& in = channel.in;
    const Envelope envelope{channel.peer, header.context, header.tag, header.amount};
    require_of_peer(header.id != 0 && in.ask.pattern.fits(envelope) &&
                        (!has_data || payload.size() == envelope.bytes),
                    "offer that does not answer the ask");
    in.answer =
        Answer{.asked = in.ask.pattern,
               .envelope = envelope,
               .id = header.id,
               .can_be_fetched = has_data || (!in.ask.with_data && envelope.bytes <= max_payload_),
               .address = has_data ? 0 : word_in(payload)};
    if (in.ask_is_for_probe) answer_probe(in.ask.pattern, *in.answer);
    if (has_data && use_answer(channel, payload)) return;
  }
  if (has_data) counters_.bytes_resent += payload.size();
}

void Search::on_none(Channel& channel) {
  if (!accept_reply(channel)) return;
  auto& answered = channel.in.sweep.nothing_fits;
  std::shift_right(answered.begin(), answered.end(), 1);
  answered.front() = channel.in.ask.pattern;
  channel.in.sweep.lead_was_in_vain = leads_.drop(channel, channel.in.ask.pattern);
  next_unanswered(channel);  // moves the sweep on, before news can wipe this answer out
}

void Search::on_news(Channel& channel, const PacketHeader& header) {
  require_of_peer(channel.in.held, "news from an open channel");
  Sweep& sweep = channel.in.sweep;
  sweep.nothing_fits = {};
  to_examine_.include(channel);
  if (header.has(kOneSend)) {
    require_of_peer(lane_of(header.context) == channel.lane, "news from the wrong lane");
    if (leads_.add(channel, {header.context, header.tag})) return;
    SLUICE_MARK("search: no room for a lead");
  }
  // Starting again at once could keep the later wants from ever being asked for.
  if (!sweep.restart_at) sweep.restart_at = matcher_.next_number();
}

bool Search::advance(const Grants& grants, Time now) {
  now_ = now;
  fetches_.advance(now);
  ripen_wildcards(grants);
  continue_round();
  while (!to_examine_.empty()) {
    if (!examine(to_examine_.pop_front())) begin_round(0);
  }
  return std::exchange(answered_probe_, false);
}

// Asking thousands of senders is dear, and needless for a wildcard that the next granted message
// will satisfy. So a wildcard waits until the grants have stopped, or many have passed it by.
void Search::ripen_wildcards(const Grants& grants) {
  if (grants.outstanding() == 0) {
    ripening_below_ = matcher_.next_number();
  } else if (grants.completed() - grants_at_last_ripening_ < kGrantsToRipen) {
    return;
  }
  grants_at_last_ripening_ = grants.completed();
  const std::uint64_t first_ripened = ripe_below_;
  ripe_below_ = std::exchange(ripening_below_, matcher_.next_number());
  if (has_ripe_wildcard(first_ripened)) begin_round(std::max<std::uint64_t>(first_ripened, 1));
}

bool Search::has_ripe_wildcard(std::uint64_t first_number) const {
  return std::ranges::any_of(std::array{Lane::kProgram, Lane::kCollective}, [&](Lane lane) {
    const Want* newest = matcher_.wildcard_wants(lane).back();
    while (newest && newest->number >= ripe_below_) newest = newest->hook.previous;
    return newest && newest->number >= first_number;
  });
}

void Search::begin_round(std::uint64_t first_number) {
  round_is_for_ = left_in_round_ > 0 ? std::min(round_is_for_, first_number) : first_number;
  left_in_round_ = episode_.held_count();
}

// Each examined channel goes to the back, so that the same sender does not always win. The round
// pauses at one that must wait for its turn to fetch, which comes by the fetches' deadline.
void Search::continue_round() {
  Episode::HeldChannels& held = episode_.held();
  for (; left_in_round_ > 0; --left_in_round_) {
    if (held.empty() || (round_is_for_ > 0 && !has_ripe_wildcard(round_is_for_))) break;
    if (!examine(*held.front())) return;
    held.push_back(held.pop_front());
  }
  left_in_round_ = 0;
}

bool Search::awaits_turn_to_fetch(Channel& channel) {
  const std::optional<Answer>& answer = channel.in.answer;
  if (!answer || !answer->can_be_fetched) return false;
  const ReceiveRequest* receive = matcher_.earliest_receive(channel, answer->envelope);
  return receive && receive->pattern.source == kAnySource && !fetches_.has_room_for(receive->want);
}

// False if the channel must be examined again when a fetch has ended.
bool Search::examine(Channel& channel) {
  Inbound& in = channel.in;
  if (in.request != Inbound::Request::kNone) return true;
  if (awaits_turn_to_fetch(channel)) return false;
  if (in.answer) use_answer(channel, std::nullopt);
  while (in.request == Inbound::Request::kNone) {
    Want* want = next_want(channel);
    if (!want) break;
    if (!want->receive && in.answer && settles(*in.answer, want->pattern)) {
      answer_probe(want->pattern, *in.answer);
    } else {
      ask(channel, *want);
    }
  }
  return true;
}

// The answered message belongs to the earliest receive that it fits, but only if it is that
// receive's earliest message too. True if it was taken.
bool Search::use_answer(Channel& channel, std::optional<ConstBytes> data) {
  const Answer answer = *channel.in.answer;
  ReceiveRequest* receive = matcher_.earliest_receive(channel, answer.envelope);
  if (!receive) return false;
  // After a claim the take is still due, and there is room for one only: asking again waits for it.
  if (!settles(answer, receive->pattern) || channel.in.take_due) {
    SLUICE_MARK("search: the answer fits an earlier, wider receive");
    ask(channel, receive->want);
    return false;
  }
  if (!data && answer.can_be_fetched && receive->pattern.source == kAnySource) {
    SLUICE_MARK("search: an offered message was fetched");
    ask(channel, receive->want);
    return false;
  }
  matcher_.unpost(receive->want);
  take(channel, answer, data.has_value());
  if (data) {
    delivery_.from_packet(*receive, answer.envelope, *data);
  } else {
    delivery_.from_sender(*receive, answer.envelope, answer.id, answer.address);
  }
  return true;
}

// Leads go first. Each one that brings an offer uses up a want that the sweep has passed, so only
// those that are in vain could hold the sweep up for ever.
Want* Search::next_want(Channel& channel) {
  Want* unanswered = next_unanswered(channel);
  if (unanswered && channel.in.sweep.lead_was_in_vain) return unanswered;
  Want* led_to = follow_lead(channel);
  return led_to ? led_to : unanswered;
}

// A want that the sweep has passed, but that a lead fits. The lead stays until there is no such
// want, or the sender has answered "none", since it may stand for several messages.
Want* Search::follow_lead(Channel& channel) {
  Sweep& sweep = channel.in.sweep;
  while (const std::optional<TagKey> lead = leads_.next_after(channel, sweep.last_lead)) {
    sweep.last_lead = *lead;
    const auto passed = [&](RankId source, std::uint64_t done) {
      Want* want = matcher_.earliest_want({source, lead->first, lead->second});
      return want && want->number <= done ? want : nullptr;
    };
    Want* want =
        earlier(passed(channel.peer, sweep.named_done), passed(kAnySource, sweep.wildcard_done));
    if (want) {
      SLUICE_MARK("search: followed a lead");
      return want;
    }
    leads_.drop(channel, {channel.peer, lead->first, lead->second});
  }
  return nullptr;
}

// The earliest want for which this sender is not known to have nothing.
Want* Search::next_unanswered(Channel& channel) {
  Sweep& sweep = channel.in.sweep;
  const auto skip_answered = [&](RankId source, std::uint64_t& done) {
    Want* want = matcher_.first_after(source, channel.lane, done);
    for (; want && nothing_fits(sweep, want->pattern); want = WantList::next(*want)) {
      done = want->number;
    }
    return want;
  };
  Want* named = skip_answered(channel.peer, sweep.named_done);
  Want* wildcard = skip_answered(kAnySource, sweep.wildcard_done);
  if (wildcard && wildcard->number >= ripe_below_) wildcard = nullptr;
  Want* next = earlier(named, wildcard);

  if (!sweep.restart_at || (next && next->number < *sweep.restart_at)) return next;
  SLUICE_MARK("search: swept again after news");
  sweep.named_done = sweep.wildcard_done = 0;
  sweep.restart_at.reset();
  return next_unanswered(channel);
}

void Search::answer_probe(const Pattern& pattern, const Answer& answer) {
  watches_.resolve(pattern, answer);
  answered_probe_ = true;
}

void Search::ask(Channel& channel, const Want& want) {
  Inbound& in = channel.in;
  in.request = Inbound::Request::kAsk;
  in.request_due = true;
  in.ask_is_void = false;
  in.ask_is_for_probe = !want.receive;
  // A receive that names its sender will almost surely take the answer, so the data comes with it.
  const bool is_fetch =
      want.receive && want.pattern.source == kAnySource && fetches_.has_room_for(want);
  in.ask = {want.pattern, is_fetch || (want.receive && want.pattern.source != kAnySource)};
  if (is_fetch) fetches_.on_started(channel, now_);
  channels_.note_output(channel);
}

void Search::take(Channel& channel, const Answer& answer, bool had_data) {
  SLUICE_CHECK(channel.in.request != Inbound::Request::kGrant && !channel.in.take_due);
  channel.in.ask_is_void = true;
  channel.in.take_due = {answer.id, had_data};
  channels_.note_output(channel);
  demand_.on_arrival(eager_slots(answer.envelope.bytes));
  on_left_backlog(channel, answer.id);
}

bool Search::may_be_held(const Pattern& pattern) {
  return !episode_.held().empty() &&
         (pattern.source == kAnySource ||
          channels_.get(pattern.source, lane_of(pattern.context)).in.held);
}

std::optional<Answer> Search::probe(const Pattern& pattern, Patience patience) {
  if (!may_be_held(pattern)) return std::nullopt;
  const Answer* answer = watches_.answer_for(pattern);
  if (!answer) {
    if (watches_.watch(pattern, patience)) on_want_posted(pattern);
    return std::nullopt;
  }
  Channel& channel = channels_.get(answer->envelope.source, lane_of(pattern.context));
  if (matcher_.earliest_receive(channel, answer->envelope)) {
    SLUICE_MARK("probe: the held message may go to a pending receive");
    return std::nullopt;
  }
  SLUICE_MARK("probe: saw a held message");
  return *answer;
}

std::optional<Answer> Search::claim(const Pattern& pattern, Patience patience) {
  const std::optional<Answer> answer = probe(pattern, patience);
  if (!answer) return std::nullopt;
  Channel& channel = channels_.get(answer->envelope.source, lane_of(pattern.context));
  // A take must not cross a grant, whose reply could hold the same message. It cannot wait for asks
  // too: a program that polls other patterns may always have one outstanding.
  if (channel.in.request == Inbound::Request::kGrant || channel.in.take_due) return std::nullopt;
  SLUICE_MARK("probe: claimed a held message");
  take(channel, *answer, false);
  return answer;
}

}  // namespace sluice
