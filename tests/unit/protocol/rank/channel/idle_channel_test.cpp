// A collector that has heard from thousands of senders keeps little for each.
#include <gtest/gtest.h>
#include <malloc.h>

#include "side.h"

namespace sluice::testing {
namespace {

TEST(IdleChannels, TakeLittleMemoryAndKeepTheirPlaceInTheOrder) {
  constexpr RankId kRanks = 32'768;
  Side collector(0, kRanks);
  const std::size_t before = mallinfo2().uordblks;
  for (std::uint32_t sequence = 0; sequence < 3; ++sequence) {
    for (RankId sender = 1; sender < kRanks; ++sender) {
      ReceiveRequest receive;
      collector.endpoint.start(receive);
      collector.endpoint.on_packet(
          {.kind = PacketKind::kMessage, .source = sender, .sequence = sequence}, {});
      ASSERT_TRUE(receive.done);
    }
  }
  EXPECT_LT(mallinfo2().uordblks, before + 128 * std::size_t{kRanks});
  EXPECT_THROW(collector.endpoint.on_packet({.kind = PacketKind::kMessage, .source = 1}, {}),
               ProtocolViolation);
}

}  // namespace
}  // namespace sluice::testing
