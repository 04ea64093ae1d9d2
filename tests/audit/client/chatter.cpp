// Many short exchanges between the same few partners, which is what opens lanes,
// connections between ranks and direct links. Longer messages are mixed in, so that neighbouring
// messages of one channel travel by different paths. The partners change every few steps.
#include <algorithm>
#include <set>

#include "any_way.h"
#include "exchange.h"
#include "programs.h"
#include "record.h"
#include "sums.h"

namespace audit {
namespace {

constexpr int kRounds = 16;
constexpr int kStrokes = 60;
constexpr int kLongest = 1500 * kKiB;
constexpr int kLongRun = 45;
constexpr double kPatienceSeconds = 8;
// Around what fits in a segment, with an MTU of 1,500 or of 9,000 or with none, and in a copy.
constexpr int kEdges[] = {1300, 1380, 1420, 1473, 8850, 8950, 32768, 32769, 65536, 65537};
constexpr Mode kRareModes[] = {Mode::kSynchronous, Mode::kPersistent, Mode::kFreed};

int draw_length(uint64_t dice) {
  const uint64_t more = dice / 256;
  if (dice % 256 < 2) return 64 * kKiB + more % (kLongest - 64 * kKiB);
  if (dice % 256 < 14) return kEdges[more % std::size(kEdges)];
  return dice % 256 < 18 ? more % kSmallestMessage : kSmallestMessage + more / 8 % (8 << more % 8);
}

class Chatter {
 public:
  explicit Chatter(int number, int steps_with_same_partners = 5)
      : number_(number),
        steps_with_same_partners_(steps_with_same_partners),
        lanes_{{"even" + std::to_string(number), 0}, {"odd" + std::to_string(number), 0}},
        rally_("rally" + std::to_string(number), 0) {}

  void run(int step);
  void send_and_stay_away(int step);

 private:
  // In each pairing every rank is its partner's partner. Some may be their own.
  int partner(int step, int pairing) const {
    const int sum = scramble(step / steps_with_same_partners_, pairing) % world.size;
    return (sum + world.size - world.rank) % world.size;
  }
  void exchange(Lane& lane, const std::set<int>& partners, uint64_t plan);
  void rally(int partner, uint64_t plan);
  void send_and_doubt(int partner);
  void truncate(int partner, int length);
  void pass_long_collectives(int step);

  int number_;
  int steps_with_same_partners_;
  Lane lanes_[2];  // used in turn, because a partner may be one round ahead
  Lane rally_;
  Dice dice_;
};

void Chatter::exchange(Lane& lane, const std::set<int>& partners, uint64_t plan) {
  const auto messages = [&](int from, int to) {
    const uint64_t dice = scramble(plan, from, to);
    std::vector<Message> planned(dice % 32 ? 1 + dice / 32 % 4 : kLongRun);
    for (int i = 0; Message & message : planned) {
      const uint64_t each = scramble(dice, ++i);
      message = {from, static_cast<int>(each % 3), draw_length(each / 3)};
    }
    return planned;
  };
  std::vector<Message> expected;
  for (const int peer : partners) {
    for (const Message& message : messages(world.rank, peer)) {
      Mode mode = Mode::kNonblocking;
      if (dice_.roll() % 16 == 0 && message.length <= 64 * kKiB) {
        mode = kRareModes[dice_.roll() % std::size(kRareModes)];
      }
      lane.send(peer, message.tag, message.length, mode, dice_.roll_shape());
    }
    std::ranges::copy(messages(peer, world.rank), std::back_inserter(expected));
  }
  receive_in_any_way(lane, dice_, std::move(expected));
  lane.wait_for_all();
}

// Blocking calls only. The turn to send passes to and fro.
void Chatter::rally(int partner, uint64_t plan) {
  for (int stroke = 0; stroke < kStrokes; ++stroke) {
    const uint64_t dice = scramble(plan, world.rank + partner, stroke);
    const int length = draw_length(dice);
    if ((scramble(dice) % 2 == 0) == (world.rank < partner)) {
      rally_.send(partner, stroke % 3, length, Mode::kBlocking, dice_.roll_shape());
    } else {
      rally_.receive({partner, MPI_ANY_TAG, length, dice_.roll_shape()});
    }
  }
}

// Cancels sends that may be on their way on a lane. The last message has a tag of its own.
void Chatter::send_and_doubt(int partner) {
  constexpr int kLast = 9;
  constexpr int kLongestDoubted = 300 * kKiB;
  for (int i = 0; i < 6; ++i) {
    const int length = kSmallestMessage + dice_.roll() % (dice_.roll() % 6 ? 500 : kLongestDoubted);
    rally_.send(partner, i, length, Mode::kNonblocking);
    if (dice_.roll() % 2) rally_.cancel_latest_send();
  }
  rally_.send(partner, kLast, kSmallestMessage, Mode::kNonblocking);
  while (rally_.receive({partner, MPI_ANY_TAG, kLongestDoubted + kSmallestMessage}).MPI_TAG !=
         kLast)
    continue;
  rally_.wait_for_all();
}

// A message that is longer than its receive must be an error, and write nothing beyond the buffer.
void Chatter::truncate(int partner, int length) {
  const Bytes out(length, 1);
  Bytes in(length, 0);
  const int room = length / 3;
  int code = MPI_Sendrecv(out.data(), length, MPI_BYTE, partner, 0, in.data(), room, MPI_BYTE,
                          partner, 0, rally_.communicator(), MPI_STATUS_IGNORE);
  int error_class = 0;
  MPI_Error_class(code, &error_class);
  if (error_class != MPI_ERR_TRUNCATE) checked(code, "MPI_Sendrecv");
  const bool is_sound = code != MPI_SUCCESS && std::count(in.begin() + room, in.end(), 1) == 0;
  if (!is_sound) record_fact("input", "truncation_is_sound", 0, 1, 1);
}

// Their pieces cross machines on the ranks' connections, and are passed on while others arrive.
void Chatter::pass_long_collectives(int step) {
  const int length = kPeriod * (1 + scramble(step) % (2 * kMiB / sizeof(double) / kPeriod));
  std::vector<double> sums = operands(rally_.communicator(), step, length);
  CHECKED(MPI_Allreduce, MPI_IN_PLACE, sums.data(), length, MPI_DOUBLE, MPI_SUM,
          rally_.communicator());
  record_sums(step, world.size, sums, length);
  Exchange("exchange" + std::to_string(number_), rally_.communicator(), scramble(step, 1)).finish();
  rally_.broadcast(step / 4 % world.size, 1 + scramble(step, 2) % (4 * kMiB));
}

void Chatter::run(int step) {
  const uint64_t plan = scramble(step, number_, world.size);
  dice_.seed = plan;
  const std::set<int> partners = {partner(step, 0), partner(step, 1), partner(step, 2)};
  for (Lane& lane : lanes_) lane.forget_freed_sends();
  for (int round = 0; round < kRounds; ++round) {
    exchange(lanes_[round % 2], partners, scramble(plan, round));
    if (round % 4 == 0) reduce(rally_.communicator(), step * kRounds + round / 4 * 2);
  }
  if (step % 4 == 0) pass_long_collectives(step);
  if (const int other = partner(step, 0); other != world.rank) {
    rally(other, plan);
    send_and_doubt(other);
    truncate(other, step % 2 ? 1000 : 900 * kKiB);
  }
}

// A message must arrive although its sender makes no further MPI call, even if its first path
// fails.
void Chatter::send_and_stay_away(int step) {
  const int other = partner(step, 0);
  if (other == world.rank) return;
  const int length = step % 2 ? 100 : kLongest;
  const std::string flag =
      "../arrived-" + std::to_string(step) + "-" + std::to_string(std::min(world.rank, other));
  if (world.rank < other) {
    rally_.send(other, 0, length, step % 2 ? Mode::kBlocking : Mode::kNonblocking);
    record_fact("P2", "arrived_while_its_sender_was_away", await_flag(flag, kPatienceSeconds), 1,
                1);
    rally_.wait_for_all();
  } else {
    rally_.receive({other, 0, length});
    raise_flag(flag);
  }
}

}  // namespace

// Pairs warm their paths up, and wait for the flag "go". Then each sends a message that it does not
// wait for, and `after` follows.
static void have_last_word(int length, void (*after)(Lane&)) {
  Lane& lane = *new Lane("words", 0);
  const int other = (world.rank + world.size / 2) % world.size;
  record_step(1);
  for (int i = 0; i < 300; ++i) {
    lane.post({other, 0, length});
    lane.send(other, 0, length, Mode::kNonblocking);
    lane.wait_for_all();
  }
  record_step(2);
  await_flag("go", 60);
  lane.send(other, 0, length, Mode::kFreed);
  lane.receive({other, 0, length});
  after(lane);
}

void run_last_short_words() {
  have_last_word(100, [](Lane&) {});
}

// The connections have no further use, but a recovery must find them drained.
void run_last_long_words() {
  have_last_word(70 * kKiB, [](Lane& lane) {
    CHECKED(MPI_Barrier, lane.communicator());
    constexpr int kBurst = 8;
    for (int i = 0; i < kBurst; ++i) lane.send(0, 1, 60 * kKiB, Mode::kNonblocking);
    if (world.rank == 0) sleep_for(0.2);
    for (int i = 0; world.rank == 0 && i < kBurst * world.size; ++i) {
      lane.receive({MPI_ANY_SOURCE, 1, 60 * kKiB});
    }
    lane.wait_for_all();
  });
}

// None is ever deleted: sends that were freed may be read until MPI_Finalize.
Sideline make_chatter() {
  return [chatter = new Chatter(0)](int step) { chatter->run(step); };
}

Sideline make_roaming_chatter() {
  return [chatter = new Chatter(0, 1)](int step) { chatter->run(step); };
}

Sideline make_absent_chatter() {
  return [chatter = new Chatter(0)](int step) {
    chatter->run(step);
    chatter->send_and_stay_away(step);
  };
}

Sideline make_chatter_threads() {
  return [first = new Chatter(1), second = new Chatter(2)](int step) {
    start_helper([=] { first->run(step); });
    start_helper([=] { second->run(step); });
  };
}

}  // namespace audit
