#include "launch/job_name.h"

#include <fmt/chrono.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>

#include "pmi/client.h"

namespace sluice::launch {
namespace {

std::string value_of(const char* variable, const char* prefix = "") {
  const char* const value = std::getenv(variable);
  return value && *value ? std::string(prefix) + value : "";
}

std::string schedulers_job_id() {
  for (const char* variable : {"SLURM_JOB_ID", "PBS_JOBID"}) {
    if (std::string id = value_of(variable); !id.empty()) return id;
  }
  // The jobs of an array have one id there.
  const std::string index = value_of("LSB_JOBINDEX", "_");
  return value_of("LSB_JOBID") + (index == "_0" ? "" : index);
}

std::string name_of_this_launch(bool is_whole_step) {
  std::string name = schedulers_job_name();
  if (is_whole_step) return name;
  return fmt::format("{}{}{:%Y%m%d-%H%M%S}-{}", name, name.empty() ? "" : "-",
                     fmt::gmtime(std::time(nullptr)), getpid());
}

}  // namespace

std::string schedulers_job_name() { return schedulers_job_id() + value_of("SLURM_STEP_ID", "."); }

std::string expand_job_name(std::string path, std::string users_name, bool is_whole_step) {
  std::string name =
      users_name.empty() ? name_of_this_launch(is_whole_step) : std::move(users_name);
  std::ranges::replace(name, '/', '_');
  for (std::size_t at = 0; (at = path.find("%j", at)) != std::string::npos; at += name.size())
    path.replace(at, 2, name);
  return path;
}

std::string report_path_under_another_launcher() {
  // Each of srun's tasks runs one MPI program, but it may run an mpiexec any number of times.
  const bool is_whole_step = std::getenv("SLURM_STEP_ID") && !std::getenv("MPI_LOCALRANKID") &&
                             !std::getenv("OMPI_COMM_WORLD_RANK");
  return expand_job_name(pmi::setting_in("SLUICE_REPORT"), pmi::setting_in("SLUICE_JOB_NAME"),
                         is_whole_step);
}

}  // namespace sluice::launch
