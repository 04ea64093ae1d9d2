// Micro-benchmarks in plain MPI, with every answer checked. See bench/README.md.
#include <map>
#include <nlohmann/json.hpp>

#include "common/command_line.h"
#include "micro/benchmarks.h"

namespace bench {
namespace {

// The name of a figure ends in its unit.
using Figures = std::map<std::string, double>;
using Benchmark = Figures (*)(const Trial&);

Figures large_sizes(const Trial& trial) {
  Figures figures;
  for (const std::size_t kib : {64, 65, 128, 256, 1024, 4096, 16384}) {
    figures[fmt::format("pingpong_{:05}k_us", kib)] =
        ping_pong_one_way_seconds(trial, kib * 1024) * 1e6;
    figures[fmt::format("stream_{:05}k_mb_s", kib)] =
        stream_bytes_per_second(trial, kib * 1024) / 1e6;
  }
  return figures;
}

// clang-format off
const std::map<std::string, Benchmark> kBenchmarks{
    {"pingpong", [](const Trial& trial) -> Figures {
       return {{"pingpong_8b_us", ping_pong_one_way_seconds(trial, 8) * 1e6},
               {"pingpong_8k_us", ping_pong_one_way_seconds(trial, 8192) * 1e6}};
     }},
    {"stream", [](const Trial& trial) -> Figures {
       return {{"stream_1m_mb_s", stream_bytes_per_second(trial, kMebibyte) / 1e6}};
     }},
    {"all-streams", [](const Trial& trial) -> Figures {
       return {{"all_streams_1m_mb_s", all_streams_bytes_per_second(trial, kMebibyte) / 1e6}};
     }},
    {"large-sizes", large_sizes},
    {"small-collectives", [](const Trial& trial) -> Figures {
       return {{"allreduce_8b_us", small_allreduce_seconds(trial) * 1e6},
               {"barrier_us", barrier_seconds(trial) * 1e6}};
     }},
    {"solver", [](const Trial& trial) -> Figures {
       return {{"solver_step_us", solver_step_seconds(trial) * 1e6},
               {"allreduce_8b_us", small_allreduce_seconds(trial) * 1e6}};
     }},
    {"halo", [](const Trial& trial) -> Figures {
       return {{"halo_ms", grid_halo_seconds(trial) * 1e3}};
     }},
    {"halo-after-alltoall", [](const Trial& trial) -> Figures {
       meet_every_rank(trial.group);
       return {{"halo_after_alltoall_ms", grid_halo_seconds(trial) * 1e3}};
     }},
    {"large-collectives", [](const Trial& trial) -> Figures {
       return {{"allreduce_1m_ms", allreduce_seconds(trial, kMebibyte) * 1e3},
               {"broadcast_1m_ms", broadcast_seconds(trial, kMebibyte) * 1e3},
               {"allgather_1m_ms", allgather_seconds(trial, kMebibyte) * 1e3}};
     }},
    {"idle", [](const Trial& trial) -> Figures {
       const IdleLoad load = idle_load(trial);
       return {{"idle_rank_percent", load.rank * 100}, {"idle_daemon_percent", load.daemon * 100}};
     }},
};
// clang-format on

}  // namespace
}  // namespace bench

int main(int argc, char** argv) {
  using namespace bench;
  MPI_Init(&argc, &argv);
  Trial trial{.group = Group(MPI_COMM_WORLD), .seconds = 0.5};
  std::vector<std::string> chosen;
  CLI::App app("Micro-benchmarks of an MPI library.");
  app.add_option("benchmarks", chosen)->required()->check(CLI::IsMember(kBenchmarks));
  app.add_option("--seconds", trial.seconds, "Roughly how long each figure is measured for")
      ->capture_default_str()
      ->check(CLI::PositiveNumber);
  app.callback([&] {
    if (trial.group.size < 2) throw CLI::ValidationError("micro needs at least 2 ranks");
  });
  parse_or_exit(app, argc, argv);

  Figures figures;
  for (const std::string& name : chosen) figures.merge(kBenchmarks.at(name)(trial));
  if (trial.group.rank == 0) {
    for (const auto& [name, value] : figures) fmt::print("{:20} {:10.3f}\n", name, value);
    fmt::print("{}\n", nlohmann::json(figures).dump());
    std::fflush(stdout);
  }
  MPI_Finalize();
}
