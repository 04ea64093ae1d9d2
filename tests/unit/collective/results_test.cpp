// Every collective gives the right answer for every team size, placement and algorithm.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <numeric>

#include "test_data.h"
#include "test_job.h"

namespace sluice::collective {
namespace {

// Reaches with a few words the algorithms that are meant for megabytes or thousands of ranks.
constexpr Tuning kMiniature{.short_bytes = 32,
                            .local_radix = 3,
                            .machine_radix = 2,
                            .doubling_ranks = 40,
                            .segment_bytes = 1024,
                            .slice_bytes = 16,
                            .piece_bytes = 40,
                            .crossing_bytes = 12,
                            .fan_out_bytes = 40,
                            .bundled_gather_bytes = 16,
                            .bundled_allgather_bytes = 16,
                            .bundled_alltoall_bytes = 16,
                            .window = 2,
                            .run_ahead = 3};

// One job, and the choices that a program could make for each call in it.
class Trial {
 public:
  explicit Trial(const JobPlan& plan) : job_(plan), size_(job_.size()), random_(plan.seed) {}

  void broadcast(std::size_t count) {
    const int root = choose(size_);
    const auto data = memories([&](int rank) { return words_from(rank, count); });
    run([&](Operation& op) { return collective::broadcast(op, data[op.self()]->buffer(), root); });
    for (const auto& memory : data) ASSERT_EQ(memory->words(), words_from(root, count));
  }

  void reduce(std::size_t elements) {
    Operands with = operands(elements);
    const int root = choose(size_);
    run([&](Operation& op) {
      return collective::reduce(op, with.input(op), op.self() == root ? with.output(op) : View(),
                                with.mixing, root);
    });
    ASSERT_EQ(with.outputs[root]->words(), reference_reduction(0, size_, with.count));
    for (int rank = 0; rank < size_; ++rank) {
      ASSERT_EQ(with.inputs[rank]->words(), words_from(rank, with.count));
    }
  }

  void allreduce(std::size_t elements) {
    Operands with = operands(elements);
    run([&](Operation& op) {
      return collective::allreduce(op, with.input(op), with.output(op), with.mixing);
    });
    const Words expected = reference_reduction(0, size_, with.count);
    for (const auto& output : with.outputs) ASSERT_EQ(output->words(), expected);
  }

  void reduce_scatter(std::size_t elements) {
    Operands with = operands(elements);
    std::vector<std::uint64_t> offsets{0, with.count * kWord};
    for (int cut = 1; cut < size_; ++cut) {
      offsets.push_back(choose(elements + 1) * with.mixing.element_bytes());
    }
    std::ranges::sort(offsets);
    const Partition shares(offsets);
    const auto share = [&](int rank) {
      return View(with.outputs[rank]->buffer()).part(0, shares.bytes(rank));
    };
    run([&](Operation& op) {
      return collective::reduce_scatter(op, with.input(op), share(op.self()), shares, with.mixing);
    });
    const Words all = reference_reduction(0, size_, with.count);
    for (int rank = 0; rank < size_; ++rank) {
      ASSERT_EQ(Memory::words_in(share(rank)), Words(all.begin() + offsets[rank] / kWord,
                                                     all.begin() + offsets[rank + 1] / kWord));
    }
  }

  void scan(std::size_t elements) {
    Operands with = operands(elements);
    const bool inclusive = choose(2);
    run([&](Operation& op) {
      return (inclusive ? collective::scan : exclusive_scan)(op, with.input(op), with.output(op),
                                                             with.mixing);
    });
    for (int rank = 0; rank < size_; ++rank) {
      const int end = std::max(1, rank + inclusive);  // rank 0's output starts as its input
      ASSERT_EQ(with.outputs[rank]->words(), reference_reduction(0, end, with.count));
    }
  }

  void gather(std::size_t count) {
    const int root = choose(size_);
    const Counts counts = block_counts(count);
    const auto own = memories([&](int rank) { return words_from(rank, counts.of(rank)); });
    const auto all = blocks(counts, 0, [](int) { return -1; });
    run([&](Operation& op) {
      return collective::gather(op, own[op.self()]->buffer(),
                                op.self() == root ? all->blocks : none_, root, counts.uniform);
    });
    for (int rank = 0; rank < size_; ++rank) ASSERT_EQ(all->words(rank), own[rank]->words());
  }

  void scatter(std::size_t count) {
    const int root = choose(size_);
    const Counts counts = block_counts(count);
    const auto own = memories([&](int rank) { return Words(counts.of(rank)); });
    const auto all = blocks(counts, 0, [](int rank) { return rank; });
    run([&](Operation& op) {
      return collective::scatter(op, op.self() == root ? all->blocks : none_,
                                 own[op.self()]->buffer(), root, counts.uniform);
    });
    for (int rank = 0; rank < size_; ++rank) ASSERT_EQ(own[rank]->words(), all->words(rank));
  }

  void allgather(std::size_t count) {
    const Counts counts = block_counts(count);
    const auto own = memories([&](int rank) { return words_from(rank, counts.of(rank)); });
    std::vector<std::unique_ptr<BlockMemory>> all;
    for (int rank = 0; rank < size_; ++rank)
      all.push_back(blocks(counts, 0, [](int) { return -1; }));
    run([&](Operation& op) {
      return collective::allgather(op, own[op.self()]->buffer(), all[op.self()]->blocks);
    });
    for (const auto& result : all) {
      for (int rank = 0; rank < size_; ++rank) ASSERT_EQ(result->words(rank), own[rank]->words());
    }
  }

  void alltoall(std::size_t count) {
    const Counts counts = block_counts(count);
    const bool in_place = choose(2);
    std::vector<std::unique_ptr<BlockMemory>> inputs;
    std::vector<std::unique_ptr<BlockMemory>> outputs;
    for (int rank = 0; rank < size_; ++rank) {
      const auto name = [&](int target) { return rank * size_ + target; };
      inputs.push_back(blocks(counts, rank, name));
      outputs.push_back(blocks(counts, rank, name));
    }
    run([&](Operation& op) {
      return collective::alltoall(op, (in_place ? outputs : inputs)[op.self()]->blocks,
                                  outputs[op.self()]->blocks);
    });
    for (int rank = 0; rank < size_; ++rank) {
      for (int source = 0; source < size_; ++source) {
        ASSERT_EQ(outputs[rank]->words(source), inputs[source]->words(rank));
      }
    }
  }

 private:
  using Memories = std::vector<std::unique_ptr<Memory>>;

  struct Operands {
    Mixing mixing;
    std::size_t count;
    bool in_place;
    Memories inputs;
    Memories outputs;

    View input(Operation& op) const { return (in_place ? outputs : inputs)[op.self()]->buffer(); }
    View output(Operation& op) const { return outputs[op.self()]->buffer(); }
  };

  struct Counts {
    std::size_t typical;
    bool uniform;

    // The same both ways between two ranks, as an alltoall in place needs.
    std::size_t of(int rank, int other = 0) const {
      return uniform ? typical : typical * ((rank + other) % 3) + (rank * other) % 2;
    }
  };

  struct BlockMemory {
    Memory memory;
    Blocks blocks;

    Words words(int rank) const { return Memory::words_in(blocks.block(rank)); }
  };

  int choose(std::size_t choices) { return static_cast<int>(random_() % choices); }

  Memories memories(const std::function<Words(int)>& words_of) {
    Memories result;
    for (int rank = 0; rank < size_; ++rank) {
      result.push_back(std::make_unique<Memory>(words_of(rank), choose(3) == 0));
    }
    return result;
  }

  Operands operands(std::size_t elements) {
    const std::size_t element_words = choose(2) ? 1 : 3;
    const auto own = [&](int rank) { return words_from(rank, elements * element_words); };
    return {Mixing(element_words), elements * element_words, choose(2) == 0, memories(own),
            memories(own)};
  }

  Counts block_counts(std::size_t typical) { return {typical, choose(2) == 0}; }

  // Uneven blocks may have gaps between them.
  std::unique_ptr<BlockMemory> blocks(const Counts& counts, int owner,
                                      const std::function<int(int)>& name_of) {
    const std::size_t gap = counts.uniform ? 0 : choose(2);
    Words words;
    std::vector<std::size_t> starts;
    for (int rank = 0; rank < size_; ++rank) {
      starts.push_back(words.size());
      std::ranges::copy(words_from(name_of(rank), counts.of(rank, owner) + gap),
                        std::back_inserter(words));
    }
    std::unique_ptr<BlockMemory> result(new BlockMemory{Memory(words, choose(3) == 0)});
    std::vector<Buffer> parts;
    for (int rank = 0; rank < size_; ++rank) {
      parts.push_back(result->memory.part(starts[rank], counts.of(rank, owner)));
    }
    result->blocks = counts.uniform ? Blocks(result->memory.buffer(), size_) : Blocks(parts);
    return result;
  }

  void run(const TestJob::Program& program) {
    ASSERT_TRUE(job_.run(program));
    for (int rank = 0; rank < size_; ++rank) ASSERT_EQ(job_.mismatch(rank), Mismatch::kNone);
  }

  TestJob job_;
  int size_;
  std::mt19937 random_;
  Blocks none_;
};

struct Kind {
  const char* name;
  void (Trial::*check)(std::size_t count);
  bool has_blocks;
};

class CollectiveResults : public testing::TestWithParam<Kind> {
 protected:
  static void check(const JobPlan& plan, std::initializer_list<std::size_t> counts) {
    Trial trial(plan);
    for (const std::size_t count : counts) {
      if (HasFailure()) return;
      SCOPED_TRACE(fmt::format("{} ranks on {} machines, count {}, seed {}", plan.shape.ranks,
                               plan.shape.nodes, count, plan.seed));
      (trial.*GetParam().check)(count);
    }
  }
};

TEST_P(CollectiveResults, EverySmallTeamAndPlacement) {
  unsigned seed = 0;
  for (int ranks = 1; ranks <= 40; ++ranks) {
    for (const int nodes : {1, std::min(ranks, 3), (ranks + 4) / 5, ranks}) {
      JobPlan plan{{ranks, nodes}, kMiniature, {}, 64 * kKiB, 64, ++seed};
      if ((ranks + seed) % 2 == 0) plan.tuning.send_mode = SendMode::kSynchronous;
      check(plan, {0, 1, 2, 7, GetParam().has_blocks ? 1U : 150U});
      check({.shape = {ranks, nodes}, .seed = ++seed}, {1});
    }
  }
}

TEST_P(CollectiveResults, ShuffledSubsetsOfTheJobInTheSmallestPool) {
  for (unsigned seed = 1; seed <= 20; ++seed) {
    JobPlan plan{{30, 4}, kMiniature, std::vector<RankId>(30), kSmallestPool, 512, seed};
    std::iota(plan.members.begin(), plan.members.end(), 0);
    std::ranges::shuffle(plan.members, std::mt19937(seed));
    plan.members.resize(5 + seed);
    check(plan, {1, 2, 60});
  }
}

// These allow wide rounds of halving, and a ring for each place in a site.
TEST_P(CollectiveResults, SitesOfOneSize) {
  unsigned seed = 0;
  for (const JobShape& shape : {JobShape{32, 4}, {16, 16}, {24, 3}, {32, 1}, {48, 12}, {24, 2}}) {
    for (const SendMode mode : {SendMode::kBlocking, SendMode::kSynchronous}) {
      JobPlan plan{shape, kMiniature, {}, 64 * kKiB, 64, ++seed};
      plan.tuning.local_radix = 8;
      plan.tuning.machine_radix = 4;
      plan.tuning.send_mode = mode;
      check(plan, {11, GetParam().has_blocks ? 20U : 333U});
    }
  }
}

TEST_P(CollectiveResults, RealSizesOfMessage) {
  for (const JobShape& shape : {JobShape{2, 1}, {7, 2}}) {
    check({shape}, {1100, 9000, GetParam().has_blocks ? 20'000U : 150'000U});
  }
}

TEST_P(CollectiveResults, LargeTeams) {
  const bool quadratic = GetParam().has_blocks || GetParam().check == &Trial::scan;
  const JobShape uneven = quadratic ? JobShape{131, 29} : JobShape{4096, 1000};
  check({uneven}, {1, 3});
  check({{129, 1}}, {1, quadratic ? 33U : 3000U});
  check({{200, 25}, kMiniature}, {quadratic ? 3U : 300U});
}

INSTANTIATE_TEST_SUITE_P(, CollectiveResults,
                         testing::Values(Kind{"Broadcast", &Trial::broadcast, false},
                                         Kind{"Reduce", &Trial::reduce, false},
                                         Kind{"Allreduce", &Trial::allreduce, false},
                                         Kind{"ReduceScatter", &Trial::reduce_scatter, false},
                                         Kind{"Scan", &Trial::scan, false},
                                         Kind{"Gather", &Trial::gather, true},
                                         Kind{"Scatter", &Trial::scatter, true},
                                         Kind{"Allgather", &Trial::allgather, true},
                                         Kind{"Alltoall", &Trial::alltoall, true}),
                         [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace sluice::collective
