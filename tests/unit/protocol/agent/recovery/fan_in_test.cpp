#include "protocol/agent/recovery/fan_in.h"

#include <gtest/gtest.h>

#include "../link/fake_network.h"

namespace sluice::testing {
namespace {

using namespace std::chrono_literals;

TEST(FanIn, AReportThatIsTooLongForARecordWaitsUntilItsLinksHaveClosed) {
  constexpr NodeId kMachines = 10'000;
  FakeNetwork network;
  network.open_both(LinkWatch::kAlways);
  const JobSettings job{.shape = {.ranks = kMachines, .nodes = kMachines}};
  const RecoveryLimits limits;
  FanIn fan_in(job, limits, 1, Tree::Which::kFirst, kMachines / 2, network.b->links);
  Evidence own(kMachines);
  own.confirmed.add(1);
  for (NodeId node = 2; node < kMachines; ++node) own.undrained_links.push_back({1, {1, node}});

  fan_in.begin(1, network.now);
  EXPECT_FALSE(fan_in.advance(own, network.now + 1s));
  own.undrained_links.resize(5'000);
  EXPECT_TRUE(fan_in.advance(own, network.now + 2s));
}

}  // namespace
}  // namespace sluice::testing
