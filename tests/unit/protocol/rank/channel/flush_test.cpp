#include "scripted_endpoint.h"

namespace sluice::testing {
namespace {

using enum PacketKind;
using Flushing = ScriptedEndpoint;

TEST_F(Flushing, AnAnswerCoversItsOwnFlushAndEarlierOnes) {
  EXPECT_THROW(feed({.kind = kFlushAck, .id = 1}), ProtocolViolation);
  const std::uint32_t first = endpoint.flush(kPeer);
  const std::uint32_t second = endpoint.flush(kPeer);
  ASSERT_EQ(pump(), Kinds{kFlush});
  const std::uint32_t asked = sent[0].id;
  const std::uint32_t third = endpoint.flush(kPeer);
  feed({.kind = kFlushAck, .id = asked});
  EXPECT_TRUE(endpoint.is_flushed(kPeer, first) && endpoint.is_flushed(kPeer, second));
  EXPECT_FALSE(endpoint.is_flushed(kPeer, third));
  EXPECT_THROW(feed({.kind = kFlushAck, .id = first}), ProtocolViolation);
}

TEST_F(Flushing, OnlyAChannelThatWasUsedGetsTheLastFlush) {
  post(0);
  endpoint.finalize();
  EXPECT_EQ(pump(), Kinds{});
  EXPECT_TRUE(endpoint.may_end());
  EXPECT_THROW(feed({.kind = kLastFlushAck}), ProtocolViolation);
}

TEST_F(Flushing, ASenderMayEndOnceItsLastFlushIsAnswered) {
  send(0);
  endpoint.finalize();
  EXPECT_EQ(pump(), Kinds{kLastFlush});
  EXPECT_FALSE(endpoint.may_end());
  feed({.kind = kLastFlushAck});
  EXPECT_TRUE(endpoint.may_end());
}

TEST_F(Flushing, TheLastAnswerWaitsForTheProgramAndForMatchedData) {
  feed({.kind = kMessage, .flags = kRendezvous, .sequence = kFirst, .id = 1, .amount = kLarge});
  EXPECT_EQ(feed({.kind = kLastFlush}), Kinds{});
  EXPECT_THROW(feed({.kind = kLastFlush}), ProtocolViolation);
  post(0);
  endpoint.finalize();
  EXPECT_EQ(pump(), Kinds{kClearToSend});
  EXPECT_EQ(feed({.kind = kChunk, .id = 1}), Kinds{});
  EXPECT_EQ(feed({.kind = kChunk, .id = 1, .amount = kLarge / 2}), Kinds{kLastFlushAck});
}

TEST_F(Flushing, TheLastAnswerWaitsForTheSearchThroughABacklog) {
  post(1);
  endpoint.finalize();
  for (const std::uint32_t sequence : {kFirst, kFirst + 1}) {
    feed({.kind = kMessage, .sequence = sequence, .amount = kLarge});
  }
  EXPECT_EQ(feed({.kind = kLastFlush}), Kinds{});
  endpoint.on_recovered();
  ASSERT_EQ(pump(), Kinds{kQuery});
  EXPECT_EQ(feed({.kind = kNoMatch}), Kinds{kLastFlushAck});
}

}  // namespace
}  // namespace sluice::testing
