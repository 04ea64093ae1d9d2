#include "protocol/rank/channel/receiving/sightings.h"

#include "scripted_endpoint.h"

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
    endpoint.on_packet({.kind = kMessage, .source = 0, .tag = 1, .sequence = kFirst, .ack = kFirst},
                       {});
  }

  std::array<std::byte, kLarge> memory{};
  ReceiveRequest receive{kPattern, {memory.data(), memory.size()}};
};

TEST_F(ProbedInABacklog, TheReceiveGetsItEvenIfItsSenderCancelsThen) {
  endpoint.start(receive);
  another_sender_sends();  // which finds no receive, and no room
  EXPECT_EQ(feed({.kind = kCancel, .id = kId}), (Kinds{kReject, kTake, kClearToSend, kCancelAck}));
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
      {.kind = kMessage, .source = 0, .tag = 1, .sequence = kFirst + 1, .ack = kFirst}, {});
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

}  // namespace
}  // namespace sluice::testing
