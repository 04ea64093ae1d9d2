// A recovery's reported time, held against the true one, when one step of it stalls.
#include "protocol/agent/recovery/recovery.h"

#include <gtest/gtest.h>

#include "../link/fake_network.h"

namespace sluice::testing {
namespace {

using namespace std::chrono_literals;

struct Member final : Recovery::Traffic {
  Member(FakeNetwork::Host& on, RecoveryScope scope)
      : host(on),
        job{.shape = {.ranks = 2, .nodes = 2}, .recovery = scope},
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
  void write_links(Time) override {}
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

}  // namespace
}  // namespace sluice::testing
