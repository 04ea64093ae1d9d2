// Each packet that a channel's sender handles: expected, stale, duplicate and too early.
#include <pthread.h>

#include "protocol/rank/channel/listing.h"
#include "scripted_endpoint.h"
#include "side.h"

namespace sluice::testing {
namespace {

using enum PacketKind;

class Sending : public ScriptedEndpoint {
 protected:
  static constexpr PacketHeader kGrantForOne{.kind = kGrant, .amount = 40};

  // Both messages, with tags 0 and 1, are then in the backlog.
  std::array<SendRequest*, 2> send_two_in_vain() {
    const std::array sends{&send(0), &send(1)};
    pump();
    EXPECT_EQ(feed({.kind = kReject}), Kinds{});
    return sends;
  }
};

TEST(LongEagerMessage, IsCopiedInTheWayThatThePortChooses) {
  Side sender(0), receiver(1);
  std::vector<std::byte> sent(48 * kKiB, std::byte{7}), received(sent.size());
  ReceiveRequest receive{.pattern = {.source = 0}, .buffer = {received.data(), received.size()}};
  SendRequest send{.destination = 1, .data = {sent.data(), sent.size()}};
  receiver.endpoint.start(receive);
  sender.endpoint.start(send);
  while (sender.pass_to(receiver) || receiver.pass_to(sender)) {
  }
  EXPECT_EQ(received, sent);
  EXPECT_EQ(sender.bytes_filled_by_port, sent.size());
}

TEST_F(Sending, AckLetsGoOfExactlyWhatItCovers) {
  const std::array sends{&send(0), &send(0), &send(0)};
  EXPECT_THROW(feed({.kind = kAck}, kFirst + 4), ProtocolViolation);
  EXPECT_FALSE(sends[0]->done);
  for (const std::uint32_t ack : {kFirst + 2, kFirst + 2, kFirst + 1}) {
    feed({.kind = kAck}, ack);
    EXPECT_TRUE(sends[0]->done && sends[1]->done && !sends[2]->done);
  }
}

TEST_F(Sending, OnlyTheLastOfTheQueuedMessagesAsksForAnAck) {
  room_for_packets = 0;
  for (const Tag tag : {0, 1, 2}) send(tag);
  for (const bool is_last : {false, false, true}) {
    room_for_packets = 1;
    ASSERT_EQ(pump(), Kinds{kMessage});
    EXPECT_EQ(sent[0].has(kWantsAck), is_last);
  }
  room_for_packets = 1;
  EXPECT_EQ(pump(), Kinds{});
}

TEST_F(Sending, AnAckIsStillAskedForIfTheLastQueuedMessageIsCancelled) {
  room_for_packets = 0;
  send(0);
  SendRequest& last = send(1);
  room_for_packets = 1;
  EXPECT_EQ(pump(), Kinds{kMessage});
  endpoint.cancel(last);
  EXPECT_EQ(pump(), Kinds{});
  room_for_packets = 2;
  EXPECT_EQ(pump(), Kinds{kAckRequest});
}

TEST_F(Sending, RepliesAreRefusedBeforeAnythingWasSent) {
  for (const PacketKind kind : {kReject, kGrant, kQuery, kTake, kClearToSend, kCancelAck}) {
    EXPECT_THROW(feed({.kind = kind, .id = 1}), ProtocolViolation);
  }
}

TEST_F(Sending, RejectHoldsTheChannelOnce) {
  send_two_in_vain();
  EXPECT_THROW(feed({.kind = kReject}), ProtocolViolation);
  send(2);
  EXPECT_TRUE(sent.empty());
  EXPECT_EQ(pump(), Kinds{});
}

TEST_F(Sending, AListingNamesTheUnusedTagsAround) {
  send_two_in_vain();
  const auto range_around = [&](ContextId context, Tag tag, std::uint32_t tags) {
    const Kinds kinds = feed({.kind = kQuery, .context = context, .tag = tag, .id = tags});
    EXPECT_EQ(kinds.back(), kNoMatch);
    return listing_in(sent.at(kinds.size() - 2), {}).range;
  };
  for (const int more : {2, 300}) {
    for (int i = 0; i < more; ++i) send(100 + i);
    EXPECT_EQ(range_around(0, 10, 2), (KeyRange{{0, 1}, {0, 100}}));
    EXPECT_EQ(range_around(2, 10, 1), (KeyRange{.least = {0, 100 + more - 1}}));
    EXPECT_EQ(range_around(0, 10, 1000), KeyRange{});
  }
}

// The receiver may have completed its receive from the first offer, and said so to the program.
TEST_F(Sending, ABufferIsNotReadForAPreviewThatMayOverlapAnOffer) {
  send_two_in_vain();
  const auto wish_for_any_tag = [&](std::uint8_t flags) {
    const TagCount wish{.tag = kAnyTag, .count = 2};
    endpoint.on_packet(
        {.kind = kQuery, .flags = flags, .source = kPeer, .tag = 7, .ack = kFirst, .amount = kMiB},
        std::as_bytes(std::span(&wish, 1)));
    return pump();
  };
  ASSERT_EQ(feed({.kind = kQuery, .flags = kWithData, .tag = 1}), Kinds{kOffer});
  EXPECT_EQ(wish_for_any_tag(kMayOverlap), (Kinds{kPreview, kNoMatch}));
  EXPECT_EQ(wish_for_any_tag(0), (Kinds{kPreview, kPreview, kNoMatch}));
}

TEST_F(Sending, RejectOfAnAcknowledgedMessageIsRefused) {
  send(0);
  feed({.kind = kAck}, kFirst + 1);
  EXPECT_THROW(feed({.kind = kReject}), ProtocolViolation);
}

TEST_F(Sending, GrantsResendInOrderUnderTheOldNumbersUntilTheChannelReopens) {
  const auto sends = send_two_in_vain();
  for (const Tag tag : {0, 1}) {
    EXPECT_FALSE(sends[tag]->done);
    ASSERT_EQ(feed(kGrantForOne, kFirst + tag), (Kinds{kMessage, kGrantEnd}));
    EXPECT_EQ(sent[0].tag, tag);
    EXPECT_EQ(sent[0].sequence, kFirst + tag);
    EXPECT_TRUE(sends[tag]->done);
  }
  EXPECT_THROW(feed(kGrantForOne, kFirst + 2), ProtocolViolation);
}

TEST_F(Sending, GrantTooSmallForTheOldestSendsNothing) {
  send_two_in_vain();
  ASSERT_EQ(feed({.kind = kGrant, .amount = kGrantForOne.amount - 1}), Kinds{kGrantEnd});
  EXPECT_EQ(sent[0].id, kGrantForOne.amount);
}

TEST_F(Sending, GrantOverridesAQueryAndNothingOverridesAGrant) {
  send_two_in_vain();
  const PacketHeader query{.kind = kQuery, .source = kPeer, .tag = 1, .ack = kFirst};
  const PacketHeader grant{.kind = kGrant, .source = kPeer, .ack = kFirst};
  endpoint.on_packet(query, {});
  EXPECT_THROW(endpoint.on_packet(query, {}), ProtocolViolation);
  endpoint.on_packet(grant, {});
  EXPECT_THROW(endpoint.on_packet(grant, {}), ProtocolViolation);
  EXPECT_THROW(endpoint.on_packet(query, {}), ProtocolViolation);
  EXPECT_EQ(pump(), Kinds{kGrantEnd});
}

TEST_F(Sending, QueryThatFindsNothingIsFollowedByOneNotice) {
  send_two_in_vain();
  EXPECT_EQ(feed({.kind = kQuery, .tag = 7}), Kinds{kNoMatch});
  sent.clear();
  send(7);
  send(7);
  ASSERT_EQ(sent.size(), 1u);
  EXPECT_EQ(sent[0].kind, kNewSend);
}

TEST_F(Sending, EachNoMatchAllowsOneNoticeAndAllButTheLastNameTheTag) {
  send_two_in_vain();
  for (const Tag tag : {7, 8, 9}) ASSERT_EQ(feed({.kind = kQuery, .tag = tag}), Kinds{kNoMatch});
  sent.clear();
  for (const Tag tag : {9, 20, 21, 22}) send(tag);
  ASSERT_EQ(sent.size(), 3u);
  EXPECT_TRUE(sent[0].has(kOneSend) && sent[0].tag == 9);
  EXPECT_TRUE(sent[1].has(kOneSend) && sent[1].tag == 20);
  EXPECT_TRUE(sent[2].kind == kNewSend && !sent[2].has(kOneSend));
}

TEST_F(Sending, TakeRemovesTheOfferedMessageOnce) {
  const auto sends = send_two_in_vain();
  ASSERT_EQ(feed({.kind = kQuery, .flags = kWithData, .tag = 1}), Kinds{kOffer});
  const PacketHeader take{.kind = kTake, .flags = kWithData, .id = sent[0].id};
  EXPECT_FALSE(sends[1]->done);
  feed(take);
  EXPECT_TRUE(sends[1]->done && !sends[0]->done);
  EXPECT_THROW(feed(take), ProtocolViolation);
  EXPECT_EQ(feed({.kind = kQuery, .tag = 1}), Kinds{kNoMatch});
}

TEST_F(Sending, TakeOfAMessageThatAGrantHasSentIsRefused) {
  send_two_in_vain();
  ASSERT_EQ(feed({.kind = kQuery, .tag = 0}), Kinds{kOffer});
  const PacketHeader take{.kind = kTake, .id = sent[0].id};
  feed(kGrantForOne);
  EXPECT_THROW(feed(take, kFirst + 1), ProtocolViolation);
}

TEST_F(Sending, ClearToSendIsServedOnceAndOnlyAfterTheEnvelopeWasAccepted) {
  const SendRequest& request = send(0, SendMode::kSynchronous);
  const PacketHeader pull{.kind = kClearToSend, .id = sent.at(0).id, .amount = kLarge};
  EXPECT_THROW(feed(pull), ProtocolViolation);
  EXPECT_THROW(feed({.kind = kClearToSend, .id = pull.id, .amount = kLarge + 1}, kFirst + 1),
               ProtocolViolation);
  EXPECT_EQ(feed(pull, kFirst + 1), Kinds{kChunk});
  EXPECT_TRUE(request.done);
  EXPECT_THROW(feed(pull, kFirst + 1), ProtocolViolation);
}

TEST_F(Sending, CancelAckCancelsOnce) {
  SendRequest& request = send(0, SendMode::kSynchronous);
  const PacketHeader cancel_ack{.kind = kCancelAck, .id = sent.at(0).id, .amount = 1};
  EXPECT_THROW(feed(cancel_ack, kFirst + 1), ProtocolViolation);
  endpoint.cancel(request);
  ASSERT_EQ(pump(), Kinds{kCancel});
  feed(cancel_ack, kFirst + 1);
  EXPECT_TRUE(request.done && request.cancelled);
  EXPECT_THROW(feed(cancel_ack, kFirst + 1), ProtocolViolation);
}

// The receiver may still take an offered message, until it has read the cancel request.
TEST_F(Sending, NothingPassesAnOfferedMessageBeforeItsCancelRequest) {
  SendRequest& request = *send_two_in_vain()[0];
  ASSERT_EQ(feed({.kind = kQuery, .tag = 0}), Kinds{kOffer});
  endpoint.cancel(request);
  EXPECT_EQ(feed(kGrantForOne), (Kinds{kBacklogSize, kCancel, kMessage, kGrantEnd}));
}

TEST_F(Sending, NorBeforeACancelRequestThatAwaitsItsTurn) {
  const auto sends = send_two_in_vain();
  send(1);
  std::array<std::uint32_t, 2> ids{};
  for (const Tag tag : {0, 1}) {
    ASSERT_EQ(feed({.kind = kQuery, .tag = tag}), Kinds{kOffer});
    ids.at(tag) = sent[0].id;
  }
  for (SendRequest* request : sends) endpoint.cancel(*request);
  ASSERT_EQ(pump(), (Kinds{kBacklogSize, kCancel}));
  EXPECT_EQ(feed({.kind = kQuery, .tag = 1}), Kinds{});
  EXPECT_EQ(feed(kGrantForOne), Kinds{});
  EXPECT_EQ(feed({.kind = kCancelAck, .id = ids[0]}), (Kinds{kCancel, kMessage, kGrantEnd}));
}

TEST_F(Sending, EagerMessageIsCancelledByItsFullNumber) {
  room_for_packets = 0;
  const std::array sends{&send(0), &send(0)};
  // As after four billion sends: the second serial needs more than 32 bits.
  for (const std::uint64_t which : {0, 1}) sends.at(which)->message.serial = kFirst + which;
  room_for_packets = SIZE_MAX;
  pump();
  for (const std::uint64_t which : {0, 1}) EXPECT_EQ(sent.at(which).serial(), kFirst + which);
  feed({.kind = kAck}, kFirst + 2);
  EXPECT_THROW(feed({.kind = kCancelAck}, kFirst + 2), ProtocolViolation);
  for (const std::uint64_t which : {1, 0}) {
    SendRequest& request = *sends.at(which);
    endpoint.cancel(request);
    ASSERT_EQ(pump(), Kinds{kCancel});
    EXPECT_EQ(sent[0].amount, kFirst + which);
    EXPECT_FALSE(request.done);
    feed({.kind = kCancelAck, .amount = which}, kFirst + 2);
    endpoint.cancel(request);
    EXPECT_EQ(pump(), Kinds{});
    EXPECT_TRUE(request.done && request.cancelled == (which == 1));
  }
}

TEST_F(Sending, EagerMessageInFlightIsCancelledOnceAccepted) {
  SendRequest& request = send(0);
  endpoint.cancel(request);
  ASSERT_EQ(pump(), Kinds{kAckRequest});
  ASSERT_EQ(feed({.kind = kAck}, kFirst + 1), Kinds{kCancel});
  EXPECT_FALSE(request.done);
}

TEST_F(Sending, NumberFromBeforeARejectionIsNotUsed) {
  SendRequest& request = *send_two_in_vain()[0];
  feed({.kind = kQuery, .flags = kWithData});
  feed({.kind = kTake, .flags = kWithData, .id = sent.at(0).id});
  feed(kGrantForOne);
  ASSERT_EQ(sent.at(0).sequence, kFirst);  // the other message now has the taken one's number
  const std::uint64_t others_serial = sent[0].serial();
  endpoint.cancel(request);
  ASSERT_EQ(pump(), Kinds{kCancel});
  EXPECT_EQ(sent[0].amount, others_serial - 1);
  feed({.kind = kCancelAck}, kFirst + 1);
  EXPECT_TRUE(request.done && !request.cancelled);
}

// Nothing else keeps a short buffered send alive once it seems done, or too late to cancel.
TEST_F(Sending, ALateCancelLeavesAnEagerSendPendingOnlyForItsChunk) {
  SendRequest& request = *send_two_in_vain()[0];
  ASSERT_EQ(feed({.kind = kQuery, .tag = 0}), Kinds{kOffer});
  const std::uint32_t id = sent.at(0).id;
  endpoint.cancel(request);
  pump();
  for (const PacketKind kind : {kTake, kClearToSend, kCancelAck}) {
    const std::uint64_t amount = kind == kClearToSend ? kLarge : 0;
    endpoint.on_packet({.kind = kind, .source = kPeer, .ack = kFirst, .id = id, .amount = amount},
                       {});
  }
  EXPECT_FALSE(request.done || request.cancel_came_too_late);
  EXPECT_EQ(pump(), Kinds{kChunk});
  EXPECT_TRUE(request.done && !request.cancelled);
}

// Any thread of the program may be the one that makes the status. A wide guard keeps a large frame
// from reaching past it.
TEST_F(Sending, TheStatusFitsOnTheSmallestStack) {
  send(0, SendMode::kSynchronous);
  send(1, SendMode::kSynchronous);
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setguardsize(&attributes, kMiB);
  ASSERT_EQ(pthread_attr_setstacksize(&attributes, PTHREAD_STACK_MIN), 0);
  const auto describe = [](void* described) -> void* {
    return static_cast<Endpoint*>(described)->status(true).sends.count == 1 ? described : nullptr;
  };
  for (int look = 0; look < 2; ++look) {
    pthread_t thread{};
    void* counted_one_peer = nullptr;
    ASSERT_EQ(pthread_create(&thread, &attributes, describe, &endpoint), 0);
    pthread_join(thread, &counted_one_peer);
    EXPECT_TRUE(counted_one_peer);
  }
  pthread_attr_destroy(&attributes);
}

TEST_F(Sending, CancelAckWithAnUnknownOutcomeIsRefused) {
  endpoint.cancel(send(0, SendMode::kSynchronous));
  const std::uint32_t id = sent.at(0).id;
  feed({.kind = kAck}, kFirst + 1);
  EXPECT_THROW(feed({.kind = kCancelAck, .id = id, .amount = 3}, kFirst + 1), ProtocolViolation);
}

TEST_F(Sending, CancelAckAfterAClearToSendCancelsNothing) {
  SendRequest& request = send(0, SendMode::kSynchronous);
  const std::uint32_t id = sent.at(0).id;
  feed({.kind = kAck}, kFirst + 1);
  endpoint.cancel(request);
  ASSERT_EQ(pump(), Kinds{kCancel});
  feed({.kind = kClearToSend, .id = id, .amount = kLarge}, kFirst + 1);
  feed({.kind = kCancelAck, .id = id}, kFirst + 1);
  EXPECT_TRUE(request.done && !request.cancelled);
}

}  // namespace
}  // namespace sluice::testing
