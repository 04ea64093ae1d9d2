#include <gtest/gtest.h>

#include <deque>

#include "record_stream.h"

namespace sluice::testing {
namespace {

using namespace std::chrono_literals;

// Machine 0 with a link to each of the others. Bytes arrive at once, until it is cut off.
class Star {
 public:
  struct Host : Wire {
    Host(Star& on, NodeId id, std::int32_t nodes)
        : star(on), self(id), links({.self = id, .nodes = nodes}, *this, records, on.now) {}

    ConnectionId dial(NodeId peer) override {
      ++dials;
      const ConnectionId id = star.owners_.size();
      star.owners_.insert(star.owners_.end(), {self, peer});
      star.post(id ^ 1, [=, this](LinkSet& other) { other.on_accepted(id ^ 1, star.now); });
      if (!star.is_cut || star.answers_dials) {
        star.events_.emplace_back(self,
                                  [=, this](LinkSet& own) { own.on_connected(id, star.now); });
      }
      return id;
    }
    std::size_t write(ConnectionId id, std::span<const ConstBytes> pieces) override {
      std::vector<std::byte> bytes;
      for (const ConstBytes piece : pieces) bytes.insert(bytes.end(), piece.begin(), piece.end());
      star.post(id ^ 1, [=, this](LinkSet& other) { other.on_bytes(id ^ 1, bytes, star.now); });
      return bytes.size();
    }
    void send_datagram(NodeId peer, ConstBytes datagram) override {
      ++datagrams;
      if (!star.passes_datagrams) return;
      star.events_.emplace_back(peer, [this, bytes = std::vector(datagram.begin(), datagram.end())](
                                          LinkSet& other) { other.on_datagram(bytes, star.now); });
    }
    void close(ConnectionId) override { ++closes; }
    void fill_random(Bytes out) override { std::ranges::fill(out, std::byte(self)); }
    std::size_t descriptor_limit() const override {
      return star.descriptor_limit.value_or(Wire::descriptor_limit());
    }

    Star& star;
    NodeId self;
    std::size_t dials = 0;
    std::size_t closes = 0;
    std::size_t datagrams = 0;
    RecordStream records;
    LinkSet links;
  };

  explicit Star(std::int32_t links) {
    for (NodeId node = 0; node <= links; ++node) hosts.emplace_back(*this, node, links + 1);
    for (NodeId node = 1; node <= links; ++node) hosts[0].links.open(node, LinkWatch::kAlways);
  }

  void run(Duration length) {
    for (const Time until = now + length; now < until; now += 1ms) {
      for (const auto& [node, event] : std::exchange(events_, {})) {
        event(hosts[node].links);
        hosts[node].links.advance(now);
      }
      hosts[0].links.advance(now);
      if (is_cut) continue;
      for (Host& host : hosts) host.links.advance(now);
    }
  }

  void reset_the_hubs_connections() {
    for (ConnectionId id = 0; id < owners_.size(); ++id) {
      if (owners_[id] == 0) hosts[0].links.on_closed(id, now);
    }
  }

  Time now = Time{} + 1h;
  std::optional<std::size_t> descriptor_limit;
  bool is_cut = false;
  bool passes_datagrams = false;  // even while it is cut off
  bool answers_dials = false;     // then too, though nothing passes on their connections
  std::deque<Host> hosts;

 private:
  void post(ConnectionId to, std::function<void(LinkSet&)> event) {
    if (!is_cut) events_.emplace_back(owners_[to], std::move(event));
  }

  std::vector<NodeId> owners_;  // by connection; the two ends differ in the lowest bit
  std::vector<std::pair<NodeId, std::function<void(LinkSet&)>>> events_;
};

TEST(LinkDialer, APartitionCausesNoStorm) {
  for (const std::size_t links : {1, 4, 64, 999}) {
    SCOPED_TRACE(links);
    Star star(static_cast<std::int32_t>(links));
    Star::Host& hub = star.hosts[0];
    star.run(1s);
    ASSERT_EQ(hub.records.came_up.size(), links);
    star.is_cut = true;
    star.run(600ms);
    hub.dials = hub.closes = hub.datagrams = 0;
    star.run(3s);
    const std::size_t before_trials = hub.dials;
    star.run(7s);
    EXPECT_GE(hub.dials - before_trials, 7 * std::min<std::size_t>(50 * links, 200));
    EXPECT_LE(hub.dials - hub.closes, 6 * links);
    const std::size_t tries = hub.dials + hub.datagrams;
    EXPECT_LE(tries, 10 * (4 * links + 200));
    EXPECT_GE(tries, 10 * std::min<std::size_t>(50 * links, 200));
    EXPECT_TRUE(hub.records.losses.empty());
  }
}

void expect_descriptors_for_calls(bool answers_dials) {
  constexpr std::size_t kLinks = 64;
  Star star(kLinks);
  star.answers_dials = answers_dials;
  Star::Host& hub = star.hosts[0];
  star.run(1s);
  star.descriptor_limit = 4 * kLinks;
  star.is_cut = true;
  for (int tenths = 0; tenths < 95; ++tenths) {
    star.run(100ms);
    ASSERT_LE(hub.dials - hub.closes, 3 * kLinks);
  }
  star.is_cut = false;
  star.run(5s);
  EXPECT_TRUE(hub.records.losses.empty());
}

TEST(LinkDialer, LeavesDescriptorsForCalls) { expect_descriptors_for_calls(false); }

TEST(LinkDialer, LeavesDescriptorsIfOnlyThePeersKernelsAnswer) {
  expect_descriptors_for_calls(true);
}

TEST(LinkDialer, LinksWithoutAConnectionCauseNoStormEither) {
  for (const bool passes_datagrams : {false, true}) {
    for (const std::size_t links : {1, 4, 64, 999}) {
      SCOPED_TRACE(links);
      Star star(static_cast<std::int32_t>(links));
      Star::Host& hub = star.hosts[0];
      star.run(1s);
      star.is_cut = true;
      star.passes_datagrams = passes_datagrams;
      star.reset_the_hubs_connections();
      star.run(600ms);
      hub.dials = hub.datagrams = 0;
      star.run(10s);
      // Each pong may bring one dial forward.
      const std::size_t limit = 10 * (4 * links + 200) + links;
      EXPECT_LE(hub.dials, limit) << passes_datagrams;
      if (passes_datagrams) continue;
      EXPECT_LE(hub.dials + hub.datagrams, limit);
    }
  }
}

}  // namespace
}  // namespace sluice::testing
