// A late collector with a full pool takes a burst in every kind of order. None may cost a round
// trip for each message, or a query to each sender for each message.
#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "../../../../../bench/receive_orders/order.h"
#include "side.h"

namespace sluice::testing {
namespace {

using bench::Order;
using bench::Result;

struct Shape {
  int senders = 0;
  int results = 0;  // from each
  std::size_t bytes = 0;
  bool has_pool_full_of_others = false;
  bool is_copied = true;           // or else each send waits for its receive
  bool arrives_in_rounds = false;  // so that the pool gets the first results of all senders
  std::size_t pool_bytes = 512 * kKiB;
};

class Job {
 public:
  Job(const Shape& shape, const Order& order) : shape_(shape), order_(order) {
    const std::size_t room_for_others = shape.has_pool_full_of_others * kMiB;
    const std::size_t copies =
        (shape.results * (shape.bytes + 512) + room_for_others) * shape.is_copied;
    sides_.emplace_back(0, shape.senders + 1, shape.pool_bytes);
    for (RankId rank = 1; rank <= shape.senders; ++rank) {
      sides_.emplace_back(rank, shape.senders + 1, kSmallestPool, copies);
    }
    const std::size_t others = shape.has_pool_full_of_others * (shape.pool_bytes / kOtherBytes + 1);
    for (std::size_t each = 0; each < others + 2 * shape.senders * (others > 0); ++each) {
      send(1 + each % shape.senders, kOtherContext, 0, kOtherBytes);
    }
    round_trip();
    for (int index = 0; index < shape.results; ++index) {
      if (shape.arrives_in_rounds) round_trip();
      for (RankId sender = 1; sender <= shape.senders; ++sender) {
        send(sender, context_of(index), tag_of(order, {sender, index}, shape.senders), shape.bytes,
             index);
      }
    }
    round_trip();
    collector().on_recovered();
    for (int late = 0; late < 4; ++late) round_trip();
    round_trips = 0;
  }

  void collect() {
    std::vector<int> counts(shape_.senders + 1, shape_.results);
    counts[0] = 0;
    const std::vector<Result> wanted = results_in(order_, counts, 1);
    for (const Result& each : wanted) receive(each);
    std::map<std::pair<RankId, ContextId>, int> earlier;
    for (std::size_t each = 0; each < wanted.size(); ++each) {
      const Received& got = received_[each];
      wait_until([&] { return got.request.done; });
      const Envelope& envelope = got.request.matched;
      int index = wanted[each].index;
      if (order_.tags == Order::Tags::kOne || order_.has_any_tag) {
        index = index % order_.communicators +
                order_.communicators * earlier[{envelope.source, envelope.context}]++;
      }
      ASSERT_EQ(got.label, (Label{envelope.source, index}));
    }
  }

  // Goes round all the results that are still missing, and receives those that a probe finds.
  void poll(int probes_per_round_trip) {
    int in_vain = 0;
    std::vector<int> counts(shape_.senders + 1, shape_.results);
    counts[0] = 0;
    for (std::vector<Result> missing = results_in(order_, counts, 1); !missing.empty();) {
      std::erase_if(missing, [&](const Result& each) {
        const Pattern pattern{each.sender, 0, tag_of(order_, each, shape_.senders)};
        const bool is_there = collector().probe(pattern).has_value();
        if (is_there) {
          receive(each);
        } else if (++in_vain % probes_per_round_trip == 0) {
          round_trip();
        } else {
          collector().pump();
        }
        return is_there;
      });
    }
  }

  int queries() const { return sides_[0].queries; }
  std::uint64_t bytes_resent() { return collector().counters().bytes_resent; }

  int round_trips = 0;

 private:
  static constexpr std::size_t kOtherBytes = 2 * kKiB;
  static constexpr ContextId kOtherContext = 100;
  using Label = std::array<int, 2>;  // a result begins with its sender and its index
  struct Received {
    ReceiveRequest request;
    Label label{};
  };

  Endpoint& collector() { return sides_[0].endpoint; }
  ContextId context_of(int index) const { return 2 * (index % order_.communicators); }

  void send(RankId sender, ContextId context, Tag tag, std::size_t bytes, int index = 0) {
    std::vector<std::byte>& data = data_.emplace_back(bytes);
    const Label label{sender, index};
    std::memcpy(data.data(), &label, sizeof label);
    sends_.push_back({.context = context,
                      .tag = tag,
                      .data = {data.data(), bytes},
                      .mode = SendMode::kBlocking});
    sides_[sender].endpoint.start(sends_.back());
  }

  void receive(const Result& wanted) {
    using enum Order::Call;
    Received& got = received_.emplace_back();
    Pattern& pattern = got.request.pattern;
    pattern = {order_.has_any_source ? kAnySource : wanted.sender, context_of(wanted.index),
               order_.has_any_tag ? kAnyTag : tag_of(order_, wanted, shape_.senders)};
    got.request.buffer = {reinterpret_cast<std::byte*>(&got.label), sizeof got.label};
    if (order_.probes_in_vain) {
      EXPECT_FALSE(collector().probe({.tag = 1'000'000 + static_cast<Tag>(received_.size())}));
    }
    std::optional<ClaimedMessage> claimed;
    std::optional<Envelope> found;
    if (order_.call == kMatchedProbe)
      wait_until([&] { return claimed = collector().claim(pattern); });
    if (order_.call == kProbe) wait_until([&] { return found = collector().probe(pattern); });
    if (found) pattern = {found->source, found->context, found->tag};
    claimed ? collector().start(got.request, *claimed) : collector().start(got.request);
    collector().pump();
    if (order_.call != kAllAtOnce) wait_until([&] { return got.request.done; });
  }

  void wait_until(auto condition) {
    for (const int began = round_trips; !condition(); round_trip()) {
      SLUICE_CHECK(round_trips < began + 1000);
    }
  }

  // Only the senders that have been sent something have anything to do.
  void round_trip() {
    const bool is_first = round_trips++ == 0;
    std::set<RankId> woken;
    sides_[0].pass_on([&](RankId rank) -> Side& { return sides_[*woken.insert(rank).first]; });
    for (RankId rank = 1; (is_first || received_.empty()) && rank <= shape_.senders; ++rank) {
      woken.insert(rank);
    }
    for (const RankId rank : woken) sides_[rank].pass_to(sides_[0]);
    collector().pump();
  }

  Shape shape_;
  Order order_;
  std::deque<std::vector<std::byte>> data_;
  std::deque<SendRequest> sends_;
  std::deque<Received> received_;
  std::deque<Side> sides_;
};

// Every choice of one word from each list.
std::vector<std::string> all_of(const std::vector<std::vector<std::string>>& lists) {
  std::vector<std::string> names{"by-sender"};
  for (const std::vector<std::string>& words : lists) {
    for (const std::string& name : std::exchange(names, {})) {
      for (const std::string& word : words) {
        names.push_back(name);
        if (!word.empty()) names.back().append("+").append(word);
      }
    }
  }
  return names;
}

struct Allowed {
  int messages_per_round_trip = 0;
  int queries_per_message = 0;
};

void expect_no_cliff(const Shape& shape, const std::vector<std::string>& orders, Allowed allowed) {
  const int messages = shape.senders * shape.results;
  for (const std::string& name : orders) {
    SCOPED_TRACE(name);
    Job job(shape, bench::order_named(name));
    const std::uint64_t before = job.bytes_resent();
    job.collect();
    EXPECT_LE((job.bytes_resent() - before) / shape.bytes, messages);
    EXPECT_LE(job.round_trips, messages / allowed.messages_per_round_trip);
    EXPECT_LE(job.queries(), messages * allowed.queries_per_message);
  }
}

class AnyOrder : public ::testing::TestWithParam<Shape> {};

TEST_P(AnyOrder, OfLoopsOverSendersAndTags) {
  expect_no_cliff(GetParam(),
                  all_of({{"", "round"},
                          {"", "senders-down+results-down", "senders-strided+results-strided"},
                          {"tags", "numbered"},
                          {"", "any-source"}}),
                  {8, 2});
}

TEST_P(AnyOrder, WithEachKindOfCall) {
  expect_no_cliff(GetParam(),
                  all_of({{"round+results-down"},
                          {"tags", "numbered+any-source", "communicators+any-tag",
                           "communicators+any-source", "any-source+any-tag"},
                          {"", "probe", "mprobe", "vain-probes"}}),
                  {8, 2});
}

TEST_P(AnyOrder, OfReceivesThatArePostedAtOnce) {
  expect_no_cliff(GetParam(),
                  all_of({{"shuffled+irecv"}, {"", "tags", "numbered"}, {"", "any-source"}}),
                  {6, 2});
}

// Nothing can foresee it, so a message that has no room here may cost a round trip.
TEST_P(AnyOrder, AtRandom) {
  const bool all_have_room = GetParam().bytes < 100;
  expect_no_cliff(GetParam(),
                  all_of({{"shuffled", "round+senders-random+results-random", "results-random"},
                          {"tags", "numbered"},
                          {"", "any-source"},
                          {"", "probe"}}),
                  {all_have_room ? 8 : 2, 2});
}

INSTANTIATE_TEST_SUITE_P(, AnyOrder,
                         ::testing::Values(Shape{256, 8, 2048}, Shape{256, 8, 2048, true},
                                           Shape{256, 8, 8, true}, Shape{2, 1024, 2048},
                                           Shape{2, 1024, 8, true},
                                           Shape{32, 64, 2048, true, false},
                                           Shape{32, 64, 2048, false, false}));

// The senders seem to have enough in the pool, so no grant goes ahead although there is room.
TEST(EarlierResultsInThePool, HideNoWaitForLaterOnes) {
  expect_no_cliff({.senders = 1000,
                   .results = 4,
                   .bytes = 6000,
                   .arrives_in_rounds = true,
                   .pool_bytes = 16 * kMiB},
                  all_of({{"round+results-strided"}, {"tags", "communicators+any-tag"}}), {32, 2});
}

TEST(PolledTags, CostFewQueriesEvenIfTheyAreThousands) {
  for (const std::size_t bytes : {8, 2048}) {
    const Shape shape{2, 4000, bytes, true};
    for (const int probes_per_round_trip : {1, 1000}) {
      Job job(shape, bench::order_named("round+numbered"));
      job.poll(probes_per_round_trip);
      EXPECT_LE(job.queries(), shape.senders * shape.results / 8)
          << bytes << " " << probes_per_round_trip;
    }
  }
}

TEST(UnusedPreviews, HoldUpNoGrantOnceTheProgramHasStoppedReceiving) {
  std::vector<std::byte> data(2 * kKiB);
  std::deque<SendRequest> sends;
  Side collector(0, 2, 512 * kKiB);
  Side sender(1);
  const auto settle = [&] {
    while (sender.pass_to(collector) || collector.pass_to(sender)) {
    }
  };
  for (int each = 0; each < 400; ++each) {
    sends.push_back({.tag = each < 300 ? 0 : 1, .data = {data.data(), data.size()}});
    sender.endpoint.start(sends.back());
  }
  settle();
  collector.endpoint.on_recovered();
  // The rest then fits into the pool.
  for (int each = 0; each < 220; ++each) {
    ReceiveRequest receive{{.source = 1, .tag = each < 30 ? 1 : 0}};
    collector.endpoint.start(receive);
    settle();
    ASSERT_TRUE(receive.done);
  }
  collector.clock += std::chrono::milliseconds(1);
  settle();
  EXPECT_TRUE(std::ranges::all_of(sends, &SendRequest::done));
}

// Each sender has more tags than it may list at once.
TEST(LongBacklogs, AreListedPieceByPiece) {
  expect_no_cliff({4, 12'000, 8, true},
                  {"round+numbered+any-source", "round+numbered+any-source+results-down"}, {8, 1});
}

}  // namespace
}  // namespace sluice::testing
