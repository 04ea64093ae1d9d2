// Many matchings are legal, so there is no reference matcher to compare with. But among messages
// with one source, context and tag the rules leave no choice: the n-th goes to the n-th receive,
// in posting order, that got one. That names each receive's message, even an empty one. The rest
// is comparing bytes, and MPI's rules about pairs.
#include "check/matching.h"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "engine/violation.h"

namespace sluice::sim {
namespace {

class MatchingCheck {
 public:
  MatchingCheck(const Plan& plan, const Ledger& ledger, RankId rank)
      : plan_(plan), ledger_(ledger), rank_(rank), receives_(ledger.receives[rank]) {
    for (MessageId id = 0; id < plan.messages.size(); ++id) {
      if (plan.messages[id].destination != rank || sent(id).started == kNotYet) continue;
      messages_.push_back(id);
      if (!sent(id).cancelled) streams_[key_of(envelope(id))].messages.push_back(id);
    }
  }

  void run(bool job_finished) {
    for (std::size_t index = 0; index < receives_.size(); ++index) {
      if (receives_[index].has_message()) identify(index);
    }
    if (job_finished) {
      for (MessageId id : messages_) {
        SIM_EXPECT(sent(id).cancelled || taker_.contains(id), "P1: message {} was lost", id);
      }
    }
    message_of_.resize(receives_.size());
    for (const auto& [id, index] : taker_) message_of_[index] = id;
    for (const auto& [id, index] : taker_) {
      check_causality(id, index);
      check_no_earlier_message(id, index);
      check_no_earlier_receive(id, index);
      check_not_starved(id, index);
    }
    for (const ProbeEntry& probe : ledger_.probes[rank_]) check_probe(probe);
  }

 private:
  using Key = std::tuple<RankId, ContextId, Tag>;
  struct Stream {
    std::vector<MessageId> messages;
    // More than one place only if a message in doubt has the same bytes as one behind it.
    std::set<std::size_t> next{0};
  };

  static Key key_of(const Envelope& e) { return {e.source, e.context, e.tag}; }
  const Envelope& envelope(MessageId id) const { return plan_.messages[id].envelope; }
  const SendEntry& sent(MessageId id) const { return ledger_.sends[id]; }

  // When a job fails, a message may be on its way into an unfinished receive, or being cancelled.
  bool is_in_doubt(MessageId id, Tick before) const {
    if (sent(id).cancel_called && sent(id).done == kNotYet) return true;
    return std::ranges::any_of(receives_, [&](const ReceiveEntry& receive) {
      return receive.done == kNotYet && receive.posted < before &&
             receive.pattern.fits(envelope(id));
    });
  }

  bool carries(const ReceiveEntry& receive, MessageId id) const {
    const std::uint64_t bytes = envelope(id).bytes;
    return receive.envelope.bytes == bytes &&
           receive.data == content_of(id, std::min(bytes, receive.capacity));
  }

  void identify(std::size_t index) {
    const ReceiveEntry& receive = receives_[index];
    SIM_EXPECT(receive.pattern.fits(receive.envelope),
               "P1: receive {} of rank {} got a message that does not fit it", index, rank_);
    Stream& stream = streams_[key_of(receive.envelope)];
    std::set<std::size_t> after;
    std::size_t at = 0;
    for (const std::size_t next : stream.next) {
      for (at = next; at < stream.messages.size(); ++at) {
        const MessageId id = stream.messages[at];
        const bool in_doubt = is_in_doubt(id, receive.posted);
        if (in_doubt) doubtful_sources_.push_back(envelope(id).source);
        if (carries(receive, id)) after.insert(at + 1);
        if (!in_doubt) break;
      }
    }
    SIM_EXPECT(!after.empty() || at < stream.messages.size(),
               "P1: receive {} of rank {} got a duplicate, or a message that was cancelled", index,
               rank_);
    SIM_EXPECT(!after.empty(),
               "P1: receive {} of rank {} should hold message {}, but holds other bytes", index,
               rank_, stream.messages[at]);
    if (!is_doubtful(receive.envelope.source)) taker_[stream.messages[at]] = index;
    stream.next = std::move(after);
  }

  bool is_doubtful(RankId source) const {
    return std::ranges::count(doubtful_sources_, source) > 0;
  }

  void check_causality(MessageId id, std::size_t index) const {
    SIM_EXPECT(sent(id).started < receives_[index].done,
               "P1: message {} was received before it was sent", id);
    SIM_EXPECT(plan_.messages[id].mode != SendMode::kSynchronous ||
                   receives_[index].posted < sent(id).done,
               "P1: the synchronous send of message {} was done before its receive was posted", id);
  }

  bool was_taken_before(MessageId id, Tick tick) const {
    const auto taker = taker_.find(id);
    return taker != taker_.end() && receives_[taker->second].posted < tick;
  }

  // Of two messages from one sender that fit a receive, the earlier wins.
  void check_no_earlier_message(MessageId id, std::size_t index) const {
    const ReceiveEntry& receive = receives_[index];
    if (is_doubtful(envelope(id).source)) return;
    for (MessageId earlier : messages_) {
      if (earlier == id) return;
      if (envelope(earlier).source != envelope(id).source || sent(earlier).cancelled) continue;
      SIM_EXPECT(!receive.pattern.fits(envelope(earlier)) ||
                     was_taken_before(earlier, receive.posted) ||
                     is_in_doubt(earlier, receive.posted),
                 "P1: message {} overtook message {} into receive {} of rank {}", id, earlier,
                 index, rank_);
    }
  }

  // Of two receives that fit a message, the earlier wins. That one was surely still open if it was
  // cancelled, or its own message was sent, only after the later one was done.
  void check_no_earlier_receive(MessageId id, std::size_t index) const {
    const auto expect_closed = [&](std::size_t earlier, Tick open_until) {
      SIM_EXPECT(
          open_until < receives_[index].done || !receives_[earlier].pattern.fits(envelope(id)),
          "P1: receive {} of rank {} overtook receive {} to message {}", index, rank_, earlier, id);
    };
    for (std::size_t earlier = 0; earlier < index; ++earlier) {
      if (const auto other = message_of_[earlier]) expect_closed(earlier, sent(*other).started);
      if (receives_[earlier].cancelled) expect_closed(earlier, receives_[earlier].cancel_called);
    }
  }

  // Receives from any source may let only so many later arrivals pass a long message. A push can
  // come before its packet, so only eager messages are sure to have come later.
  void check_not_starved(MessageId id, std::size_t index) const {
    const Arrivals& arrivals = ledger_.arrivals[rank_];
    const auto arrived = arrivals.rendezvous.find({envelope(id).source, receives_[index].id});
    if (arrived == arrivals.rendezvous.end()) return;
    std::size_t passed = 0;
    for (std::size_t earlier = 0; earlier < index; ++earlier) {
      const ReceiveEntry& receive = receives_[earlier];
      const std::optional<MessageId> other = message_of_[earlier];
      if (!other || !receive.was_open_to_all || !receive.pattern.fits(envelope(id))) continue;
      const auto later = arrivals.eager.find({envelope(*other).source, sent(*other).serial});
      passed += later != arrivals.eager.end() && later->second > arrived->second;
    }
    SIM_EXPECT(passed <= arrivals.most_passing,
               "P2: message {} starved at rank {}, where {} passed it and only {} may", id, rank_,
               passed, arrivals.most_passing);
  }

  // A probe reports what a receive posted at that moment would get from that source.
  void check_probe(const ProbeEntry& probe) const {
    if (is_doubtful(probe.envelope.source)) return;
    for (MessageId id : messages_) {
      if (envelope(id).source != probe.envelope.source || !probe.pattern.fits(envelope(id)))
        continue;
      if (sent(id).started > probe.tick || was_taken_before(id, probe.tick)) continue;
      if (sent(id).cancelled && sent(id).done < probe.tick) continue;
      if (key_of(envelope(id)) == key_of(probe.envelope) &&
          envelope(id).bytes == probe.envelope.bytes) {
        return;
      }
      SIM_EXPECT(sent(id).cancelled || is_in_doubt(id, probe.tick),
                 "P1: a probe of rank {} should have reported message {}", rank_, id);
    }
    SIM_EXPECT(false, "P1: a probe of rank {} reported a message that was not there to receive",
               rank_);
  }

  const Plan& plan_;
  const Ledger& ledger_;
  const RankId rank_;
  const std::vector<ReceiveEntry>& receives_;
  std::vector<MessageId> messages_;  // all that were started for this rank
  std::map<Key, Stream> streams_;
  std::map<MessageId, std::size_t> taker_;
  std::vector<std::optional<MessageId>> message_of_;  // the reverse, by receive
  std::vector<RankId> doubtful_sources_;
};

}  // namespace

void check_matching(const Plan& plan, const Ledger& ledger, bool job_finished) {
  for (RankId rank = 0; rank < std::ssize(ledger.receives); ++rank) {
    MatchingCheck(plan, ledger, rank).run(job_finished);
  }
}

}  // namespace sluice::sim
