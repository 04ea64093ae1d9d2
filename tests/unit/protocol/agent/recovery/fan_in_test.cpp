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

TEST(FanIn, UpdatesDoNotQueueUpBehindASlowLink) {
  constexpr NodeId kMachines = 200;
  FakeNetwork network;
  network.open_both(LinkWatch::kAlways);
  network.run(1s);
  network.window = 10;
  const JobSettings job{.shape = {.ranks = kMachines, .nodes = kMachines}};
  const RecoveryLimits limits;
  FanIn fan_in(job, limits, 1, Tree::Which::kFirst, kMachines / 2, network.b->links);
  Evidence own(kMachines);
  network.a->is_paused = true;

  fan_in.begin(1, network.now);
  int reports = 0;
  for (NodeId node = 2; node < 102; ++node) {
    own.undrained_links = {{1, {1, node}}};
    reports += fan_in.advance(own, network.now);
    network.run(limits.update_interval);
  }
  EXPECT_LE(reports, 1);
  EXPECT_EQ(fan_in.deadline(), kNever);

  network.a->records.reader = [](ConstBytes) {};
  network.a->is_paused = false;
  network.run(1s);
  EXPECT_TRUE(fan_in.advance(own, network.now));
}

}  // namespace
}  // namespace sluice::testing
