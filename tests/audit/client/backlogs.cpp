// Programs whose messages must get out of a sender's backlog in awkward ways. Rank 0 collects.
#include <signal.h>
#include <unistd.h>

#include "lane.h"
#include "programs.h"
#include "record.h"

namespace audit {
namespace {

constexpr double kPatienceSeconds = 8;

void barrier() { CHECKED(MPI_Barrier, MPI_COMM_WORLD); }

// One of the tags has a message, which waits at its sender.
void poll_in_turn(Lane& lane, int tags, bool matching) {
  bool found = false;
  for (const double end = now() + kPatienceSeconds; !found && now() < end;) {
    for (int tag = 0; !found && tag < tags; ++tag) {
      found = (matching ? lane.poll_and_match({.tag = tag}) : lane.poll_and_receive({.tag = tag}))
                  .has_value();
    }
  }
  record_fact("P2", "polling_found_its_message", found, 1, 1);
  if (!found) lane.receive({});
}

// Copies that nearly fill a send limit of 16 MiB, behind sends that cannot be complete.
void fill_send_limit(Lane& lane, int messages) {
  lane.send(0, 1, 100, Mode::kSynchronous);
  lane.send(0, 1, 100 * kKiB, Mode::kNonblocking);
  for (int i = 0; i < messages; ++i) lane.send(0, 0, 64 * kKiB, Mode::kBlocking, i % 2 * i);
}

}  // namespace

void run_many_patterns() {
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
      if (world.rank == 0) poll_in_turn(lane, tags, matching);
      for (int i = 0; world.rank == 0 && i < kClogging * (world.size - 1); ++i) clog.receive({});
      clog.wait_for_all();
      barrier();
    }
  }
}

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
