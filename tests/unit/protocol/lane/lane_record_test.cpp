#include "protocol/lane/lane_record.h"

#include <gtest/gtest.h>

namespace sluice {
namespace {

constexpr std::size_t kPayloadBytes = 100;
constexpr std::uint64_t kPosition = 640;

class LaneTags : public testing::Test {
 protected:
  LaneTags() { mac.sign(records[0], kPayloadBytes, kPosition); }

  const LaneMac mac{link::Key{std::byte{1}}};
  const LaneMac other_lanes_mac{link::Key{std::byte{2}}};
  std::array<LaneRecord, 3> records{};  // the first, and its payload
};

TEST_F(LaneTags, ARecordIsValidOnlyAtItsPositionInItsLane) {
  EXPECT_TRUE(mac.verify(records[0], kPayloadBytes, kPosition));
  EXPECT_FALSE(mac.verify(records[0], kPayloadBytes, kPosition + 64));
  EXPECT_FALSE(mac.verify(records[0], kPayloadBytes, kPosition + (std::uint64_t{1} << 32)));
  EXPECT_FALSE(other_lanes_mac.verify(records[0], kPayloadBytes, kPosition));
}

TEST_F(LaneTags, TheLengthAndEveryByteOfARecordAreCovered) {
  EXPECT_FALSE(mac.verify(records[0], kPayloadBytes - 1, kPosition));
  EXPECT_FALSE(mac.verify(records[0], kPayloadBytes + 1, kPosition));
  const Bytes whole = std::as_writable_bytes(std::span(records));
  for (std::byte& byte : whole.first(sizeof(LaneRecord) + kPayloadBytes).subspan(8)) {
    byte ^= std::byte{4};
    EXPECT_FALSE(mac.verify(records[0], kPayloadBytes, kPosition));
    byte ^= std::byte{4};
  }
}

TEST_F(LaneTags, ACreditCannotBeRaisedOrMovedToAnotherLane) {
  LaneRecord& credit = records[2];
  mac.write_credit(credit, {std::uint64_t{5} << 32, PoolPressure::kHigh});
  EXPECT_EQ(mac.read_credit(credit).value().delivered, std::uint64_t{5} << 32);
  EXPECT_FALSE(other_lanes_mac.read_credit(credit));
  credit.header.sequence += 64;
  EXPECT_FALSE(mac.read_credit(credit));
  credit.header.sequence -= 64;
  credit.header.flags = 0;
  EXPECT_FALSE(mac.read_credit(credit));
}

}  // namespace
}  // namespace sluice
