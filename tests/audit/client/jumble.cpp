// Uneven and unusual traffic. Every rank can work out from the step who sends what to whom, so it
// can receive in any order and with any pattern, and the program is still sure to finish.
#include <algorithm>
#include <atomic>
#include <utility>

#include "any_way.h"
#include "exchange.h"
#include "lane.h"
#include "programs.h"
#include "record.h"
#include "sums.h"

namespace audit {
namespace {

// Around a slot of the pool, the smallest pool, and the longest message that is copied.
constexpr int kEdges[] = {0, 1, 7, 8, 160, 161, 416, 417, 15000, 16288, 65535, 65536, 65537};
constexpr int kLargestCopied = 64 * kKiB;
constexpr int kLargestTag = (1 << 30) - 1;
constexpr int kBufferedBytes = 16 * kMiB;
constexpr Mode kModes[] = {Mode::kNonblocking, Mode::kNonblocking, Mode::kNonblocking,
                           Mode::kSynchronous, Mode::kPersistent,  Mode::kFreed,
                           Mode::kBuffered};

enum Spread { kIncast, kAllToAll, kFountain, kDeepPair, kSkewed, kElephants, kSpreads };

int count_messages(uint64_t plan, int from, int to) {
  const int one = scramble(plan, 1) % world.size;
  const int other = scramble(plan, 2) % world.size;
  const uint64_t dice = scramble(plan, from, to);
  switch (plan % kSpreads) {
    case kIncast:
      return to == one || to == other ? dice % 12 : 0;
    case kAllToAll:
      return dice % world.size < 12 ? dice / 1024 % 3 : 0;
    case kFountain:
      return from == one ? dice % 12 : 0;
    case kDeepPair:
      return to != one ? 0 : from == other ? 700 : dice % 2;
    case kSkewed:
      return to == one ? 60 / (1 + (from + other) % world.size) : dice % 16 == 0;
    default:
      return to == one ? 3 : 0;
  }
}

Message plan_message(uint64_t plan, int from, int to, int index) {
  const uint64_t dice = scramble(plan, from * world.size + to, index);
  const int tags = plan % kSpreads == kDeepPair ? 1000 : 1 + plan / 8 % 5;
  const int tag = scramble(dice, 1) % tags;
  int length = dice % 2 ? kEdges[dice / 2 % std::size(kEdges)] : dice / 64 % (2 << dice / 2 % 18);
  if (plan % kSpreads == kDeepPair && index % 50) length %= 1500;
  if (plan % kSpreads == kElephants && dice / 8 % world.size == 0) length = dice / 64 % (3 * kMiB);
  return {from, tag % 2 ? kLargestTag - tag / 2 : tag, length};
}

class Jumble {
 public:
  explicit Jumble(int number)
      : number_(number),
        lane_("jumble" + std::to_string(number), 0),
        doubts_("doubt" + std::to_string(number), 2 * kLargestCopied) {}

  void run(int step);

 private:
  uint64_t roll() { return dice_.roll(); }
  uint64_t roll_shape() { return dice_.roll_shape(); }
  void send_all();
  void send_and_doubt();

  int number_;
  Lane lane_;
  Lane doubts_;
  uint64_t plan_ = 0;
  Dice dice_;
  std::vector<Message> expected_;
};

void Jumble::send_all() {
  for (int peer = 0; peer < world.size; ++peer) {
    for (int i = 0; i < count_messages(plan_, world.rank, peer); ++i) {
      const Message message = plan_message(plan_, world.rank, peer, i);
      Mode mode = kModes[roll() % std::size(kModes)];
      if (mode == Mode::kBuffered && message.length > 2 * kLargestCopied) mode = Mode::kFreed;
      lane_.send(peer, message.tag, message.length, mode, roll_shape());
    }
    for (int i = 0; i < count_messages(plan_, peer, world.rank); ++i) {
      expected_.push_back(plan_message(plan_, peer, world.rank, i));
    }
  }
}

// Sends are cancelled while their receiver posts receives, and then it is told how many stand.
void Jumble::send_and_doubt() {
  const int collector = scramble(plan_, 1) % world.size;
  int posted = 0;
  int standing = 0;
  for (int i = 0; i < 4; ++i) {
    const Mode mode = roll() % 3 ? Mode::kNonblocking : Mode::kSynchronous;
    doubts_.send(collector, i, kEdges[roll() % std::size(kEdges)], mode, roll_shape());
    if (roll() % 3 == 0) sleep_for(0.0003);
    for (int n = roll() % 4; world.rank == collector && n > 0; --n, ++posted) doubts_.post({});
    standing += roll() % 3 == 0 || !doubts_.cancel_latest_send();
  }
  CHECKED(MPI_Allreduce, MPI_IN_PLACE, &standing, 1, MPI_INT, MPI_SUM, doubts_.communicator());
  if (world.rank != collector) return;
  for (; posted < standing; ++posted) doubts_.post({});
  for (; standing > 0; --standing) doubts_.wait_for_any_receive();
  while (doubts_.has_receives()) doubts_.cancel_earliest_receive();
}

void Jumble::run(int step) {
  plan_ = scramble(step, number_, world.size);
  dice_.seed = plan_;
  lane_.forget_freed_sends();
  MPI_Comm group;
  CHECKED(MPI_Comm_dup, lane_.communicator(), &group);
  send_all();
  // All of this happens while pools are full, and some ranks come to it late.
  if (roll() % world.size < 2) sleep_for(0.005);
  std::list<Exchange> exchanges;
  for (int i = step % 8 ? 1 : 6; i > 0; --i) {
    exchanges.emplace_back("exchange" + std::to_string(number_), group, scramble(plan_, 3, i));
  }
  if (step % 2) subtract(group, step);
  CHECKED(MPI_Comm_free, &group);
  send_and_doubt();
  receive_in_any_way(lane_, dice_, std::exchange(expected_, {}));
  lane_.wait_for_all();
  doubts_.wait_for_all();
  for (; !exchanges.empty(); exchanges.pop_back()) exchanges.back().finish();
}

void attach_buffer() { CHECKED(MPI_Buffer_attach, new char[kBufferedBytes], kBufferedBytes); }

// One thread of every rank makes blocking sends, for which two threads of a collector compete on
// the same communicator. Those two then have a jumble each.
class Threads {
 public:
  void start(int step) {
    const int collector = scramble(step) % world.size;
    unclaimed_ = world.rank == collector ? kShared * world.size : 0;
    start_helper([=, this] {
      for (int i = 0; i < kShared; ++i) {
        const uint64_t dice = scramble(step, world.rank, i);
        shared_.send(collector, i % 2, kEdges[dice % std::size(kEdges)], Mode::kBlocking,
                     dice / 16);
      }
    });
    start_helper([=, this] {
      while (unclaimed_-- > 0) first_reader_.match_and_receive({});
      first_jumble_.run(step);
    });
    start_helper([=, this] {
      while (unclaimed_-- > 0) second_reader_.receive({});
      second_jumble_.run(step);
    });
  }

 private:
  static constexpr int kShared = 4;
  Lane shared_{"shared", 2 * kLargestCopied};
  Lane first_reader_{shared_, 1};
  Lane second_reader_{shared_, 2};
  Jumble first_jumble_{1};
  Jumble second_jumble_{2};
  std::atomic<int> unclaimed_ = 0;
};

}  // namespace

// Neither is ever deleted: sends that were freed may be read until MPI_Finalize.
Sideline make_jumble() {
  attach_buffer();
  return [jumble = new Jumble(0)](int step) { jumble->run(step); };
}

Sideline make_threads() {
  attach_buffer();
  return [threads = new Threads](int step) { threads->start(step); };
}

}  // namespace audit
