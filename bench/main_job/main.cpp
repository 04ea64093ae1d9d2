// The main job, in plain MPI. bench/README.md describes the workload.
#include <chrono>

#include "main_job/bystanders.h"
#include "main_job/report.h"

namespace bench {
namespace {

// `bystanders` is null except on the rank that starts and stops them.
void work(MPI_Comm workers, const Options& options, const Bystanders* bystanders, Report& report) {
  TimestepLoop loop(workers, options);
  loop.warm_up();
  if (bystanders != nullptr) bystanders->start();
  report.timings = loop.run_timed_steps();
  if (bystanders != nullptr) bystanders->stop();
  report.digest = loop.finish();
}

void work_or_stand_by(const Group& world, const Options& options, Report& report) {
  const Bystanders bystanders(world);
  const bool standing_by = bystanders.include(world.rank);
  MPI_Comm own_kind = MPI_COMM_NULL;
  MPI_Comm_split(world.comm, standing_by ? 1 : 0, world.rank, &own_kind);
  double longest_stall = 0;
  if (standing_by) {
    longest_stall = bystanders.play();
  } else {
    work(own_kind, options, world.rank == 0 ? &bystanders : nullptr, report);
  }
  MPI_Comm_free(&own_kind);
  report.longest_stall_seconds = world.maximum(longest_stall);
}

}  // namespace
}  // namespace bench

int main(int argc, char** argv) {
  using namespace bench;
  const auto launched = std::chrono::steady_clock::now();
  MPI_Init(&argc, &argv);
  const std::chrono::duration<double> initialized_at =
      std::chrono::system_clock::now().time_since_epoch();
  const Group world(MPI_COMM_WORLD);
  MPI_Barrier(world.comm);
  const std::chrono::duration<double> startup = std::chrono::steady_clock::now() - launched;

  const Options options = parse_options(argc, argv);
  Report report{.ranks = world.size};
  if (options.bystanders) {
    work_or_stand_by(world, options, report);
  } else {
    work(world.comm, options, nullptr, report);
  }
  report.startup_seconds = world.maximum(startup.count());
  if (options.launched_at > 0) {
    const double last_launch = world.maximum(options.launched_at);
    report.launch_seconds = world.maximum(initialized_at.count()) - last_launch;
  }
  report.peak_memory_bytes = world.maximum(peak_resident_bytes());
  if (world.rank == 0) print(report);
  MPI_Finalize();
}
