#include "program/receiver.h"

#include "base/mark.h"
#include "world/world.h"

namespace sluice::sim {

Receiver::Receiver(World& world, Rank& rank, Calls& calls)
    : world_(world), rank_(rank), calls_(calls), random_(world.random.fork()) {}

void Receiver::begin_round(const Manner& manner) {
  manner_ = manner;
  agenda_.clear();
  cursor_ = 0;
  largest_ = 0;
}

void Receiver::expect(const Envelope& envelope) {
  std::size_t place = agenda_.size();
  if (manner_.order == Manner::Order::kReversed) place = 0;
  if (manner_.order == Manner::Order::kShuffled) place = random_.below(place + 1);
  agenda_.insert(agenda_.begin() + static_cast<std::ptrdiff_t>(place), envelope);
  largest_ = std::max(largest_, envelope.bytes);
  calls_.inbound().expect(envelope);
}

// With one form of pattern throughout, the counts leave nothing unposted.
void Receiver::post_all() {
  const bool any_tag = random_.percent(manner_.any_tag);
  for (const Envelope& envelope : agenda_) {
    const Pattern pattern{envelope.source, envelope.context, any_tag ? kAnyTag : envelope.tag};
    if (calls_.inbound().is_sure_to_match(pattern)) calls_.receive(pattern, choose_capacity());
  }
}

void Receiver::post_some() {
  while (random_.percent(manner_.nonblocking / 2)) {
    const std::optional<Pattern> pattern = choose_sure_pattern();
    if (pattern) calls_.receive(*pattern, choose_capacity());
  }
}

Routine Receiver::finish() {
  std::list<Calls::Receive>& pending = calls_.receives();
  for (;;) {
    calls_.collect();
    if (random_.percent(10)) co_await rank_.compute(random_.up_to(world_.plan.think_time));
    if (random_.percent(30)) cancel_doubtful();
    if (random_.percent(50)) receive_claims();
    if (!agenda_.empty() && random_.percent(manner_.cancelling)) {
      calls_.receive(choose_any_pattern(), choose_capacity()).is_doubtful = true;
    }

    const std::optional<Pattern> pattern = choose_sure_pattern();
    if (pattern && random_.percent(manner_.probing)) {
      co_await probe_and_receive(*pattern);
    } else if (pattern) {
      const ReceiveRequest& request = calls_.receive(*pattern, choose_capacity()).request;
      if (!random_.percent(manner_.nonblocking)) co_await rank_.wait([&] { return request.done; });
    } else {
      cancel_doubtful();
      receive_claims();
      if (pending.empty()) co_return;
      const auto is_done = [](const Calls::Receive& receive) { return receive.request.done; };
      co_await rank_.wait([&] { return std::ranges::any_of(pending, is_done); });
    }
  }
}

// With nothing pending, an owed message's own envelope is always sure, so none is left behind.
std::optional<Pattern> Receiver::choose_sure_pattern() {
  for (std::size_t tried = 0; tried < agenda_.size(); ++tried) {
    const Envelope& envelope = agenda_[cursor_++ % agenda_.size()];
    if (calls_.inbound().owed(envelope) <= 0) continue;
    const Pattern pattern = widen(envelope);
    if (calls_.inbound().is_sure_to_match(pattern)) return pattern;
  }
  return std::nullopt;
}

Pattern Receiver::widen(const Envelope& envelope) {
  return {random_.percent(manner_.any_source) ? kAnySource : envelope.source, envelope.context,
          random_.percent(manner_.any_tag) ? kAnyTag : envelope.tag};
}

Pattern Receiver::choose_any_pattern() {
  Pattern pattern = widen(random_.one_of(agenda_));
  if (random_.percent(50)) pattern.tag = random_.below(world_.plan.tags + 20);
  return pattern;
}

std::uint64_t Receiver::choose_capacity() {
  if (random_.percent(world_.plan.truncated_percent)) return random_.below(largest_ + 1);
  return largest_ + random_.below(3);
}

Routine Receiver::probe_and_receive(Pattern sure) {
  std::vector<Pattern> patterns(1, sure);
  if (random_.percent(40)) {
    for (auto count = random_.spread(1, 24); count > 0; --count) {
      patterns.push_back(choose_any_pattern());
    }
    // Now and then more than an endpoint watches at once, and often if that is only a few.
    const auto watched = static_cast<Tag>(world_.scenario.search.cached_patterns);
    const Tag usual_extra = watched <= 16 && patterns.size() <= 4 ? 2 * watched + 8 : 0;
    for (Tag extra = random_.below(3000) == 0 ? 320 : usual_extra; extra > 0; --extra) {
      patterns.push_back({sure.source, sure.context, world_.plan.tags + extra});
    }
    random_.shuffle(patterns);
  }
  const bool claiming = random_.percent(40);
  std::optional<Envelope> found;
  co_await find(std::move(patterns), claiming, found);
  if (claiming) co_return;

  // What a probe has seen is there to receive, unless its sender may take it back.
  const Envelope envelope = *found;
  const bool may_vanish = std::ranges::any_of(world_.plan.messages, [&](const PlannedMessage& m) {
    return m.cancels && exactly(m.envelope) == exactly(envelope);
  });
  Calls::Receive& receive = calls_.receive(exactly(envelope), envelope.bytes);
  receive.is_doubtful = may_vanish;
  if (!may_vanish) co_await rank_.wait([&] { return receive.request.done; });
  if (may_vanish) co_await rank_.compute(random_.up_to(1ms));
}

// Waits for one pattern, or polls several in turn.
Routine Receiver::find(std::vector<Pattern> patterns, bool claiming,
                       std::optional<Envelope>& found) {
  const WaitMode wait_mode = patterns.size() == 1 ? WaitMode::kWait : WaitMode::kTest;
  const auto look = [&](const Pattern& pattern) {
    if (!claiming) return (found = calls_.probe(pattern, wait_mode)).has_value();
    const std::optional<Calls::Claim> claim = calls_.claim(pattern, wait_mode);
    if (claim) claims_.push_back(*claim);
    return claim.has_value();
  };
  if (wait_mode == WaitMode::kWait) {
    co_await rank_.wait([&] { return look(patterns[0]); });
    co_return;
  }
  for (Duration pause = 2us;; pause = std::min<Duration>(pause * 5 / 4, 50ms)) {
    for (const Pattern& pattern : patterns) {
      if (rank_.test([&] { return look(pattern); })) co_return;
    }
    SLUICE_MARK("sim: several patterns were polled in turn");
    co_await rank_.compute(pause);
  }
}

void Receiver::receive_claims() {
  random_.shuffle(claims_);
  for (const Calls::Claim& claim : std::exchange(claims_, {})) {
    calls_.receive(claim, random_.percent(80) ? claim.message.envelope.bytes : choose_capacity());
  }
}

void Receiver::cancel_doubtful() {
  for (Calls::Receive& receive : calls_.receives()) {
    if (receive.is_doubtful) calls_.cancel(receive);
  }
}

}  // namespace sluice::sim
