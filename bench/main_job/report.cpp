#include "main_job/report.h"

#include <algorithm>
#include <cmath>
#include <fstream>
#include <nlohmann/json.hpp>
#include <numeric>

namespace bench {
namespace {

using Json = nlohmann::ordered_json;

Json figures_of(const Report& report) {
  const Timings& timings = report.timings;
  std::vector<double> steps = timings.step_seconds;
  std::ranges::sort(steps);
  const double seconds = std::accumulate(steps.begin(), steps.end(), 0.0);
  const auto step_count = static_cast<double>(steps.size());
  const double collected_mb = static_cast<double>(timings.intake.bytes) / 1e6;
  Json figures{
      {"ranks", report.ranks},
      {"steps", steps.size()},
      {"seconds", seconds},
      {"timesteps_per_hour", step_count * 3600 / seconds},
      {"step_p50_ms", percentile(steps, 50) * 1e3},
      {"step_p99_ms", percentile(steps, 99) * 1e3},
      {"step_max_ms", steps.back() * 1e3},
      {"burst_mb", collected_mb / step_count},
      {"intake_receiving_mb_s", collected_mb / timings.intake.receiving_seconds},
      {"intake_burst_mb_s", collected_mb / timings.intake.burst_seconds},
      {"compute_ms", timings.phases.compute / step_count * 1e3},
      {"halo_ms", timings.phases.halo / step_count * 1e3},
      {"results_ms", timings.phases.results / step_count * 1e3},
      {"reduction_ms", timings.phases.reduction / step_count * 1e3},
      {"peak_memory_mb", report.peak_memory_bytes / 1e6},
      {"startup_s", report.startup_seconds},
      {"digest", fmt::format("{:016x}", report.digest)},
  };
  if (report.longest_stall_seconds) {
    figures["longest_stall_ms"] = *report.longest_stall_seconds * 1e3;
  }
  if (report.launch_seconds) figures["launch_to_init_s"] = *report.launch_seconds;
  return figures;
}

}  // namespace

// Not getrusage, which also counts the launcher that this process was forked from.
double peak_resident_bytes() {
  std::ifstream status("/proc/self/status");
  double kibibytes = 0;
  for (std::string word; status >> word;) {
    if (word == "VmHWM:") status >> kibibytes;
  }
  return kibibytes * 1024;
}

void print(const Report& report) {
  const Json figures = figures_of(report);
  const auto figure = [&](const char* name) { return figures.at(name).get<double>(); };
  fmt::print("{} ranks, {} steps in {:.2f} s, every byte checked\n", report.ranks,
             report.timings.step_seconds.size(), figure("seconds"));
  fmt::print("  timesteps per hour  {:.0f}\n", figure("timesteps_per_hour"));
  fmt::print("  step time           p50 {:.3f} ms, p99 {:.3f} ms, max {:.3f} ms\n",
             figure("step_p50_ms"), figure("step_p99_ms"), figure("step_max_ms"));
  fmt::print("  busiest collector   {:.2f} MB a step: {:.0f} MB/s receiving, {:.0f} MB/s overall\n",
             figure("burst_mb"), figure("intake_receiving_mb_s"), figure("intake_burst_mb_s"));
  fmt::print("  its mean step       compute {:.3f} ms, halo {:.3f}, results {:.3f}, sum {:.3f}\n",
             figure("compute_ms"), figure("halo_ms"), figure("results_ms"), figure("reduction_ms"));
  if (report.longest_stall_seconds) {
    fmt::print("  bystanders          stalled for at most {:.1f} ms\n", figure("longest_stall_ms"));
  }
  fmt::print("  peak memory         {:.1f} MB in the largest rank\n", figure("peak_memory_mb"));
  fmt::print("  start-up            {:.3f} s\n", figure("startup_s"));
  fmt::print("  digest              {:016x}\n", report.digest);
  fmt::print("{}\n", figures.dump());
  std::fflush(stdout);
}

}  // namespace bench
