#include "protocol/agent/link/connecting/dialer.h"

#include <gtest/gtest.h>

#include <deque>

namespace sluice::link {
namespace {

using namespace std::chrono_literals;

struct DeadWire : Wire {
  ConnectionId dial(NodeId) override { return ++dials; }
  std::size_t write(ConnectionId, std::span<const ConstBytes>) override { return 0; }
  void close(ConnectionId) override { ++closes; }
  SendProgress send_progress(ConnectionId) override { return {}; }
  void fill_random(Bytes) override {}
  std::size_t dials = 0;
  std::size_t closes = 0;
};

TEST(LinkDialer, APartitionCausesNoStorm) {
  for (const std::size_t links : {1, 4, 64, 999}) {
    DeadWire wire;
    ConnectionTable connections(wire);
    TrialDialBudget budget;
    std::deque<Dialer> dialers;
    for (std::size_t i = 0; i < links; ++i) dialers.emplace_back(connections, budget, 0, i + 1);
    for (Dialer& dialer : dialers) dialer.on_handshake(1ms);
    for (Time now{}; now < Time{} + 10s; now += 1ms) {
      for (Dialer& dialer : dialers) {
        if (now >= dialer.next_dial(kNever)) dialer.dial(now);
      }
    }
    EXPECT_LE(wire.dials, 10 * (4 * links + 200));
    EXPECT_GE(wire.dials, 10 * std::min<std::size_t>(50 * links, 200));
    EXPECT_LE(wire.dials - wire.closes, 6 * links);
  }
}

}  // namespace
}  // namespace sluice::link
