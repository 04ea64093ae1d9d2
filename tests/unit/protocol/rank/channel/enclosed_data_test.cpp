#include <gtest/gtest.h>

#include "side.h"

namespace sluice::testing {
namespace {

constexpr std::size_t kMostEnclosed = SlotArena::kSlotBytes - SlotArena::kHeadBytes;

void send_synchronously(std::size_t bytes, std::size_t room, bool is_expected) {
  SCOPED_TRACE(::testing::Message() << bytes << " bytes into " << room);
  Side sender(0);
  Side receiver(1);
  std::vector data(bytes, std::byte{7});
  std::vector<std::byte> got(bytes + 1);
  SendRequest send{.destination = 1, .data = {data.data(), bytes}, .mode = SendMode::kSynchronous};
  ReceiveRequest receive{.pattern = {.source = 0}, .buffer = {got.data(), room}};
  if (is_expected) receiver.endpoint.start(receive);
  sender.endpoint.start(send);
  sender.pass_to(receiver);
  if (!is_expected) {
    receiver.pass_to(sender);
    EXPECT_FALSE(send.done);
    EXPECT_EQ(receiver.endpoint.counters().pool_peak_bytes, SlotArena::kFootprint);
    receiver.endpoint.start(receive);
  }
  receiver.pass_to(sender);
  EXPECT_EQ(send.done, bytes <= kMostEnclosed);
  EXPECT_EQ(receive.done, bytes <= kMostEnclosed);
  sender.pass_to(receiver);
  EXPECT_TRUE(send.done && receive.done);
  EXPECT_EQ(receive.matched.bytes, bytes);
  EXPECT_EQ(std::ranges::count(got, data[0]), std::min(bytes, room));
}

TEST(EnclosedData, ASynchronousSendThatFitsItsEnvelopeTakesOneRoundTripAfterItsMatch) {
  for (const std::size_t bytes : {std::size_t{2}, kMostEnclosed, kMostEnclosed + 1}) {
    for (const std::size_t room : {bytes - 1, bytes, bytes + 1}) {
      for (const bool is_expected : {false, true}) send_synchronously(bytes, room, is_expected);
    }
  }
}

TEST(EnclosedData, AnEnvelopeWithTooMuchOrWithPartOfItsDataIsRefused) {
  for (const std::size_t enclosed : {kMostEnclosed, kMostEnclosed + 1}) {
    Side receiver(1);
    const PacketHeader header{
        .kind = PacketKind::kMessage, .flags = kRendezvous, .id = 1, .amount = kMostEnclosed + 1};
    const std::vector<std::byte> payload(sizeof(std::uint64_t) + enclosed);
    EXPECT_THROW(receiver.endpoint.on_packet(header, payload), ProtocolViolation);
    EXPECT_NO_THROW(Side(1).endpoint.on_packet(header, std::span(payload).first(8)));
  }
}

}  // namespace
}  // namespace sluice::testing
