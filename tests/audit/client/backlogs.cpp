// Programs whose messages must get out of a sender's backlog in awkward ways. Rank 0 collects.
#include <signal.h>
#include <unistd.h>

#include <cmath>

#include "lane.h"
#include "programs.h"
#include "record.h"

namespace audit {
namespace {

constexpr double kPatienceSeconds = 8;

void barrier() { CHECKED(MPI_Barrier, MPI_COMM_WORLD); }

// One of the tags has a message, which waits at its sender.
void poll_in_turn(Lane& lane, int tags, bool matching, double seconds) {
  bool found = false;
  for (const double end = now() + seconds; !found && now() < end;) {
    for (int tag = 0; !found && tag < tags; ++tag) {
      found = (matching ? lane.poll_and_match({.tag = tag}) : lane.poll_and_receive({.tag = tag}))
                  .has_value();
    }
  }
  record_fact("P2", "polling_found_its_message", found, 1, 1);
  if (!found) lane.receive({});
}

void poll_many_patterns(double seconds) {
  constexpr int kClogging = 100;
  Lane lane("polled", kSmallestMessage);
  Lane clog("clog", 4 * kKiB);
  int step = 0;
  for (const int tags : {300, 10'000}) {
    for (const bool matching : {false, true}) {
      record_step(++step);
      for (int i = 0; world.rank != 0 && i < kClogging; ++i) {
        clog.send(0, 0, 4 * kKiB, Mode::kNonblocking);
      }
      barrier();
      if (world.rank == world.size - 1) lane.send(0, tags / 2, kSmallestMessage);
      if (world.rank == 0) poll_in_turn(lane, tags, matching, seconds);
      for (int i = 0; world.rank == 0 && i < kClogging * (world.size - 1); ++i) clog.receive({});
      clog.wait_for_all();
      barrier();
    }
  }
}

// Copies that nearly fill a send limit of 16 MiB, behind sends that cannot be complete.
void fill_send_limit(Lane& lane, int messages) {
  lane.send(0, 1, 100, Mode::kSynchronous);
  lane.send(0, 1, 100 * kKiB, Mode::kNonblocking);
  for (int i = 0; i < messages; ++i) lane.send(0, 0, 64 * kKiB, Mode::kBlocking, i % 2 * i);
}

int probe_for_anything(Bytes& bytes, bool matching) {
  const MPI_Comm all = MPI_COMM_WORLD;
  MPI_Status status;
  if (matching) {
    MPI_Message message;
    for (int found = 0; !found;) {
      CHECKED(MPI_Improbe, MPI_ANY_SOURCE, MPI_ANY_TAG, all, &found, &message, &status);
    }
    CHECKED(MPI_Mrecv, bytes.data(), bytes.size(), MPI_BYTE, &message, &status);
  } else {
    CHECKED(MPI_Probe, MPI_ANY_SOURCE, MPI_ANY_TAG, all, &status);
    CHECKED(MPI_Recv, bytes.data(), bytes.size(), MPI_BYTE, status.MPI_SOURCE, status.MPI_TAG, all,
            &status);
  }
  return status.MPI_TAG;
}

// The last rank sends one message while the others flood a collector that takes whatever comes.
// Messages are not recorded, which would slow the floods enough to leave gaps in them.
void starve_by_probing(bool matching, int flood_length, int quiet_length) {
  enum Tag { kFlood, kQuiet, kLast };
  constexpr int kStarvedAfter = 50'000;
  const MPI_Comm all = MPI_COMM_WORLD;
  Bytes bytes(64 * kKiB);
  record_step(1);
  if (world.rank == 0) {
    int passed = 0;
    sleep_for(0.1);
    for (; passed <= kStarvedAfter && probe_for_anything(bytes, matching) != kQuiet; ++passed) {
      sleep_for(0.00002);
    }
    record_fact("P2", "messages_that_passed_a_quiet_sender", passed, 0, kStarvedAfter);
    for (int to = 1; to < world.size; ++to) CHECKED(MPI_Send, nullptr, 0, MPI_BYTE, to, kLast, all);
    for (int left = world.size - 1; left > 0;) left -= probe_for_anything(bytes, matching) == kLast;
    return;
  }
  if (world.rank == world.size - 1) {
    sleep_for(0.2);
    CHECKED(MPI_Send, bytes.data(), quiet_length, MPI_BYTE, 0, kQuiet, all);
  }
  for (int told = world.rank == world.size - 1; !told;) {
    CHECKED(MPI_Send, bytes.data(), flood_length, MPI_BYTE, 0, kFlood, all);
    CHECKED(MPI_Iprobe, 0, kLast, all, &told, MPI_STATUS_IGNORE);
  }
  CHECKED(MPI_Recv, nullptr, 0, MPI_BYTE, 0, kLast, all, MPI_STATUS_IGNORE);
  CHECKED(MPI_Send, nullptr, 0, MPI_BYTE, 0, kLast, all);
}

}  // namespace

void run_probing_starvation() { starve_by_probing(false, kSmallestMessage, 64 * kKiB); }
void run_matching_starvation() { starve_by_probing(true, 4000, kSmallestMessage); }

void run_many_patterns() { poll_many_patterns(kPatienceSeconds); }
// On a crowded host each round trip waits for a core, so the only limit is that the job must end.
void run_many_patterns_patiently() { poll_many_patterns(INFINITY); }

// Sends return while their receiver, or their own agent, is stopped. Then the senders stay outside
// MPI until all has arrived.
void run_stopped_receiver() {
  constexpr int kFitting = 240;
  Lane lane("copied", 100 * kKiB);
  for (int step = 1; step <= 3; ++step) {
    record_step(step);
    const int sender = step == 1 ? 1 : world.size - 1;
    const std::string arrived = "arrived-" + std::to_string(step);
    int victim = step == 3 ? getppid() : getpid();
    CHECKED(MPI_Bcast, &victim, 1, MPI_INT, step == 3 ? sender : 0, MPI_COMM_WORLD);
    barrier();
    if (world.rank == sender) {
      const double began = now();
      kill(victim, SIGSTOP);
      fill_send_limit(lane, kFitting);
      kill(victim, SIGCONT);
      record_fact("P2", "seconds_that_copied_sends_took", now() - began, 0, kPatienceSeconds);
      record_fact("P2", "arrived_while_the_sender_computed", await_flag(arrived, 20), 1, 1);
    } else if (world.rank == 0) {
      sleep_for(0.3);
      for (int i = 0; i < kFitting + 2; ++i) lane.receive({.tag = i < kFitting ? 0 : 1});
      raise_flag(arrived);
    }
    lane.wait_for_all();
    barrier();
  }
}

}  // namespace audit
