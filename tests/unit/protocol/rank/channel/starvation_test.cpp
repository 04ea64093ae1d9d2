// The job of e2e's no_sender_starves, in virtual time. No sender waits for a processor here, so the
// collector can run at full speed to the end, and be faster than a real one.
#include <gtest/gtest.h>

#include <deque>

#include "side.h"

namespace sluice::testing {
namespace {

using namespace std::chrono_literals;

constexpr RankId kRanks = 8;
constexpr int kFew = 10;
constexpr std::size_t kResultBytes = 8 * kKiB;
constexpr Tag kResult = 1;
constexpr Tag kMarker = 2;

bool is_greedy(RankId rank) { return rank == 1 || rank == kRanks - 1; }

// Rank 1 is beside the collector and answers at once. The others answer once in each round trip.
class Job {
 public:
  Job(std::size_t pool_bytes, Duration round_trip) : round_trip_(round_trip) {
    sides_.emplace_back(0, kRanks, pool_bytes);
    for (RankId sender = 1; sender < kRanks; ++sender) sides_.emplace_back(sender, kRanks);
  }

  void queue_results(RankId sender, int results) {
    for (int i = 0; i < results; ++i) start_send(sender, kResult, kResultBytes);
    start_send(sender, kMarker, 8);
    pass_time(round_trip_);
    sides_[0].endpoint.on_recovered();
    receive(sender, kMarker, round_trip_);
  }

  RankId receive(RankId source, Tag tag, Duration pace) {
    ReceiveRequest& request =
        receives_.emplace_back(ReceiveRequest{.pattern = {.source = source, .tag = tag}});
    sides_[0].endpoint.start(request);
    const Time limit = now_ + 1s;
    for (pass_time(pace); !request.done && now_ < limit;) pass_time(std::max<Duration>(pace, 1us));
    SLUICE_CHECK(request.done);
    return request.matched.source;
  }

 private:
  void start_send(RankId sender, Tag tag, std::size_t bytes) {
    sends_.push_back({.tag = tag, .data = {data_.data(), bytes}});
    sides_[sender].endpoint.start(sends_.back());
  }

  void pass_time(Duration time) {
    now_ += time;
    const bool far_ones_answer = now_ >= next_far_answer_;
    if (far_ones_answer) next_far_answer_ = now_ + round_trip_;
    for (Side& side : sides_) side.clock = now_;
    for (RankId rank = 0; rank < (far_ones_answer ? kRanks : 2); ++rank) {
      while (sides_[rank].pass_on([&](RankId other) -> Side& { return sides_[other]; })) {
      }
    }
  }

  Duration round_trip_;
  Time now_ = Time{} + 1h;
  Time next_far_answer_ = now_;
  std::vector<std::byte> data_{kResultBytes};
  std::deque<SendRequest> sends_;
  std::deque<ReceiveRequest> receives_;
  std::deque<Side> sides_;
};

void expect_that_none_starves(std::size_t pool_bytes, Duration round_trip, Duration pace) {
  const int many = static_cast<int>(2 * pool_bytes / kResultBytes) + 10'000;
  Job job(pool_bytes, round_trip);
  for (const bool greedy : {true, false}) {
    for (RankId sender = 1; sender < kRanks; ++sender) {
      if (is_greedy(sender) == greedy) job.queue_results(sender, greedy ? many : kFew);
    }
  }
  int awaited = (kRanks - 3) * kFew;
  const int total = 2 * many + awaited;
  for (int i = 0; i < total / 2 && awaited > 0; ++i) {
    if (!is_greedy(job.receive(kAnySource, kResult, pace))) --awaited;
  }
  EXPECT_EQ(awaited, 0) << "pool " << pool_bytes << ", round trip " << round_trip.count() << " ns, "
                        << pace.count() << " ns for each result";
}

TEST(Starvation, ModestSendersNeedNotWaitForLongBacklogsHoweverFastTheCollectorIs) {
  for (const std::size_t pool_bytes : {256 * kKiB, 64 * kMiB}) {
    for (const Duration round_trip : {0us, 200us}) {
      for (const Duration pace : {300ns, 3'000ns, 500'000ns}) {
        expect_that_none_starves(pool_bytes, round_trip, pace);
      }
    }
  }
}

// Such a rank reads its inbox only if a receive has to wait.
TEST(Starvation, ARankThatLivesOnItsOwnMessagesStillWaitsForItsInboxAtTimes) {
  for (const bool receives_first : {false, true}) {
    for (const bool has_unread : {false, true}) {
      std::deque<SendRequest> sends;
      ReceiveRequest receive;
      Side side(0);
      side.has_unread = has_unread;
      do {
        receive = {};
        if (receives_first) side.endpoint.start(receive);
        side.endpoint.start(sends.emplace_back());
        if (!receives_first) side.endpoint.start(receive);
      } while (receive.done && sends.size() < 1000);
      EXPECT_EQ(sends.size() < 100, has_unread);
      while (side.pass_to(side)) {
      }
      EXPECT_TRUE(receive.done);
    }
  }
}

// Rank 1's results fill the pool. Rank 2's batches overflow what is left, and rank 3 then always
// has another one on its way.
TEST(Starvation, AHeldOriginIsServedBesideAnOpenOne) {
  std::vector<std::byte> data(60'000);
  std::deque<SendRequest> sends;
  std::deque<ReceiveRequest> receives;
  std::deque<Side> sides;
  for (RankId rank = 0; rank < 4; ++rank) sides.emplace_back(rank, 4, 2 * kMiB);
  const auto send = [&](RankId sender, ContextId context, std::size_t bytes, int count) {
    for (; count > 0; --count) {
      sends.push_back({.context = context, .data = {data.data(), bytes}});
      sides[sender].endpoint.start(sends.back());
    }
    for (int trips = 0; trips < 4; ++trips) {
      for (Side& side : sides) side.pass_on([&](RankId other) -> Side& { return sides[other]; });
    }
  };
  send(1, 0, data.size(), 40);
  sides[0].endpoint.on_recovered();
  send(3, kWindowContext, 8, 2);
  send(2, kWindowContext, data.size(), 6);
  int of_the_held_one = 0;
  for (int served = 0; served < 200; ++served) {
    ReceiveRequest& desk = receives.emplace_back(ReceiveRequest{{.context = kWindowContext}});
    sides[0].endpoint.start(desk);
    send(3, kWindowContext, 8, 1);
    ASSERT_TRUE(desk.done);
    of_the_held_one += desk.matched.source == 2;
  }
  EXPECT_EQ(of_the_held_one, 6);
}

}  // namespace
}  // namespace sluice::testing
