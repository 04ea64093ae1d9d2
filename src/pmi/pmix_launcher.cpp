#include "pmi/pmix_launcher.h"

#include <fmt/format.h>
#include <unistd.h>

#include "os/ancestors.h"
#include "os/process_environment.h"
#include "pmi/meeting.h"

namespace sluice {
namespace {

pid_t parent_of(pid_t process) {
  constexpr std::string_view kParent = "PPid:";
  std::ifstream status(fmt::format("/proc/{}/status", process));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(kParent)) return std::stoi(line.substr(kParent.size()));
  }
  return 0;
}

bool belongs_to_our_task(pid_t process) {
  const auto shares = [process](const char* name) {
    return os::variable_of(process, name) == std::getenv(name);
  };
  return shares(kPmixNamespaceVariable) && shares(pmi::kPmixRankVariable);
}

}  // namespace

bool has_pmix_launcher() {
  const char* name = std::getenv(kPmixNamespaceVariable);
  return name != nullptr && pmi::number_in(pmi::kPmixRankVariable) &&
         !std::string_view(name).starts_with(pmi::kPosedNamespacePrefix);
}

// Slurm's namespaces are "slurm.pmix.JOB.STEP".
bool has_srun_passed_on_pmix() {
  const std::optional<int> step = pmi::number_in("SLURM_STEP_ID");
  if (!step || !os::is_slurmstepd(find_pmix_launcher())) return false;
  const std::string_view name = std::getenv(kPmixNamespaceVariable);
  return !name.starts_with("slurm") || !name.ends_with(fmt::format(".{}", *step));
}

pid_t find_pmix_launcher() {
  pid_t ancestor = getppid();
  while (belongs_to_our_task(ancestor)) ancestor = parent_of(ancestor);
  return ancestor;
}

}  // namespace sluice
