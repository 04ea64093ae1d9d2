#include "growth/cases.h"

#include <algorithm>

#include "common/payload.h"

namespace bench {
namespace {

// One block for each of some ranks. `key_of` says what each must hold.
class Blocks {
 public:
  Blocks(int count, int bytes) : count_(count), bytes_(bytes), data_(count_ * bytes_) {}

  std::byte* data() { return data_.data(); }
  Blocks& fill(auto key_of) {
    for (std::size_t index = 0; index < count_; ++index) fill_payload(block(index), key_of(index));
    return *this;
  }
  void check(auto key_of) {
    for (std::size_t index = 0; index < count_; ++index) {
      if (!check_payload(block(index), key_of(index))) wrong_answer("block {} is altered", index);
    }
  }

 private:
  std::span<std::byte> block(std::size_t index) { return {data() + index * bytes_, bytes_}; }

  std::size_t count_;
  std::size_t bytes_;
  std::vector<std::byte> data_;
};

auto keys(int turn, int first = 0) {
  return [=](std::size_t index) { return derive(turn, first + index); };
}
int next(const Group& world) { return (world.rank + 1) % world.size; }
int previous(const Group& world) { return (world.rank + world.size - 1) % world.size; }

void expect(bool is_right) {
  if (!is_right) wrong_answer("a result is not what it should be");
}

// Rank r gives r + turn in every element.
std::vector<std::int64_t> terms(const Group& world, int turn, int bytes) {
  return std::vector<std::int64_t>(std::max(bytes / 8, 1), world.rank + turn);
}
void expect_sums(const std::vector<std::int64_t>& sums, std::int64_t ranks, int turn) {
  expect(std::ranges::count(sums, ranks * (ranks - 1) / 2 + ranks * turn) == std::ssize(sums));
}

void barrier(const Group& world, int, int) { MPI_Barrier(world.comm); }

void broadcast(const Group& world, int turn, int bytes) {
  Blocks block(1, bytes);
  if (world.rank == 0) block.fill(keys(turn));
  MPI_Bcast(block.data(), bytes, MPI_BYTE, 0, world.comm);
  block.check(keys(turn));
}

void reduce(const Group& world, int turn, int bytes) {
  const auto own = terms(world, turn, bytes);
  auto sums = own;
  MPI_Reduce(own.data(), sums.data(), static_cast<int>(own.size()), MPI_INT64_T, MPI_SUM, 0,
             world.comm);
  if (world.rank == 0) expect_sums(sums, world.size, turn);
}

void allreduce(const Group& world, int turn, int bytes) {
  auto sums = terms(world, turn, bytes);
  MPI_Allreduce(MPI_IN_PLACE, sums.data(), static_cast<int>(sums.size()), MPI_INT64_T, MPI_SUM,
                world.comm);
  expect_sums(sums, world.size, turn);
}

void scan(const Group& world, int turn, int bytes) {
  auto sums = terms(world, turn, bytes);
  MPI_Scan(MPI_IN_PLACE, sums.data(), static_cast<int>(sums.size()), MPI_INT64_T, MPI_SUM,
           world.comm);
  expect_sums(sums, world.rank + 1, turn);
}

void reduce_scatter(const Group& world, int turn, int bytes) {
  auto share = terms(world, turn, bytes);
  const std::vector<std::int64_t> own(share.size() * world.size, share[0]);
  MPI_Reduce_scatter_block(own.data(), share.data(), static_cast<int>(share.size()), MPI_INT64_T,
                           MPI_SUM, world.comm);
  expect_sums(share, world.size, turn);
}

void gather(const Group& world, int turn, int bytes) {
  Blocks all(world.rank == 0 ? world.size : 0, bytes);
  MPI_Gather(Blocks(1, bytes).fill(keys(turn, world.rank)).data(), bytes, MPI_BYTE, all.data(),
             bytes, MPI_BYTE, 0, world.comm);
  all.check(keys(turn));
}

void scatter(const Group& world, int turn, int bytes) {
  Blocks own(1, bytes);
  MPI_Scatter(Blocks(world.rank == 0 ? world.size : 0, bytes).fill(keys(turn)).data(), bytes,
              MPI_BYTE, own.data(), bytes, MPI_BYTE, 0, world.comm);
  own.check(keys(turn, world.rank));
}

void allgather(const Group& world, int turn, int bytes) {
  Blocks all(world.size, bytes);
  MPI_Allgather(Blocks(1, bytes).fill(keys(turn, world.rank)).data(), bytes, MPI_BYTE, all.data(),
                bytes, MPI_BYTE, world.comm);
  all.check(keys(turn));
}

void alltoall(const Group& world, int turn, int bytes) {
  Blocks sent(world.size, bytes);
  Blocks received(world.size, bytes);
  sent.fill([&](std::size_t peer) { return derive(turn, world.rank, peer); });
  MPI_Alltoall(sent.data(), bytes, MPI_BYTE, received.data(), bytes, MPI_BYTE, world.comm);
  received.check([&](std::size_t peer) { return derive(turn, peer, world.rank); });
}

void ring_by_alltoallv(const Group& world, int turn, int bytes) {
  std::vector<int> sent(world.size);
  std::vector<int> expected(world.size);
  const std::vector<int> offsets(world.size);
  sent[next(world)] = expected[previous(world)] = bytes;
  Blocks block(1, bytes);
  MPI_Alltoallv(Blocks(1, bytes).fill(keys(turn, world.rank)).data(), sent.data(), offsets.data(),
                MPI_BYTE, block.data(), expected.data(), offsets.data(), MPI_BYTE, world.comm);
  block.check(keys(turn, previous(world)));
}

void incast(const Group& world, int turn, int bytes) {
  Blocks block(1, bytes);
  if (world.rank != 0) {
    MPI_Send(block.fill(keys(turn, world.rank)).data(), bytes, MPI_BYTE, 0, turn, world.comm);
  }
  for (int left = world.size - 1; world.rank == 0 && left > 0; --left) {
    MPI_Status status;
    MPI_Recv(block.data(), bytes, MPI_BYTE, MPI_ANY_SOURCE, turn, world.comm, &status);
    block.check(keys(turn, status.MPI_SOURCE));
  }
}

void duplicate(const Group& world, int, int) {
  MPI_Comm copy = MPI_COMM_NULL;
  MPI_Comm_dup(world.comm, &copy);
  expect(Group(copy).rank == world.rank);
  MPI_Comm_free(&copy);
}

void split(const Group& world, int, int) {
  MPI_Comm half = MPI_COMM_NULL;
  MPI_Comm_split(world.comm, world.rank % 2, world.rank, &half);
  expect(Group(half).rank == world.rank / 2);
  MPI_Comm_free(&half);
}

void ring_as_graph(const Group& world, int, int) {
  const int degree = 1;
  int target = next(world);
  int source = -1;
  MPI_Comm ring = MPI_COMM_NULL;
  MPI_Dist_graph_create(world.comm, 1, &world.rank, &degree, &target, MPI_UNWEIGHTED, MPI_INFO_NULL,
                        0, &ring);
  MPI_Dist_graph_neighbors(ring, 1, &source, MPI_UNWEIGHTED, 1, &target, MPI_UNWEIGHTED);
  expect(source == previous(world) && target == next(world));
  MPI_Comm_free(&ring);
}

void put_in_new_window(const Group& world, int turn, int bytes) {
  Blocks exposed(1, bytes);
  Blocks own(1, bytes);
  own.fill(keys(turn, world.rank));
  MPI_Win window = MPI_WIN_NULL;
  MPI_Win_create(exposed.data(), bytes, 1, MPI_INFO_NULL, world.comm, &window);
  MPI_Win_fence(0, window);
  MPI_Put(own.data(), bytes, MPI_BYTE, next(world), 0, bytes, MPI_BYTE, window);
  MPI_Win_fence(0, window);
  MPI_Win_free(&window);
  exposed.check(keys(turn, previous(world)));
}

}  // namespace

const std::vector<Case>& all_cases() {
  using enum Need;
  static const std::vector<Case> cases{{"barrier", kConstant, barrier},
                                       {"bcast", kConstant, broadcast},
                                       {"reduce", kConstant, reduce},
                                       {"allreduce", kConstant, allreduce},
                                       {"scan", kConstant, scan},
                                       {"gather", kConstant, gather},
                                       {"scatter", kConstant, scatter},
                                       {"incast", kConstant, incast},
                                       {"dup", kConstant, duplicate},
                                       {"graph", kConstant, ring_as_graph},
                                       {"window", kConstant, put_in_new_window},
                                       {"split", kLinear, split},
                                       {"reduce_scatter", kLinear, reduce_scatter},
                                       {"allgather", kLinear, allgather},
                                       {"sparse_alltoallv", kLinear, ring_by_alltoallv},
                                       {"alltoall", kLinear, alltoall}};
  return cases;
}

}  // namespace bench
