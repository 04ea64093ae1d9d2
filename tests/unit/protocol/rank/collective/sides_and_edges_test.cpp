// The collectives between two sides, and those along the edges of a graph, finish without buffering
// and with little room for pending transfers, and give the right answer in every placement.
#include "protocol/rank/collective/inter.h"

#include <gtest/gtest.h>

#include "test_data.h"
#include "test_job.h"

namespace sluice::collective {
namespace {

constexpr Tuning kCramped{.short_bytes = 32,
                          .segment_bytes = 256,
                          .slice_bytes = 16,
                          .window = 2,
                          .run_ahead = 3,
                          .send_mode = SendMode::kSynchronous};

View view_of(Words& words) {
  return {reinterpret_cast<std::byte*>(words.data()), words.size() * kWord};
}

Blocks blocks_of(Words& words, int count) {
  return {{view_of(words).data(), view_of(words).bytes()}, count};
}

void append(Words& words, const Words& more) {
  words.insert(words.end(), more.begin(), more.end());
}

// What one rank passes to a collective, and should be left with.
struct Part {
  Words input;
  Words expected;
  Words output = Words(expected.size());
  Blocks input_blocks = {};
  Blocks output_blocks = {};
};

class TwoSides {
 public:
  TwoSides(int lower, int upper, int nodes)
      : lower_(lower),
        size_(lower + upper),
        job_({.shape = {size_, nodes}, .tuning = kCramped, .boundary = lower}) {}

  void check(const std::function<Part(RankRange own, RankRange other, int rank)>& part_of,
             const std::function<Step(Operation&, Part&)>& algorithm) {
    std::vector<Part> parts;
    parts.reserve(size_);
    for (int rank = 0; rank < size_; ++rank) {
      const RankRange lower{0, lower_};
      const RankRange upper{lower_, size_};
      const RankRange other = rank < lower_ ? upper : lower;
      Part& part = parts.emplace_back(part_of(rank < lower_ ? lower : upper, other, rank));
      part.input_blocks = blocks_of(part.input, other.size());
      part.output_blocks = blocks_of(part.output, other.size());
    }
    ASSERT_TRUE(job_.run([&](Operation& op) { return algorithm(op, parts[op.self()]); }));
    for (const Part& part : parts) ASSERT_EQ(part.output, part.expected);
  }

 private:
  int lower_;
  int size_;
  TestJob job_;
};

void for_several_sides(const std::function<void(TwoSides&)>& test) {
  for (const int lower : {1, 2, 5, 12}) {
    for (const int upper : {1, 3, 10}) {
      for (const int nodes : {1, 2, lower + upper}) {
        SCOPED_TRACE(testing::Message() << lower << " and " << upper << " on " << nodes);
        TwoSides sides(lower, upper, nodes);
        test(sides);
      }
    }
  }
}

TEST(CollectivesBetweenSides, ReductionsCombineInTheOrderOfOneSide) {
  Mixing mixing;
  for_several_sides([&](TwoSides& sides) {
    for (const std::size_t count : {0, 60, 240}) {
      const auto sums = [&](RankRange other) {
        return reference_reduction(0, other.size(), count);
      };
      sides.check(
          [&](RankRange own, RankRange other, int rank) {
            return Part{words_from(rank - own.first, count), sums(other)};
          },
          [&](Operation& op, Part& part) {
            return inter::allreduce(op, view_of(part.input), view_of(part.output), mixing);
          });
      sides.check(
          [&](RankRange own, RankRange other, int rank) {
            return Part{words_from(rank - own.first, count), rank == 0 ? sums(other) : Words()};
          },
          [&](Operation& op, Part& part) {
            const int beside = op.self() == 0 ? inter::kSelfIsRoot : inter::kRootIsBeside;
            return inter::reduce(op, view_of(part.input), view_of(part.output), mixing,
                                 op.team().own_side().contains(0) ? beside : 0);
          });
      std::deque<Partition> shares;
      sides.check(
          [&](RankRange own, RankRange other, int rank) {
            const Words all = sums(other);
            const std::size_t share = count / own.size();
            const auto first = all.begin() + (rank - own.first) * share;
            return Part{words_from(rank - own.first, count), Words(first, first + share)};
          },
          [&](Operation& op, Part& part) {
            return inter::reduce_scatter(op, view_of(part.input), view_of(part.output),
                                         shares.emplace_back(part.output.size() * kWord), mixing);
          });
    }
  });
}

TEST(CollectivesBetweenSides, EveryBlockReachesTheOtherSide) {
  for_several_sides([&](TwoSides& sides) {
    for (const std::size_t count : {0, 1, 9}) {
      sides.check(
          [&](RankRange, RankRange other, int rank) {
            Words all;
            for (int at = other.first; at < other.end; ++at) append(all, words_from(at, count));
            return Part{words_from(rank, count), all};
          },
          [&](Operation& op, Part& part) {
            return inter::allgather(op, view_of(part.input), part.output_blocks);
          });
      sides.check(
          [&](RankRange, RankRange other, int rank) {
            Words sent;
            Words received;
            for (int at = other.first; at < other.end; ++at) {
              append(sent, words_from(rank, count, at));
              append(received, words_from(at, count, rank));
            }
            return Part{sent, received};
          },
          [&](Operation& op, Part& part) {
            return inter::alltoall(op, part.input_blocks, part.output_blocks);
          });
    }
  });
}

TEST(CollectivesAlongEdges, RandomGraphsWithLoopsAndParallelEdges) {
  for (unsigned seed = 1; seed <= 60; ++seed) {
    std::mt19937 random(seed);
    const int size = 1 + static_cast<int>(seed % 13);
    std::vector<std::vector<int>> sources(size);
    std::vector<std::vector<int>> destinations(size);
    for (unsigned edge = 0; edge < 3 * seed; ++edge) {
      const int source = static_cast<int>(random() % size);
      const int destination = static_cast<int>(random() % size);
      destinations[source].push_back(destination);
      sources[destination].push_back(source);
    }
    std::deque<Part> parts;
    std::vector<Neighbourhood> neighbourhoods;
    for (int rank = 0; rank < size; ++rank) {
      std::ranges::shuffle(sources[rank], random);
      Words sent;
      Words received;
      std::vector<int> sent_to(size);
      std::vector<int> received_from(size);
      for (const int to : destinations[rank]) sent.push_back(mix(mix(rank, to), sent_to[to]++));
      for (const int from : sources[rank]) {
        received.push_back(mix(mix(from, rank), received_from[from]++));
      }
      Part& part = parts.emplace_back(Part{sent, received});
      part.input_blocks = blocks_of(part.input, static_cast<int>(sent.size()));
      part.output_blocks = blocks_of(part.output, static_cast<int>(received.size()));
      neighbourhoods.emplace_back(rank, size, Neighbourhood::in_order(sources[rank]),
                                  Neighbourhood::in_order(destinations[rank]));
    }
    TestJob job({.shape = {size, (size + 2) / 3}, .tuning = kCramped, .seed = seed});
    const auto exchange = [&](Operation& op) {
      const Part& part = parts[op.self()];
      return neighbour_alltoall(op, neighbourhoods[op.self()], part.input_blocks,
                                part.output_blocks);
    };
    ASSERT_TRUE(job.run(exchange, 4)) << "seed " << seed;
    for (const Part& part : parts) ASSERT_EQ(part.output, part.expected) << "seed " << seed;
  }
}

}  // namespace
}  // namespace sluice::collective
