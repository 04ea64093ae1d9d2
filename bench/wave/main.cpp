// A wave solver in plain MPI: each step swaps four faces, updates the field and ends with a sum.
// Its digest covers every bit of the last field, so it must be the same on every library.
#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>

#include "common/command_line.h"
#include "wave/block.h"

namespace bench {
namespace {

constexpr int kWarmupSteps = 50;

class Solver {
 public:
  Solver(MPI_Comm grid, int edge, int threads, bool overlaps)
      : grid_(grid), overlaps_(overlaps), block_(edge, place_in(grid), threads) {
    MPI_Cart_shift(grid, 0, 1, &faces_[0].neighbour, &faces_[1].neighbour);
    MPI_Cart_shift(grid, 1, 1, &faces_[2].neighbour, &faces_[3].neighbour);
    for (Face& face : faces_) {
      face.outgoing.resize(block_.cells_of_a_face());
      face.incoming.resize(block_.cells_of_a_face());
    }
  }

  void step() {
    std::array<MPI_Request, 2 * Block::kFaces> requests{};
    const int cells = static_cast<int>(block_.cells_of_a_face());
    for (int i = 0; i < Block::kFaces; ++i) {
      MPI_Irecv(faces_[i].incoming.data(), cells, MPI_FLOAT, faces_[i].neighbour, i ^ 1, grid_,
                &requests[i]);
    }
    for (int i = 0; i < Block::kFaces; ++i) {
      if (faces_[i].neighbour != MPI_PROC_NULL) block_.pack(i, faces_[i].outgoing);
      MPI_Isend(faces_[i].outgoing.data(), cells, MPI_FLOAT, faces_[i].neighbour, i, grid_,
                &requests[Block::kFaces + i]);
    }
    if (overlaps_) block_.update_inside();
    MPI_Waitall(requests.size(), requests.data(), MPI_STATUSES_IGNORE);
    for (int i = 0; i < Block::kFaces; ++i) {
      if (faces_[i].neighbour != MPI_PROC_NULL) block_.unpack(i, faces_[i].incoming);
    }
    if (!overlaps_) block_.update_inside();
    block_.update_rim();
    block_.end_step();
    double sum = block_.sample();
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, grid_);
    if (!std::isfinite(sum)) wrong_answer("the field has blown up");
  }

  [[nodiscard]] std::uint64_t digest() const {
    std::uint64_t digest = block_.digest();
    MPI_Allreduce(MPI_IN_PLACE, &digest, 1, MPI_UINT64_T, MPI_SUM, grid_);
    return digest;
  }

 private:
  struct Face {
    int neighbour = MPI_PROC_NULL;
    std::vector<float> outgoing;
    std::vector<float> incoming;
  };

  static std::array<int, 2> place_in(MPI_Comm grid) {
    std::array<int, 2> place{};
    MPI_Cart_coords(grid, Group(grid).rank, 2, place.data());
    return place;
  }

  MPI_Comm grid_;
  bool overlaps_;
  Block block_;
  std::array<Face, Block::kFaces> faces_;
};

MPI_Comm make_grid() {
  const int ranks = Group(MPI_COMM_WORLD).size;
  const std::array<int, 2> sides{ranks / grid_width(ranks), grid_width(ranks)};
  const std::array<int, 2> wraps{};
  MPI_Comm grid = MPI_COMM_NULL;
  MPI_Cart_create(MPI_COMM_WORLD, 2, sides.data(), wraps.data(), /*reorder=*/1, &grid);
  return grid;
}

void print_figures(std::vector<double> steps, std::uint64_t digest) {
  std::ranges::sort(steps);
  const double seconds = std::accumulate(steps.begin(), steps.end(), 0.0);
  const nlohmann::ordered_json figures{
      {"steps", steps.size()},
      {"timesteps_per_hour", static_cast<double>(steps.size()) * 3600 / seconds},
      {"step_p50_ms", percentile(steps, 50) * 1e3},
      {"step_p99_ms", percentile(steps, 99) * 1e3},
      {"digest", fmt::format("{:016x}", digest)}};
  fmt::print("{}\n", figures.dump());
  std::fflush(stdout);
}

}  // namespace
}  // namespace bench

int main(int argc, char** argv) {
  using namespace bench;
  // MPI is not up yet, so the threads come from where OpenMP's users set them.
  const char* const setting = std::getenv("OMP_NUM_THREADS");
  const int threads = setting != nullptr ? std::max(std::atoi(setting), 1) : 1;
  int provided = 0;
  MPI_Init_thread(&argc, &argv, threads > 1 ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &provided);
  int edge = 32;
  int steps = 1000;
  bool overlaps = false;
  CLI::App app("A 3-D acoustic wave solver. With OMP_NUM_THREADS each rank has threads.");
  app.option_defaults()->always_capture_default()->take_last();
  app.add_option("--edge", edge, "Of each rank's cube, in cells")->check(CLI::Range(8, 1000));
  app.add_option("--steps", steps, "Timed steps")->check(CLI::PositiveNumber);
  app.add_flag("--overlap", overlaps, "Update the inside while the faces travel");
  parse_or_exit(app, argc, argv);

  MPI_Comm grid = make_grid();
  Solver solver(grid, edge, threads, overlaps);
  for (int i = 0; i < kWarmupSteps; ++i) solver.step();
  std::vector<double> seconds(steps);
  for (double& each : seconds) {
    const double began = MPI_Wtime();
    solver.step();
    each = MPI_Wtime() - began;
  }
  const std::uint64_t digest = solver.digest();
  if (Group(grid).rank == 0) print_figures(std::move(seconds), digest);
  MPI_Comm_free(&grid);
  MPI_Finalize();
}
