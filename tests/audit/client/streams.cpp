// Two programs whose traffic must stay apart from the usual load. That load has every rank send to
// every other, which would make all traffic two-way and open all connections at the start.
#include <algorithm>

#include "any_way.h"
#include "programs.h"
#include "record.h"

namespace audit {
namespace {

constexpr int kLongestResult = 70 * kKiB;
constexpr int kStepsBetweenOverflows = 512;
constexpr int kFirstOverflow = 5;
constexpr int kLongMessage = 3'000'017;  // a prime; see `split_messages` in newer_paths.py

// Each step ends in an allreduce, which also spreads the flags "reply" and "stop".
void run_steps(const std::function<void(int step, bool replies)>& work) {
  int flags[2] = {};
  for (int step = 1; !flags[0]; ++step) {
    record_step(step);
    if (step % 16 == 1) record_descriptors();
    work(step, flags[1]);
    flags[0] = flag_is_up("stop");
    flags[1] = flag_is_up("reply");
    CHECKED(MPI_Allreduce, MPI_IN_PLACE, flags, 2, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
}

// Most fit into one segment of 9,000 bytes, and a few do not.
int draw_result_length(uint64_t dice) {
  const uint64_t more = dice / 2048;
  if (dice % 2048 == 0) return 9000 + more % (kLongestResult - 9000);
  return dice % 16 == 1 ? more % 100 : 4 * kKiB + more % (4 * kKiB);
}

std::vector<Message> results_of(int rank, int step) {
  const bool overflows = step % kStepsBetweenOverflows == kFirstOverflow;
  std::vector<Message> results(overflows ? 48 : 1 + scramble(step, rank) % 3);
  for (int i = 0; Message & result : results) {
    const uint64_t dice = scramble(step, rank, ++i);
    result = {rank, static_cast<int>(dice % 3), draw_result_length(dice / 3)};
  }
  return results;
}

}  // namespace

// The last rank collects, and sends nothing to its feeders until the flag "reply" is up.
void run_feeding() {
  constexpr int kMarkerTag = 7;
  const int collector = world.size - 1;
  Lane results("results", kLongestResult);
  Lane words("words", kSmallestMessage);
  run_steps([&](int step, bool replies) {
    const bool overflows = step % kStepsBetweenOverflows == kFirstOverflow;
    Dice dice{.seed = scramble(step, world.rank), .may_post_hundreds = false};
    if (world.rank != collector) {
      sleep_for(0.002);
      for (const Message& result : results_of(world.rank, step)) {
        const Mode mode = dice.roll() % 64 ? Mode::kNonblocking : Mode::kSynchronous;
        results.send(collector, result.tag, result.length, mode, dice.roll_shape());
      }
      if (overflows) words.send(collector, kMarkerTag, kSmallestMessage, Mode::kNonblocking);
      if (replies) words.receive({collector, 0});
    } else {
      std::vector<Message> expected;
      for (int feeder = 0; feeder < collector; ++feeder) {
        std::ranges::copy(results_of(feeder, step), std::back_inserter(expected));
        // A marker travels behind its sender's results, so all of those arrive unexpected.
        if (overflows) words.receive({feeder, kMarkerTag});
        if (replies) words.send(feeder, 0, kSmallestMessage, Mode::kNonblocking);
      }
      receive_in_any_way(results, dice, std::move(expected));
    }
    results.wait_for_all();
    words.wait_for_all();
  });
}

// Three long messages at once on one channel, to a new partner in each step. They set out in chunks
// whenever the two ranks have no connection, and one that opens then takes over in mid-message.
void run_handover() {
  constexpr int kAtOnce = 3;
  Lane lane("long", kLongMessage);
  run_steps([&](int step, bool) {
    const int shift = 1 + step % (world.size - 1);
    const int from = (world.rank + world.size - shift) % world.size;
    Dice dice{.seed = scramble(step, world.rank)};
    std::vector<Message> expected;
    for (int i = 0; i < kAtOnce; ++i) {
      const int to = (world.rank + shift) % world.size;
      lane.send(to, i % 2, kLongMessage, Mode::kNonblocking, dice.roll_shape());
      lane.send(to, i % 2, kSmallestMessage, Mode::kNonblocking);
      expected.push_back({from, i % 2, kLongMessage});
      expected.push_back({from, i % 2, kSmallestMessage});
    }
    receive_in_any_way(lane, dice, std::move(expected));
    lane.wait_for_all();
  });
}

}  // namespace audit
