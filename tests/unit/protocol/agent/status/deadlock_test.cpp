#include <gtest/gtest.h>

#include "protocol/agent/status/job_snapshot.h"
#include "rank/status_publisher.h"

namespace sluice {
namespace {

using namespace std::chrono_literals;

// A rank that has been looked at four times a second while it waited in this call.
RankStatus after_waiting(const char* call, Duration time, StatusPublisher::Look look = {}) {
  StatusPublisher publisher;
  publisher.on_call(call);
  look.waiting_threads = 1;
  RankStatus status;
  for (look.now = {}; look.now <= Time(time); look.now += 250ms)
    status = publisher.status_from(look);
  return status;
}

JobSnapshot snapshot_of(const RankStatus& first, const RankStatus& second) {
  const MachineStatus running{.stage = Stage::kFinalize};
  return {.machines = {running, running}, .ranks = {first, second}, .took = 10ms};
}

const RankStatus kStuck = after_waiting("MPI_Recv", 6s);

TEST(Deadlock, NeedsEveryRankBlockedForLong) {
  EXPECT_TRUE(snapshot_of(kStuck, kStuck).proves_deadlock());
  EXPECT_FALSE(snapshot_of(kStuck, after_waiting("MPI_Recv", 4s)).proves_deadlock());
}

TEST(Deadlock, IsNotDataInFlight) {
  const RankStatus sender = after_waiting("MPI_Recv", 60s, {.endpoint = {.packets_sent = 1}});
  const RankStatus receiver = after_waiting("MPI_Recv", 60s, {.endpoint = {.packets_received = 1}});
  EXPECT_FALSE(snapshot_of(sender, kStuck).proves_deadlock());
  EXPECT_TRUE(snapshot_of(sender, receiver).proves_deadlock());
}

TEST(Deadlock, IsNotARankWithSomethingToDo) {
  for (const StatusPublisher::Look& look : {StatusPublisher::Look{.endpoint = {.has_work = true}},
                                            StatusPublisher::Look{.has_unread_news = true}}) {
    EXPECT_FALSE(snapshot_of(kStuck, after_waiting("MPI_Send", 60s, look)).proves_deadlock());
  }
}

TEST(Deadlock, IsNotOneLongCallThatKeepsMovingPackets) {
  StatusPublisher publisher;
  publisher.on_call("MPI_Waitall");
  for (std::uint64_t look = 0; look < 100; ++look) {
    const EndpointStatus endpoint{.packets_sent = look / 16, .packets_received = look / 16};
    const RankStatus rank = publisher.status_from(
        {.now = Time(look * 250ms), .endpoint = endpoint, .waiting_threads = 1});
    EXPECT_FALSE(snapshot_of(kStuck, rank).proves_deadlock());
  }
}

TEST(Deadlock, IsNotAWaitForTheTree) {
  const RankStatus starting = after_waiting("MPI_Init", 20s);
  const RankStatus ending = after_waiting("MPI_Finalize", 20s);
  EXPECT_FALSE(snapshot_of(kStuck, starting).proves_deadlock());
  EXPECT_FALSE(snapshot_of(ending, ending).proves_deadlock());
  EXPECT_TRUE(snapshot_of(kStuck, ending).proves_deadlock());
}

TEST(Deadlock, IsNotProvedByAnIncompleteOrDrawnOutPoll) {
  JobSnapshot incomplete = snapshot_of(kStuck, kStuck);
  incomplete.machines[1].reset();
  EXPECT_FALSE(incomplete.proves_deadlock());
  JobSnapshot drawn_out = snapshot_of(kStuck, kStuck);
  drawn_out.took = 5s;
  EXPECT_FALSE(drawn_out.proves_deadlock());
}

}  // namespace
}  // namespace sluice
