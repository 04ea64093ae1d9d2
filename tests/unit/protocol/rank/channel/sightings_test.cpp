#include "protocol/rank/channel/receiving/sightings.h"

#include <random>

#include "scripted_endpoint.h"
#include "side.h"

namespace sluice::testing {
namespace {

using enum PacketKind;

// The pool is full, and a probe from any source has reported a message in the peer's backlog.
class ProbedInABacklog : public ScriptedEndpoint {
 protected:
  static constexpr std::uint32_t kId = 7;
  static constexpr Pattern kPattern{.tag = 1};

  void SetUp() override {
    feed({.kind = kMessage, .sequence = kFirst, .amount = kLarge});
    feed({.kind = kMessage, .tag = 1, .sequence = kFirst + 1, .amount = kLarge});
    endpoint.on_recovered();
    ASSERT_FALSE(endpoint.probe(kPattern, WaitMode::kWait));
    ASSERT_EQ(pump(), Kinds{kQuery});
    feed({.kind = kOffer, .flags = kRendezvous, .tag = 1, .id = kId, .amount = kLarge});
    ASSERT_TRUE(endpoint.probe(kPattern, WaitMode::kWait));
  }

  void another_sender_sends() {
    endpoint.on_packet({.kind = kMessage, .source = 2, .tag = 1, .sequence = kFirst, .ack = kFirst},
                       {});
  }

  std::array<std::byte, kLarge> memory{};
  ReceiveRequest receive{kPattern, {memory.data(), memory.size()}};
};

TEST_F(ProbedInABacklog, TheReceiveGetsItEvenIfItsSenderCancelsThen) {
  endpoint.start(receive);
  another_sender_sends();  // which finds no receive, and no room
  EXPECT_EQ(feed({.kind = kCancel, .id = kId}), (Kinds{kTake, kClearToSend, kCancelAck, kReject}));
  EXPECT_EQ(receive.matched.source, kPeer);
}

TEST_F(ProbedInABacklog, TheReceiveGetsItEvenIfItsSenderCancelsDuringAGrant) {
  post(0);
  ASSERT_EQ(pump(), Kinds{kGrant});  // so the receive cannot take the offer at once
  endpoint.start(receive);
  another_sender_sends();  // which finds no receive
  EXPECT_EQ(feed({.kind = kCancel, .id = kId}), (Kinds{kTake, kClearToSend, kCancelAck}));
  EXPECT_EQ(receive.matched.source, kPeer);
}

TEST_F(ProbedInABacklog, ItsReceiveCannotBeCancelledSinceOthersMayHavePassedIt) {
  endpoint.start(receive);
  ReceiveRequest later{kPattern, {memory.data(), memory.size()}};
  endpoint.start(later);
  endpoint.cancel(receive);
  EXPECT_FALSE(receive.cancelled);
}

TEST_F(ProbedInABacklog, AWiderReceiveThatGetsAnotherMessageLeavesItTheAnswer) {
  ReceiveRequest wider{{.tag = kAnyTag}, {memory.data(), memory.size()}};
  endpoint.start(wider);
  another_sender_sends();
  ASSERT_TRUE(wider.done);
  endpoint.start(receive);
  endpoint.on_packet(
      {.kind = kMessage, .source = 2, .tag = 1, .sequence = kFirst + 1, .ack = kFirst}, {});
  EXPECT_FALSE(receive.done);
}

TEST_F(ProbedInABacklog, AfterItsCancelTheReceiveIsOpenToAllSenders) {
  EXPECT_EQ(feed({.kind = kCancel, .id = kId}), Kinds{kCancelAck});
  endpoint.start(receive);
  another_sender_sends();
  EXPECT_TRUE(receive.done);
}

TEST(Sightings, AWiderProbesAnswerReplacesAContestedOneOnlyIfAProbeReportsIt) {
  constexpr Pattern kNarrow{.tag = 1};
  constexpr Pattern kRival{.source = 2};
  Sightings sightings;
  sightings.add({kNarrow, {.source = 2, .tag = 1}});
  sightings.add({{.tag = kAnyTag}, {.source = 1, .tag = 1}});
  sightings.on_posted(kRival);
  EXPECT_TRUE(sightings.is_contested(kNarrow));
  EXPECT_FALSE(sightings.find(kNarrow));
  EXPECT_EQ(sightings.find_for_probe(kNarrow).value().envelope.source, 1);
  sightings.on_unposted(kRival);
  EXPECT_EQ(sightings.find(kNarrow).value().envelope.source, 1);
}

// The rules as a plain list, which visits every sighting at every step.
struct ListOfSightings {
  struct Entry : Sighting {
    int rivals = 0;
  };
  auto oldest_for(const Pattern& pattern, bool without_rivals) {
    return std::ranges::find_if(entries, [&](const Entry& each) {
      return each.answers(pattern) && !(without_rivals && each.rivals > 0);
    });
  }
  void count(const Pattern& pattern, int change) {
    for (Entry& each : entries) each.rivals += pattern.fits(each.envelope) ? change : 0;
  }

  std::vector<Entry> entries;
};

TEST(Sightings, AgreeWithAPlainList) {
  std::minstd_rand random(1);
  const auto below = [&](int limit) { return static_cast<int>(random() % limit); };
  Sightings sightings;
  ListOfSightings list;
  std::vector<Pattern> posted;
  for (std::uint32_t id = 1; id < 100'000; ++id) {
    const Envelope envelope{below(3), ContextId(2 * below(2)), below(3)};
    const Pattern wild{kAnySource, envelope.context, below(3) == 0 ? kAnyTag : envelope.tag};
    const auto answers = [&](const Sighting& each) { return each.answers(wild); };
    const auto oldest = list.oldest_for(wild, false);
    const bool is_known = oldest != list.entries.end();
    ASSERT_EQ(sightings.is_contested(wild), is_known && oldest->rivals > 0);
    ASSERT_EQ(sightings.find(wild).value_or(Sighting{}).id,
              is_known && oldest->rivals == 0 ? oldest->id : 0);
    if (const int step = below(8); step < 2) {
      const auto seen = list.oldest_for(wild, true);
      const bool is_seen = seen != list.entries.end();
      ASSERT_EQ(sightings.find_for_probe(wild).value_or(Sighting{}).id, is_seen ? seen->id : 0);
      list.entries.erase(std::remove_if(list.entries.begin(), seen, answers), seen);
      if (is_seen) continue;
      sightings.supersede(wild);
      if (std::ranges::any_of(posted, [&](auto& each) { return each.fits(envelope); })) continue;
      sightings.add({wild, envelope, id});
      list.entries.push_back({{wild, envelope, id}});
    } else if (step == 2) {
      posted.push_back({below(2) == 0 ? kAnySource : envelope.source, wild.context, wild.tag});
      sightings.on_posted(posted.back());
      list.count(posted.back(), 1);
    } else if (step < 5 && !posted.empty()) {
      const auto ended = posted.begin() + below(static_cast<int>(posted.size()));
      sightings.on_unposted(*ended);
      list.count(*ended, -1);
      posted.erase(ended);
    } else if (step == 5 && is_known) {
      const Sighting cancelled = *oldest;
      sightings.forget(cancelled.envelope.source, cancelled.id);
      list.entries.erase(oldest);
    } else {
      sightings.forget(envelope);
      const Pattern same{envelope.source, envelope.context, envelope.tag};
      std::erase_if(list.entries, [&](const Sighting& each) { return same.fits(each.envelope); });
    }
  }
}

// Three senders have a message for each tag, and the pool holds few of them.
TEST(ManyProbes, EachReceiveGetsWhatItsProbeReported) {
  constexpr RankId kRanks = 4;
  constexpr Tag kTags = 5000;
  for (const bool claims : {false, true}) {
    std::vector<std::byte> data(1000);
    std::deque<SendRequest> sends;
    std::deque<Side> sides;
    for (RankId rank = 0; rank < kRanks; ++rank) sides.emplace_back(rank, kRanks, 256 * kKiB);
    Endpoint& collector = sides[0].endpoint;
    const auto await = [&](auto result) {
      for (int tries = 0; !result(); ++tries) {
        SLUICE_CHECK(tries < 1000);
        for (Side& side : sides) {
          side.clock += std::chrono::milliseconds(1);
          side.pass_on([&](RankId other) -> Side& { return sides[other]; });
        }
      }
    };
    for (Tag tag = 0; tag < kTags; ++tag) {
      for (RankId sender = 1; sender < kRanks; ++sender) {
        sends.push_back({.tag = tag, .data = {data.data(), data.size()}});
        sides[sender].endpoint.start(sends.back());
      }
    }
    await([&] { return collector.counters().messages_rejected > 0; });
    collector.on_recovered();

    std::vector<std::optional<Envelope>> probed(kTags);
    for (Tag tag = 0; tag < kTags; ++tag)
      await([&] { return probed[tag] = collector.probe({.tag = tag}, WaitMode::kWait); });
    int others = 0;
    for (Tag tag = 0; tag < kTags; ++tag) {
      ReceiveRequest receive{{.tag = tag}, {data.data(), data.size()}};
      std::optional<ClaimedMessage> claim;
      if (claims) await([&] { return claim = collector.claim({.tag = tag}, WaitMode::kWait); });
      claim ? collector.start(receive, *claim) : collector.start(receive);
      await([&] { return receive.done; });
      others += receive.matched.source != probed[tag].value().source;
    }
    EXPECT_EQ(others, 0) << claims;
  }
}

}  // namespace
}  // namespace sluice::testing
