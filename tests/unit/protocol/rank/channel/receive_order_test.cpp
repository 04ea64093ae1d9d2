// A late collector with a full pool takes a burst in several orders. Each must cost few round
// trips.
#include <gtest/gtest.h>

#include <deque>

#include "side.h"

namespace sluice::testing {
namespace {

class FullCollector : public ::testing::Test {
 protected:
  static constexpr RankId kSenders = 256;
  static constexpr int kResults = 8;
  static constexpr int kFewRoundTrips = kSenders * kResults / 8;

  // Four times what the pool holds. A result is known by its size.
  void send_burst(bool has_tag_for_each_result) {
    sides_.emplace_back(0, kSenders + 1, 4 * kMiB);
    for (RankId sender = 1; sender <= kSenders; ++sender) {
      Endpoint& endpoint = sides_.emplace_back(sender, kSenders + 1).endpoint;
      for (int result = 0; result < kResults; ++result) {
        sends_.push_back({.tag = has_tag_for_each_result ? result : 0,
                          .data = {data_.data(), bytes_of(result)}});
        endpoint.start(sends_.back());
      }
    }
    round_trip();
    sides_[0].endpoint.on_recovered();
    for (int late = 0; late < 4; ++late) round_trip();
  }

  void receive(RankId source, Tag tag, int result) {
    ReceiveRequest& request =
        receives_.emplace_back(ReceiveRequest{.pattern = {.source = source, .tag = tag}});
    sides_[0].endpoint.start(request);
    sides_[0].endpoint.pump();
    for (int tries = 0; !request.done && tries < 10; ++tries) round_trip();
    EXPECT_EQ(request.matched.bytes, bytes_of(result));
  }

  int round_trips = 0;

 private:
  std::size_t bytes_of(int result) const { return data_.size() - result; }

  void round_trip() {
    ++round_trips;
    for (Side& side : sides_) side.pass_on([&](RankId rank) -> Side& { return sides_[rank]; });
  }

  std::vector<std::byte> data_{8 * kKiB};
  std::deque<SendRequest> sends_;
  std::deque<ReceiveRequest> receives_;
  std::deque<Side> sides_;
};

TEST_F(FullCollector, TakesSenderBySenderInFewRoundTrips) {
  send_burst(true);
  for (RankId sender = 1; sender <= kSenders; ++sender) {
    for (int result = 0; result < kResults; ++result) receive(sender, result, result);
  }
  EXPECT_LT(round_trips, kFewRoundTrips);
}

TEST_F(FullCollector, GoesRoundItsSendersInFewRoundTrips) {
  send_burst(false);
  for (int result = 0; result < kResults; ++result) {
    for (RankId sender = 1; sender <= kSenders; ++sender) receive(sender, 0, result);
  }
  EXPECT_LT(round_trips, kFewRoundTrips);
}

TEST_F(FullCollector, GoesRoundBackwardsForPairsOfResultsInFewRoundTrips) {
  send_burst(true);
  for (int first = 0; first < kResults; first += 2) {
    for (RankId sender = kSenders; sender >= 1; --sender) {
      for (const int result : {first, first + 1}) receive(sender, result, result);
    }
  }
  EXPECT_LT(round_trips, kFewRoundTrips);
}

TEST_F(FullCollector, TakesOneTagAfterAnotherInFewRoundTrips) {
  send_burst(true);
  for (int result = 0; result < kResults; ++result) {
    for (RankId sender = 1; sender <= kSenders; ++sender) receive(kAnySource, result, result);
  }
  EXPECT_LT(round_trips, kFewRoundTrips);
}

}  // namespace
}  // namespace sluice::testing
