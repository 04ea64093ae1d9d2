// A recovery's reported time, held against the true one, when one step of it stalls.
#include "protocol/agent/recovery/recovery.h"

#include <gtest/gtest.h>

#include "../link/fake_network.h"

namespace sluice::testing {
namespace {

using namespace std::chrono_literals;

struct Member final : Recovery::Traffic {
  Member(FakeNetwork::Host& on, RecoveryScope scope, NodeId nodes = 2)
      : host(on),
        job{.shape = {.ranks = nodes, .nodes = nodes}, .recovery = scope},
        recovery(job, limits, on.self, on.links, *this, on.network.now) {
    host.records.reader = [this](ConstBytes records) {
      while (!records.empty()) {
        const auto header = take_value<RecordHeader>(records);
        recovery.on_record(header.origin, header.kind, records.first(header.body_bytes), clock());
        records = records.subspan(header.body_bytes);
      }
    };
  }

  Time clock() const { return host.network.now - suspended_for; }

  void on_stop() override { stopped_at = host.network.now; }
  void on_resume() override { resumed_at = host.network.now; }
  Time read_clock() const override { return clock(); }
  void on_recovered(RankId) override {}

  FakeNetwork::Host& host;
  JobSettings job;
  RecoveryLimits limits;
  Recovery recovery;
  Duration suspended_for{};
  std::optional<Time> stopped_at;
  std::optional<Time> resumed_at;
};

class RecoveryTime : public ::testing::TestWithParam<RecoveryScope> {
 protected:
  RecoveryTime() {
    network.open_both(LinkWatch::kAlways);
    network.run(100ms);
    rejected_at = network.now;
    child.recovery.on_overflow(1, rejected_at);
  }

  void run_until(const std::function<bool()>& done) {
    for (const Time limit = network.now + 30s; !done(); network.run(1ms)) {
      ASSERT_LT(network.now, limit);
      root.recovery.advance(network.now);
      child.recovery.advance(child.clock());
    }
  }

  // Loses all that the machine sends, from the next thing on.
  void cut_for_9_s(Member& sender) {
    sender.host.is_cut = true;
    const Time healed = network.now + 9s;
    run_until([&] { return network.now >= healed; });
    sender.host.is_cut = false;
  }

  // Either machine may be the last to resume.
  Duration true_time() const {
    return std::max(root.resumed_at.value(), child.resumed_at.value()) - rejected_at;
  }

  void expect_reported_closely() {
    run_until([&] { return root.recovery.log().count() == 1; });
    const RecoveryRecord& record = root.recovery.log().latest().at(0);
    const Duration truth = true_time();
    EXPECT_GE(record.total(), truth);
    EXPECT_LE(record.total(), truth + 10ms);
    EXPECT_EQ(record.first_rank, 1);
  }

  FakeNetwork network;
  Member root{*network.a, GetParam()};
  Member child{*network.b, GetParam()};
  Time rejected_at;
};

INSTANTIATE_TEST_SUITE_P(, RecoveryTime,
                         ::testing::Values(RecoveryScope::kGlobal, RecoveryScope::kStrict),
                         [](const auto& test) {
                           return test.param == RecoveryScope::kGlobal ? "Global" : "Strict";
                         });

// Only the second root would notice if its resume were stuck on their link.
TEST_P(RecoveryTime, TheFirstRootMayAwaitTheSecondEvenWhenThatIsIdle) {
  EXPECT_FALSE(child.recovery.may_be_awaited_by(0));
  run_until([&] { return child.resumed_at && child.recovery.is_idle(); });
  EXPECT_TRUE(child.recovery.may_be_awaited_by(0));
  EXPECT_FALSE(root.recovery.may_be_awaited_by(1));
}

TEST_P(RecoveryTime, NoStall) { expect_reported_closely(); }

TEST_P(RecoveryTime, ALostPacketDoesNotWaitForTcpsTimeout) {
  child.host.loses_next_write = true;
  expect_reported_closely();
  EXPECT_LT(true_time(), kRecoveryBudget);
}

TEST_P(RecoveryTime, StalledAlertCountsOnce) {
  cut_for_9_s(child);
  expect_reported_closely();
}

TEST_P(RecoveryTime, StalledStopCountsOnce) {
  cut_for_9_s(root);
  expect_reported_closely();
}

TEST_P(RecoveryTime, StalledDrainReportCountsOnce) {
  run_until([&] { return child.stopped_at.has_value(); });
  cut_for_9_s(child);
  expect_reported_closely();
}

TEST_P(RecoveryTime, StalledResumeCountsOnce) {
  run_until([&] { return child.stopped_at.has_value(); });
  cut_for_9_s(root);
  expect_reported_closely();
}

TEST_P(RecoveryTime, SlowConfirmationDoesNotCount) {
  run_until([&] { return child.resumed_at.has_value(); });
  network.delay = 900ms;
  expect_reported_closely();
}

// The root cannot tell this from a suspension.
TEST_P(RecoveryTime, StalledConfirmationCountsAtMostOnce) {
  run_until([&] { return root.resumed_at.has_value(); });
  cut_for_9_s(child);
  run_until([&] { return root.recovery.log().count() == 1; });
  const Duration reported = root.recovery.log().latest().at(0).total();
  EXPECT_GE(reported, true_time());
  EXPECT_LE(reported, network.now - rejected_at + 10ms);
}

TEST_P(RecoveryTime, SuspensionBeforeTheResumeCounts) {
  if (GetParam() != RecoveryScope::kStrict) GTEST_SKIP() << "the child would resume by itself";
  run_until([&] { return child.stopped_at.has_value(); });
  cut_for_9_s(root);
  child.suspended_for = 9s;
  expect_reported_closely();
}

// The root overflows, and goes on without the child.
class LateResume : public ::testing::Test {
 protected:
  LateResume() {
    network.open_both(LinkWatch::kAlways);
    run(1s);
  }

  void run(Duration length) {
    for (const Time end = network.now + length; network.now < end; network.run(1ms)) {
      root.recovery.advance(network.now);
      if (!child.host.is_paused) child.recovery.advance(network.now);
    }
  }

  void freeze_child_for(Duration length) {
    child.host.is_paused = true;
    run(length);
    child.host.is_paused = false;
  }

  RecoveryRecord record() {
    run(1s);
    return root.recovery.log().latest().at(0);
  }

  FakeNetwork network;
  Member root{*network.a, RecoveryScope::kGlobal};
  Member child{*network.b, RecoveryScope::kGlobal};
};

TEST_F(LateResume, AFreezeIsExcused) {
  root.recovery.on_overflow(0, network.now);
  freeze_child_for(5s);
  EXPECT_EQ(record().machines_excused, 1);
  EXPECT_LT(record().total(), 100ms);
}

TEST_F(LateResume, AFreezeLongAfterACutIsExcused) {
  root.host.is_cut = true;
  run(1s);
  root.host.is_cut = false;
  run(3s);
  root.recovery.on_overflow(0, network.now);
  freeze_child_for(200ms);
  EXPECT_EQ(record().machines_excused, 1);
}

TEST_F(LateResume, AFreezeDoesNotExcuseAShortCutBeforeIt) {
  run(200ms);
  root.host.is_cut = true;
  root.recovery.on_overflow(0, network.now);
  run(200ms);
  root.host.is_cut = false;
  freeze_child_for(1500ms);
  EXPECT_GE(record().total(), 200ms);
}

TEST_F(LateResume, AFreezeAtTheEndOfACutDoesNotExcuseTheCut) {
  root.host.is_cut = true;
  root.recovery.on_overflow(0, network.now);
  run(5s);
  root.host.is_cut = false;
  for (int turn = 0; turn < 5'000 && !child.stopped_at; ++turn) run(1ms);
  ASSERT_TRUE(child.stopped_at && !child.resumed_at);
  freeze_child_for(100ms);
  const RecoveryRecord late = record();
  EXPECT_EQ(late.machines_excused, 0);
  EXPECT_GE(late.total(), 5s);
  EXPECT_EQ(late.stall.node, 1);
  EXPECT_EQ(late.last_machine, 1);
  EXPECT_GE(late.last_machine_silence, 5s);
}

// Machine 0 of eight hears of the overflow of machine 7 two seconds late, from the other root.
class LateAlert : public ::testing::Test {
 protected:
  LateAlert() {
    for (const NodeId child : tree.children()) host.links.open(child, LinkWatch::kAlways);
  }

  static LinkConfig config() {
    LinkConfig config = FakeNetwork::config_of(0);
    config.nodes = 8;
    return config;
  }

  void resume() {
    timing.add({.began = start,
                .root_stopped = resumed,
                .decided = resumed,
                .resumed = resumed,
                .strictly_resumed = resumed,
                .first_rank = 7},
               resumed);
  }

  // The children answer at once, and have nothing to add.
  Stall stall() {
    const Time now = resumed + 1s;
    timing.advance(1, now);
    RecordBytes answer;
    put_value(answer, std::array<Duration, 3>{});
    put_list(answer, std::vector<RecoveryEvents>(1));
    for (const NodeId child : tree.children()) {
      timing.on_record_from_no_root(now);
      timing.on_record(child, RecordKind::kTimingReply, answer, now);
    }
    timing.advance(1, now);
    return log.latest().at(0).stall;
  }

  FakeNetwork network;
  FakeNetwork::Host host{network, config()};
  const Time start = network.now;
  const Time resumed = start + 2s;
  const JobSettings job{.shape = {.ranks = 8, .nodes = 8}};
  const Tree tree{job, 0};
  RecoveryLog log;
  RecoveryTiming timing{job.shape, tree, 0, host.links, log, start};
};

TEST_F(LateAlert, MachineZeroIsBlamedIfItsChildrenHaveOnlyJustComeBack) {
  timing.on_record_from_no_root(resumed - 1ms);
  resume();
  EXPECT_EQ(stall().node, 0);
}

TEST_F(LateAlert, MachineZeroIsBlamedIfItIsStillCutOffFromItsChildren) {
  resume();
  EXPECT_EQ(stall().node, 0);
}

TEST_F(LateAlert, MachineZeroIsNotBlamedIfItHeardItsChildrenMeanwhile) {
  timing.on_record_from_no_root(start + 1s);
  resume();
  EXPECT_EQ(stall().kind, Stall::Kind::kAlert);
}

TEST_F(LateAlert, AChildThatIsStillSilentWhenTheOtherRootResumesIsBlamed) {
  Member root(host, RecoveryScope::kStrict, job.shape.nodes);
  const NodeId other_root = Tree(job, 0, Tree::Which::kSecond).root();
  const auto run = [&](Duration time) {
    for (const Time end = network.now + time; network.now < end; network.now += 1ms)
      root.recovery.advance(network.now);
  };
  const auto hear = [&](NodeId from, RecordKind kind, auto body, ConstBytes tail = {}) {
    RecordBytes record;
    put_value(record, body);
    record.insert(record.end(), tail.begin(), tail.end());
    root.recovery.on_record(from, kind, record, network.now);
  };
  for (NodeId child = 2; child < job.shape.nodes; ++child) {
    Evidence evidence(job.shape.nodes);
    evidence.confirmed.add(child);
    RecordBytes tail;
    evidence.put(tail);
    hear(child, RecordKind::kDrainReport, DrainReport::Body{1, 0, true}, tail);
  }
  run(4s);
  RecordBytes no_fence;
  Fence{}.put(no_fence);
  hear(other_root, RecordKind::kResume, std::uint64_t{1}, no_fence);
  run(1s);
  RecordBytes no_events;
  put_list(no_events, std::vector<RecoveryEvents>(1));
  // A slow answer is asked for again.
  for (; root.recovery.log().latest().empty(); run(1ms)) {
    for (const NodeId child : tree.children())
      hear(child, RecordKind::kTimingReply, std::array<Duration, 3>{}, no_events);
  }
  const Stall stall = root.recovery.log().latest().at(0).stall;
  EXPECT_EQ(stall.node, 1);
  EXPECT_GT(stall.length, 3900ms);
}

}  // namespace
}  // namespace sluice::testing
