// When an early acknowledgement counts, and what it spares a collector with a link to everybody.
#include "../flow/test_cluster.h"
#include "../link/fake_network.h"
#include "protocol/agent/recovery/drain.h"

namespace sluice::testing {
namespace {

TEST(EarlyAcknowledgement, CountsOnlyOnceItsReceiverHasResumedAsOften) {
  FakeNetwork network;
  Drain drain(2, 0, network.a->links);
  drain.on_sent(1);
  drain.on_early_acknowledgement(1, {.epochs_ended = 2, .records = 1});
  for (const std::uint64_t epoch : {1, 2, 3}) {
    drain.begin(epoch);
    EXPECT_EQ(drain.undrained_links().size(), epoch <= 2 ? 1U : 0U) << epoch;
    drain.end();
  }
}

TEST(EarlyAcknowledgement, IsCheckedAsItArrivesAndNotAtTheResume) {
  FakeNetwork network;
  Drain drain(2, 0, network.a->links);
  drain.on_sent(1);
  EXPECT_THROW(drain.on_early_acknowledgement(1, {.epochs_ended = 1, .records = 2}),
               ProtocolViolation);
  drain.on_early_acknowledgement(1, {.epochs_ended = 1, .records = 0});
  drain.on_early_acknowledgement(1, {.epochs_ended = 0, .records = 1});
  EXPECT_NO_THROW(drain.end());
}

TEST(EarlyAcknowledgement, IsNotGivenBetweenAReportAndTheResume) {
  FakeNetwork network;
  network.open_both(LinkWatch::kAlways);
  network.run(100ms);
  int records = 0;
  network.b->records.reader = [&](ConstBytes) { ++records; };
  Drain drain(2, 0, network.a->links);
  drain.begin(1);
  drain.commit_to_report();
  drain.on_received(1);
  for (const int expected : {0, 1}) {
    drain.acknowledge_early(1);
    network.run(10ms);
    EXPECT_EQ(records, expected);
    drain.end();
  }
}

class CollectorsStop : public ::testing::Test {
 protected:
  static constexpr int kMachines = 100;
  static constexpr NodeId kCollector = kMachines - 1;  // a leaf of both trees

  // Until the links are up, flows take relays.
  CollectorsStop() {
    for (int round = 0; round < 2; ++round) {
      send_from_all();
      answer_all();
      cluster.run(1s);
    }
  }

  void send_from_all() {
    for (RankId rank = 0; rank < kCollector; ++rank) cluster.send(rank, kCollector, 1, 100);
    cluster.run(2ms);
  }
  void answer_all() {
    for (RankId rank = 0; rank < kCollector; ++rank) cluster.send(kCollector, rank, 1, 100);
    cluster.run(2ms);
  }

  // The machines to which the collector writes between its overflow and its resume, in order.
  std::vector<NodeId> recover() {
    std::vector<NodeId> peers;
    bool has_resumed = false;
    TestCluster::Host& collector = cluster[kCollector];
    collector.on_stop_or_resume = [&](bool is_stopped) { has_resumed |= !is_stopped; };
    collector.on_write = [&](NodeId peer) {
      if (!has_resumed) peers.push_back(peer);
    };
    collector.machine.on_overflow(kCollector, cluster.now);
    collector.machine.advance(cluster.now);
    cluster.run(20ms);
    EXPECT_TRUE(has_resumed);
    EXPECT_EQ(collector.machine.last_fence().size(), 0U);
    return peers;
  }

  const JobSettings job{.shape = {.ranks = kMachines, .nodes = kMachines},
                        .routing = Routing::kDirect};
  TestCluster cluster{job};
};

TEST_F(CollectorsStop, NeedsAWriteForEachLinkThatHasJustBroughtData) {
  send_from_all();
  EXPECT_GE(recover().size(), kMachines - 1U);
}

TEST_F(CollectorsStop, NeedsNoneForLinksOnWhichItHasAnswered) {
  send_from_all();
  answer_all();
  EXPECT_LE(recover().size(), 6U);
}

TEST_F(CollectorsStop, NeedsNoneForLinksThatHaveBeenQuietSince) {
  send_from_all();
  cluster.run(300ms);
  EXPECT_LE(recover().size(), 6U);
}

TEST_F(CollectorsStop, BeginsWithTheAlertThoughOtherLinksHaveWaitedLonger) {
  for (RankId rank = 40; rank < 45; ++rank) {
    cluster[kCollector].machine.submit(
        {.source = kCollector, .destination = rank, .tag = cluster.delivered(kCollector, rank)},
        {});
  }
  const std::vector<NodeId> peers = recover();
  ASSERT_GE(peers.size(), 7U);
  EXPECT_EQ(peers[0], Tree::parent_of(job, kCollector, Tree::Which::kFirst));
  EXPECT_EQ(peers[1], Tree::parent_of(job, kCollector, Tree::Which::kSecond));
}

}  // namespace
}  // namespace sluice::testing
