#include "rank/hidden_launcher.h"

#include <unistd.h>

#include <array>

#include "os/ancestors.h"
#include "os/process_environment.h"

namespace sluice {
namespace {

constexpr std::array kSizeVariables{"PMI_SIZE", "OMPI_COMM_WORLD_SIZE"};

std::optional<std::string> job_size_for(pid_t process) {
  for (const char* name : kSizeVariables) {
    if (auto size = os::variable_of(process, name)) return size;
  }
  // An mpiexec may itself run in a step of Slurm's, so that comes last.
  std::optional<std::string> tasks = os::variable_of(process, "SLURM_STEP_NUM_TASKS");
  if (tasks && os::is_in_a_slurm_jobs_own_shell()) return std::nullopt;
  return tasks;
}

bool may_be_one_of_several_ranks() {
  if (job_size_for(getpid()) == "1") return false;
  bool has_peers = false;
  for (const pid_t ancestor : os::ancestors_of(getpid())) {
    if (os::is_launcher(ancestor)) return !os::is_orphan_of_a_rank_of(ancestor);
    if (os::is_marked_as_rank(ancestor)) return false;  // the rank has started a tool
    const std::optional<std::string> size = job_size_for(ancestor);
    if (!has_peers && size == "1") return false;
    has_peers |= size.has_value();
  }
  return has_peers;
}

}  // namespace

void refuse_to_run_alone_below_a_launcher() {
  if (!may_be_one_of_several_ranks()) return;
  throw std::runtime_error(
      "something between the launcher and the program has cleared the environment; pass on the "
      "variables and descriptors, or put `sluice run -n 1 --local-nodes 1` before a program that "
      "is to run alone");
}

}  // namespace sluice
