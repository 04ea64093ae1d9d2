// Programs aimed at one promise each. Rank 0 is the collector.
#include <signal.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>

#include "lane.h"
#include "programs.h"
#include "record.h"

namespace audit {
namespace {

constexpr int kFloodTag = 1;
constexpr int kQuietTag = 2;
constexpr int kLastTag = 3;
constexpr int kUnwantedTag = 4;

int last_rank() { return world.size - 1; }
void barrier() { CHECKED(MPI_Barrier, MPI_COMM_WORLD); }

void flood_until_told(Lane& lane) {
  while (!lane.poll_and_receive({0, kLastTag})) lane.send(0, kFloodTag, 4 * kKiB);
  lane.send(0, kLastTag, kSmallestMessage);
}

// The quiet rank's messages are wanted by a wildcard, a posted receive or a polled probe, while the
// collector never runs out of others. One is as large as a copied message can be.
void hear_quiet_rank(Lane& lane, int way, int messages) {
  constexpr int kStarvedAfter = 50'000;
  int passed = 0;
  for (int i = 0; way == 1 && i < messages; ++i) lane.post({.tag = kQuietTag});
  for (int left = messages; left > 0 && passed <= kStarvedAfter; ++passed) {
    const MPI_Status status = lane.receive({.tag = way == 0 ? MPI_ANY_TAG : kFloodTag});
    if (way == 0) left -= status.MPI_TAG == kQuietTag;
    if (way == 1 && lane.test_receives()) left = 0;
    if (way == 2) left -= lane.poll_and_receive({.tag = kQuietTag}).has_value();
    sleep_for(0.00002);
  }
  record_fact("P2", "messages_that_passed_a_quiet_sender", passed, 0, kStarvedAfter);
}

void starve(Lane& lane, int way, int quiet_rank, int unwanted) {
  constexpr int kMessages = 12;
  if (world.rank == 0) {
    sleep_for(0.03);
    hear_quiet_rank(lane, way, kMessages);
    for (int to = 1; to < world.size; ++to) lane.send(to, kLastTag, kSmallestMessage);
    for (int left = last_rank(); left > 0;) left -= lane.receive({}).MPI_TAG == kLastTag;
  } else if (world.rank == quiet_rank) {
    sleep_for(0.05);
    for (int i = 0; i < unwanted; ++i) lane.send(0, kUnwantedTag, 16 * kKiB, Mode::kNonblocking);
    for (int i = 0; i < kMessages; ++i) lane.send(0, kQuietTag, i % 2 ? 64 * kKiB : 100);
    lane.receive({0, kLastTag});
    lane.send(0, kLastTag, kSmallestMessage);
    lane.wait_for_all();
  } else {
    flood_until_told(lane);
  }
  barrier();
}

// Stops this rank's agent until the flag is up, and for a second more. Others are sure to have
// overflowed by then, so the report owes a recovery of about that second.
void stall_agent_until(const std::string& flag) {
  await_flag("ready", 20);
  kill(getppid(), SIGSTOP);
  raise_flag("stalled");
  record_fact("P2", "sends_returned_during_a_recovery", await_flag(flag, 8), 1, 1);
  const double since = now();
  sleep_for(1);
  record("stalled %.4f", now() - since);
  kill(getppid(), SIGCONT);
}

// Rank 1's blocking sends fit under a limit of 1 MiB, so they return while all others are outside
// MPI. They may return before they arrive, so the collector overflows for sure only if it lingers.
void send_to_absent_collector(Lane& lane, const std::string& flag, double lingering = 0) {
  constexpr int kFitting = 15;
  for (int i = 0; world.rank == 1 && i < kFitting; ++i) lane.send(0, 0, 64 * kKiB);
  if (world.rank == 1) raise_flag(flag);
  record_fact("P2", "sends_returned_without_their_receiver", await_flag(flag, 20), 1, 1);
  if (world.rank == 0) sleep_for(lingering);
  for (int i = 0; world.rank == 0 && i < kFitting; ++i) lane.receive({1, 0});
  barrier();
}

// Many sends in all, each of whose copies would be a leak if it stayed.
void cancel_sends(Lane& lane, int count) {
  char bytes[200] = {};
  int cancelled = 0;
  for (int i = 0; i < count; ++i) {
    MPI_Request request;
    MPI_Status status;
    int flag = 0;
    CHECKED(MPI_Issend, bytes, sizeof bytes, MPI_BYTE, 0, i, lane.communicator(), &request);
    CHECKED(MPI_Cancel, &request);
    CHECKED(MPI_Wait, &request, &status);
    MPI_Test_cancelled(&status, &flag);
    cancelled += flag;
  }
  record_fact("P1", "unmatched_sends_cancelled", cancelled, count, count);
}

void churn(Lane& lane, int round) {
  int word = 0;
  int sum = 0;
  if (world.rank != 0) cancel_sends(lane, 500);
  for (int i = 0; i < 20'000; ++i) {
    CHECKED(MPI_Iprobe, MPI_ANY_SOURCE, 1000 + round * 20'000 + i, lane.communicator(), &word,
            MPI_STATUS_IGNORE);
  }
  if (world.rank == 0) sleep_for(0.05);
  for (int i = 0; i < 2000; ++i) {
    CHECKED(MPI_Reduce, &word, &sum, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
  }
  for (int i = 0; i < 200; ++i) {
    MPI_Comm copy;
    CHECKED(MPI_Comm_dup, MPI_COMM_WORLD, &copy);
    CHECKED(MPI_Barrier, copy);
    CHECKED(MPI_Comm_free, &copy);
  }
}

void expect_class(const char* name, int code, int wanted) {
  int error_class = 0;
  MPI_Error_class(code, &error_class);
  record_fact("input", name, error_class, wanted, wanted);
}

// A message too long for its receive is fetched past a full pool.
void truncate_past_full_pool(Lane& lane) {
  for (const int length : {1000, 200 * kKiB}) {
    std::vector<char> bytes(length, world.rank != 0);
    if (world.rank == last_rank()) {
      for (int i = 0; i < 40; ++i) lane.send(0, kFloodTag, 16 * kKiB, Mode::kNonblocking);
      CHECKED(MPI_Send, bytes.data(), length, MPI_BYTE, 0, kLastTag, lane.communicator());
      lane.wait_for_all();
    } else if (world.rank == 0) {
      sleep_for(0.05);
      const int code = MPI_Recv(bytes.data(), 10, MPI_BYTE, MPI_ANY_SOURCE, kLastTag,
                                lane.communicator(), MPI_STATUS_IGNORE);
      expect_class("truncation", code, MPI_ERR_TRUNCATE);
      record_fact("P1", "bytes_written_past_a_short_buffer",
                  std::count(bytes.begin() + 10, bytes.end(), 1), 0, 0);
      for (int i = 0; i < 40; ++i) lane.receive({});
    }
    barrier();
  }
}

}  // namespace

void run_starvation() {
  Lane lane("flood", 64 * kKiB);
  for (int step = 1; step <= 12; ++step) {
    record_step(step);
    // In the second half, the quiet rank's messages wait behind more than a pool of its others.
    starve(lane, (step - 1) % 3, step % 2 ? 1 : last_rank(), step > 6 ? 40 : 0);
  }
}

// The same, while a third rank's messages on another communicator take up more and more of a pool
// of 256 KiB, and at last all of it.
void run_clogged_starvation() {
  Lane lane("flood", 64 * kKiB);
  Lane clog("clog", 8 * kKiB);
  int step = 0;
  for (const int clogging : {16, 24, 60}) {
    for (const int quiet_rank : {1, last_rank()}) {
      record_step(++step);
      for (int i = 0; world.rank == 2 && i < clogging; ++i)
        clog.send(0, 0, 8 * kKiB, Mode::kNonblocking);
      barrier();
      starve(lane, 0, quiet_rank, 0);
      for (int i = 0; world.rank == 0 && i < clogging; ++i) clog.receive({});
      clog.wait_for_all();
      barrier();
    }
  }
}

// Every rank sends every rank, itself too, far more than a pool holds, and wants it last first.
void run_deep_backlog() {
  constexpr int kDepth = 400;
  Lane lane("deep", 3000);
  for (int step = 1; step <= 3; ++step) {
    record_step(step);
    for (int i = 0; i < kDepth * world.size; ++i) {
      const int tag = i / world.size;
      lane.send(i % world.size, tag, kSmallestMessage + scramble(step, i) % 2900,
                Mode::kNonblocking);
    }
    barrier();
    for (int i = kDepth * world.size - 1; i >= 0; --i) {
      const int tag = i / world.size;
      if (step == 1) lane.receive({i % world.size, tag});
      if (step == 2) lane.probe_and_receive({.tag = tag});
      if (step == 3) lane.post({.tag = tag});
    }
    lane.wait_for_all();
    barrier();
  }
}

// For one rank on each machine.
void run_buffering() {
  Lane lane("buffered", 64 * kKiB);
  // The recovery that the sends start is held up by the last machine.
  record_step(1);
  if (world.rank == last_rank()) stall_agent_until("returned-1");
  if (world.rank == 1 && raise_flag("ready")) await_flag("stalled", 20);
  send_to_absent_collector(lane, "returned-1", 0.5);
  // The sender first spends its limit on ranks that receive, and then leave MPI without a word.
  record_step(2);
  for (int to = 2; world.rank == 1 && to < world.size; ++to) lane.send(to, 0, 64 * kKiB);
  if (world.rank > 1) lane.receive({1, 0});
  send_to_absent_collector(lane, "returned-2");
}

// Each sender offers 200 MiB, and then 300,000 empty messages, to a collector that is asleep.
void run_flood() {
  constexpr int kLarge = 3200;
  constexpr int kEmpty = 300'000;
  Lane lane("flood", 64 * kKiB);
  record_step(1);
  if (world.rank == 0) sleep_for(1);
  for (int i = 0; world.rank != 0 && i < kLarge; ++i) lane.send(0, 0, 64 * kKiB);
  for (int i = 0; world.rank == 0 && i < kLarge * last_rank(); ++i) lane.receive({});
  barrier();
  if (world.rank == 0) sleep_for(1);
  for (int i = 0; world.rank != 0 && i < kEmpty; ++i) {
    CHECKED(MPI_Send, nullptr, 0, MPI_BYTE, 0, i, lane.communicator());
  }
  std::vector<int> next_tag(world.size);
  int misplaced = 0;
  for (int i = 0; world.rank == 0 && i < kEmpty * last_rank(); ++i) {
    MPI_Status status;
    CHECKED(MPI_Recv, nullptr, 0, MPI_BYTE, MPI_ANY_SOURCE, MPI_ANY_TAG, lane.communicator(),
            &status);
    misplaced += status.MPI_TAG != next_tag[status.MPI_SOURCE]++;
  }
  record_fact("P1", "empty_messages_out_of_order", misplaced, 0, 0);
}

// What a program makes and frees again must leave nothing behind, also while channels are held.
void run_churn() {
  Lane lane("churn", 16 * kKiB);
  record_step(1);
  for (int i = 0; world.rank != 0 && i < 30; ++i) lane.send(0, 999, 16 * kKiB, Mode::kNonblocking);
  for (int round = 0; round < 2; ++round) churn(lane, round);
  const long warm = status_kib(getpid(), "RssAnon");
  for (int round = 2; round < 10; ++round) churn(lane, round);
  record_fact("P5", "heap_growth_kib", status_kib(getpid(), "RssAnon") - warm, -1e6, 512);
  for (int i = 0; world.rank == 0 && i < 30 * last_rank(); ++i) lane.receive({});
  lane.wait_for_all();
}

void run_bad_arguments() {
  Lane lane("after", 16 * kKiB);
  record_step(1);
  int word = 0;
  int sum = 0;
  const MPI_Comm all = MPI_COMM_WORLD;
  MPI_Request junk = 12345;
  MPI_Request partitioned;
  expect_class("rank", MPI_Send(&word, 1, MPI_INT, world.size, 0, all), MPI_ERR_RANK);
  expect_class("any_rank", MPI_Send(&word, 1, MPI_INT, MPI_ANY_SOURCE, 0, all), MPI_ERR_RANK);
  expect_class("any_tag", MPI_Send(&word, 1, MPI_INT, 0, MPI_ANY_TAG, all), MPI_ERR_TAG);
  expect_class("large_tag", MPI_Send(&word, 1, MPI_INT, 0, 1 << 30, all), MPI_ERR_TAG);
  expect_class("count", MPI_Send(&word, -1, MPI_INT, 0, 0, all), MPI_ERR_COUNT);
  expect_class("buffer", MPI_Send(nullptr, 1, MPI_INT, 0, 0, all), MPI_ERR_BUFFER);
  expect_class("type", MPI_Send(&word, 1, MPI_DATATYPE_NULL, 0, 0, all), MPI_ERR_TYPE);
  expect_class("communicator", MPI_Send(&word, 1, MPI_INT, 0, 0, 12345), MPI_ERR_COMM);
  expect_class("request", MPI_Wait(&junk, MPI_STATUS_IGNORE), MPI_ERR_REQUEST);
  expect_class("root", MPI_Bcast(&word, 1, MPI_INT, -7, all), MPI_ERR_ROOT);
  expect_class("operation", MPI_Allreduce(&word, &sum, 1, MPI_INT, MPI_OP_NULL, all), MPI_ERR_OP);
  expect_class("partitions",
               MPI_Psend_init(&word, 1, 1, MPI_INT, 0, 0, all, MPI_INFO_NULL, &partitioned),
               MPI_ERR_UNSUPPORTED_OPERATION);
  truncate_past_full_pool(lane);
}

}  // namespace audit
