// A few alltoalls, timed from a barrier to the last rank's end. Every byte is checked.
#include <nlohmann/json.hpp>
#include <vector>

#include "common/command_line.h"
#include "common/payload.h"

namespace bench {
namespace {

void exchange(const Group& world, int round, int bytes) {
  const auto block_bytes = static_cast<std::size_t>(bytes);
  std::vector<std::byte> sent(block_bytes * world.size);
  std::vector<std::byte> received(sent.size());
  const auto block = [&](std::span<std::byte> all, int peer) {
    return all.subspan(block_bytes * peer, block_bytes);
  };
  for (int peer = 0; peer < world.size; ++peer) {
    fill_payload(block(sent, peer), derive(round, world.rank, peer));
  }
  MPI_Alltoall(sent.data(), bytes, MPI_BYTE, received.data(), bytes, MPI_BYTE, world.comm);
  for (int peer = 0; peer < world.size; ++peer) {
    if (!check_payload(block(received, peer), derive(round, peer, world.rank))) {
      wrong_answer("round {}: the block from rank {} is altered", round, peer);
    }
  }
}

}  // namespace
}  // namespace bench

int main(int argc, char** argv) {
  using namespace bench;
  MPI_Init(&argc, &argv);
  int rounds = 2;
  int bytes = 60'000;
  CLI::App app("Times a few alltoalls, and checks every byte.");
  app.option_defaults()->always_capture_default();
  app.add_option("--rounds", rounds, "How many")->check(CLI::PositiveNumber);
  app.add_option("--bytes", bytes, "From each rank to each")->check(CLI::PositiveNumber);
  parse_or_exit(app, argc, argv);

  const Group world(MPI_COMM_WORLD);
  MPI_Barrier(world.comm);
  const double start = MPI_Wtime();
  for (int round = 0; round < rounds; ++round) exchange(world, round, bytes);
  const double seconds = world.maximum(MPI_Wtime() - start);
  if (world.rank == 0) {
    fmt::print("{}\n", nlohmann::json{{"seconds", seconds}}.dump());
    std::fflush(stdout);
  }
  MPI_Finalize();
}
