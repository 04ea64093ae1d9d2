// Each packet that a channel's receiver handles: expected, stale, duplicate and too early. The port
// neither repeats nor reorders, so a packet that no crossing explains must be refused, not applied.
#include "scripted_endpoint.h"

namespace sluice::testing {
namespace {

using enum PacketKind;

class Receiving : public ScriptedEndpoint {
 protected:
  static PacketHeader message(std::uint32_t number, Tag tag, std::uint8_t flags = 0) {
    return {.kind = kMessage,
            .flags = flags,
            .tag = tag,
            .sequence = kFirst + number,
            .id = flags & kRendezvous ? 5u : 0u,
            .amount = kLarge};
  }
  static PacketHeader offer(Tag tag) { return {.kind = kOffer, .tag = tag, .id = 5, .amount = 8}; }

  // The pool then holds message 0, with tag 0, and has no room for a grant.
  void overflow() {
    ASSERT_EQ(feed(message(0, 0)), Kinds{});
    ASSERT_EQ(feed(message(1, 1)), Kinds{kReject});
    endpoint.on_recovered();
    ASSERT_EQ(pump(), Kinds{});
  }
  void overflow_and_grant() {
    overflow();
    ASSERT_TRUE(post(0).done);
    ASSERT_EQ(pump(), Kinds{kGrant});
  }
  ReceiveRequest& overflow_and_query() {
    overflow();
    ReceiveRequest& receive = post(7);
    EXPECT_EQ(pump(), Kinds{kQuery});
    return receive;
  }
};

TEST_F(Receiving, MessageIsAcceptedOnlyAsTheNextOne) {
  const std::array receives{&post(0), &post(0), &post(0)};
  EXPECT_THROW(feed(message(1, 0)), ProtocolViolation);
  feed(message(0, 0));
  EXPECT_THROW(feed(message(0, 0)), ProtocolViolation);
  feed(message(1, 0));
  EXPECT_THROW(feed(message(0, 0)), ProtocolViolation);
  EXPECT_TRUE(receives[0]->done && receives[1]->done && !receives[2]->done);
}

TEST_F(Receiving, MessageBehindARejectedOneIsRejectedThoughItIsWanted) {
  const ReceiveRequest& receive = post(2);
  feed(message(0, 0));
  ASSERT_EQ(feed(message(1, 1)), Kinds{kReject});
  EXPECT_EQ(sent[0].ack, kFirst + 1);
  EXPECT_EQ(feed(message(2, 2)), Kinds{});
  EXPECT_FALSE(receive.done);
  EXPECT_EQ(alerts, 1);
}

TEST_F(Receiving, HeldTimeCountsWhileTheChannelIsStillHeld) {
  overflow();
  clock += std::chrono::nanoseconds(700);
  EXPECT_EQ(endpoint.counters().held_ns, 700U);
}

TEST_F(Receiving, MessageTrimmedNeedlesslyIsResentWithoutARecovery) {
  EXPECT_EQ(feed(message(0, 0, kTrimmed)), (Kinds{kReject, kGrant}));
  EXPECT_EQ(alerts, 0);
}

TEST_F(Receiving, NothingIsGrantedBeforeTheRecoveryHasEnded) {
  feed(message(0, 0));
  feed(message(1, 1));
  post(0);
  EXPECT_EQ(pump(), Kinds{});
  endpoint.on_recovered();
  EXPECT_EQ(pump(), Kinds{kGrant});
}

TEST_F(Receiving, RepliesAreRefusedOnAnOpenChannel) {
  for (const PacketKind kind :
       {kGrantEnd, kBacklogSize, kOffer, kNoMatch, kNewSend, kChunk, kListing, kPreview}) {
    EXPECT_THROW(feed({.kind = kind, .id = 5}), ProtocolViolation);
  }
  EXPECT_THROW(feed(message(0, 0, kGranted)), ProtocolViolation);
}

TEST_F(Receiving, RepliesAreRefusedBeforeTheirRequest) {
  overflow();
  for (const PacketKind kind : {kGrantEnd, kOffer, kNoMatch, kListing, kPreview}) {
    EXPECT_THROW(feed({.kind = kind, .id = 5}), ProtocolViolation);
  }
  EXPECT_THROW(feed(message(1, 1, kGranted)), ProtocolViolation);
}

TEST_F(Receiving, GrantedMessageBeyondItsGrantIsRefused) {
  overflow_and_grant();
  feed(message(1, 1, kGranted));
  EXPECT_THROW(feed(message(2, 1, kGranted)), ProtocolViolation);
  EXPECT_TRUE(post(1).done);
  EXPECT_FALSE(post(1).done);
}

class AdvisedPool : public Receiving {
 protected:
  void start_collective() { endpoint.start(collective_); }
  std::uint64_t advised_messages() {
    return endpoint.counters().pool_wanted_bytes /
           (SlotArena::slots_for(kLarge) * SlotArena::kFootprint);
  }

 private:
  SendRequest collective_{.destination = kPeer, .context = 1};  // odd contexts are collective
};

TEST_F(AdvisedPool, StepsDoNotAddUpWhenTheChannelReopensAfterTheCollective) {
  overflow_and_grant();
  feed(message(1, 1, kGranted));
  ASSERT_TRUE(post(1).done);
  start_collective();
  const auto slots = static_cast<std::uint32_t>(SlotArena::slots_for(kLarge));
  feed({.kind = kGrantEnd, .id = slots, .amount = slots});
  feed(message(2, 2, kGranted));
  feed({.kind = kGrantEnd});
  EXPECT_EQ(advised_messages(), 2U);
}

TEST_F(AdvisedPool, BacklogThatOutlastsACollectiveCountsInFull) {
  overflow_and_grant();
  start_collective();
  feed(message(1, 1, kGranted));
  feed({.kind = kGrantEnd});
  EXPECT_EQ(advised_messages(), 2U);
}

TEST_F(Receiving, GrantEndReopensTheChannelOnce) {
  overflow_and_grant();
  const std::array receives{&post(1), &post(2)};
  feed(message(1, 1, kGranted));
  feed({.kind = kGrantEnd});
  EXPECT_THROW(feed({.kind = kGrantEnd}), ProtocolViolation);
  feed(message(2, 2));
  EXPECT_TRUE(receives[0]->done && receives[1]->done);
}

TEST_F(Receiving, EmptyBacklogGetsAnEmptyGrantUnlessOneCrossedIt) {
  overflow();
  ASSERT_EQ(feed({.kind = kBacklogSize}), Kinds{kGrant});
  EXPECT_EQ(sent[0].amount, 0u);
  EXPECT_EQ(feed({.kind = kBacklogSize}), Kinds{});
}

TEST_F(Receiving, OfferIsTakenOnce) {
  const ReceiveRequest& receive = overflow_and_query();
  ASSERT_EQ(feed(offer(7)), Kinds{kTake});
  EXPECT_EQ(sent[0].id, 5u);
  EXPECT_TRUE(receive.done);
  EXPECT_THROW(feed(offer(7)), ProtocolViolation);
}

TEST_F(Receiving, OfferOfSomethingElseIsRefused) {
  const ReceiveRequest& receive = overflow_and_query();
  EXPECT_THROW(feed(offer(8)), ProtocolViolation);
  EXPECT_FALSE(receive.done);
}

TEST_F(Receiving, OfferThatAGrantOvertookIsIgnored) {
  const ReceiveRequest& receive = overflow_and_query();
  post(0);
  ASSERT_EQ(pump(), Kinds{kGrant});
  EXPECT_EQ(feed(offer(7)), Kinds{});
  EXPECT_FALSE(receive.done);
}

TEST_F(Receiving, OfferForACancelledReceiveWaitsForTheNext) {
  endpoint.cancel(overflow_and_query());
  EXPECT_EQ(feed(offer(7)), Kinds{});
  const ReceiveRequest& next = post(7);
  ASSERT_EQ(pump(), Kinds{kTake});
  EXPECT_TRUE(sent[0].has(kWithData));
  EXPECT_TRUE(next.done);
}

TEST_F(Receiving, EnvelopeForACancelledReceiveWaitsForTheNext) {
  endpoint.cancel(overflow_and_query());
  PacketHeader envelope = offer(7);
  envelope.flags = kRendezvous;
  EXPECT_EQ(feed(envelope), Kinds{});
  post(7);
  EXPECT_EQ(pump(), (Kinds{kTake, kClearToSend}));
}

TEST_F(Receiving, NoMatchStandsUntilThereIsANotice) {
  overflow_and_query();
  EXPECT_EQ(feed({.kind = kNoMatch}), Kinds{});
  EXPECT_THROW(feed({.kind = kNoMatch}), ProtocolViolation);
  post(7);
  EXPECT_EQ(pump(), Kinds{});
  EXPECT_EQ(feed({.kind = kNewSend}), Kinds{kQuery});
  EXPECT_EQ(feed({.kind = kNewSend}), Kinds{});
}

TEST_F(Receiving, ChunkIsAcceptedOnlyAsTheNextOne) {
  const ReceiveRequest& receive = post(0);
  ASSERT_EQ(feed(message(0, 0, kRendezvous)), Kinds{kClearToSend});
  const PacketHeader first{.kind = kChunk, .id = 5};
  const PacketHeader second{.kind = kChunk, .id = 5, .amount = kLarge / 2};
  EXPECT_THROW(feed(second), ProtocolViolation);
  EXPECT_THROW(feed({.kind = kChunk, .id = 4}), ProtocolViolation);
  feed(first);
  EXPECT_THROW(feed(first), ProtocolViolation);
  EXPECT_FALSE(receive.done);
  feed(second);
  EXPECT_TRUE(receive.done);
  EXPECT_THROW(feed(second), ProtocolViolation);
}

TEST_F(Receiving, CancelAckSaysWhetherTheMessageWasStillThere) {
  feed(message(0, 0, kRendezvous));
  for (const std::uint64_t was_in_pool : {1, 0}) {
    ASSERT_EQ(feed({.kind = kCancel, .id = 5}), Kinds{kCancelAck});
    EXPECT_EQ(sent[0].amount, was_in_pool);
  }
  EXPECT_FALSE(endpoint.probe({}));
}

TEST_F(Receiving, CancelOfAnEagerMessageNeedsAllOfItsNumber) {
  constexpr std::uint64_t kSerial = 0xfedcba987654;
  PacketHeader header = message(0, 0);
  header.set_serial(kSerial);
  feed(header);
  EXPECT_EQ(endpoint.probe({}).value().bytes, kLarge);
  const auto cancels = [&](std::uint64_t serial) {
    EXPECT_EQ(feed({.kind = kCancel, .amount = serial}), Kinds{kCancelAck});
    return sent.at(0).amount == 1;
  };
  for (int bit = 0; bit < kAmountBits; ++bit) EXPECT_FALSE(cancels(kSerial ^ 1ull << bit));
  EXPECT_TRUE(cancels(kSerial));
  EXPECT_FALSE(cancels(kSerial));
  EXPECT_FALSE(endpoint.probe({}));
}

TEST_F(Receiving, AckRequestIsAnsweredEachTime) {
  feed(message(0, 0));
  for (int time = 0; time < 2; ++time) {
    ASSERT_EQ(feed({.kind = kAckRequest}), Kinds{kAck});
    EXPECT_EQ(sent[0].ack, kFirst + 1);
  }
}

}  // namespace
}  // namespace sluice::testing
