#include "rank/nearest_launcher.h"

#include <unistd.h>

#include "os/ancestors.h"
#include "os/kept_descriptor.h"
#include "os/local_socket.h"
#include "os/process_tree.h"
#include "pmi/client.h"
#include "pmi/meeting.h"
#include "pmi/pmix_launcher.h"
#include "shm/segment.h"

namespace sluice {
namespace {

// `mpiexec -pmi-port` passes on an outer launcher's variables and descriptors, and a container may
// hide which of the two is nearer.
bool has_foreign_pmi_port() {
  const char* const port = std::getenv("PMI_PORT");
  const char* const ours = std::getenv(pmi::kOwnPortVariable);
  if (!port || !*port || (ours && std::string_view(port) == ours)) return false;
  // A launcher that has itself inherited the port is the nearer one.
  const int socket = pmi::number_in(pmi::kSocketVariable).value_or(-1);
  return !pmi::could_be_a_launchers(socket) ||
         !os::was_started_with(os::peer_of(socket).pid, std::string("PMI_PORT=") + port);
}

// srun passes on an outer launcher's variables, but no descriptors. If it serves PMI itself, it
// sets PMI_JOBID to "JOB.STEP".
bool is_srun_without_pmi(pid_t launcher) {
  if (launcher == 0 || !os::is_slurmstepd(launcher)) return false;
  const char* const job = std::getenv("PMI_JOBID");
  const char* const step = std::getenv("SLURM_STEP_ID");
  return step && !(job && std::string_view(job).ends_with(std::string(".") + step));
}

}  // namespace

Launcher nearest_launcher() {
  const pid_t nearest = os::nearest_known_launcher();
  const bool names_pmi = std::getenv(pmi::kSocketVariable) != nullptr;
  const bool names_pmix = has_pmix_launcher();
  if (!names_pmi && !names_pmix && !std::getenv(shm::kRankVariable)) return Launcher::kNone;
  if (has_foreign_pmi_port()) return Launcher::kUnusable;
  // `sluice run` takes those two from its ranks, so whoever has set either is nearer.
  if (!names_pmi && !names_pmix) {
    const int segment = pmi::number_in(shm::kSegmentVariable).value_or(-1);
    if (!os::is_marked_as_ours(segment) && is_srun_without_pmi(nearest)) return Launcher::kUnusable;
    return Launcher::kSluiceRun;
  }
  const int socket = pmi::number_in(pmi::kSocketVariable).value_or(-1);
  // The launchers that serve PMIx pass on no descriptors.
  if (names_pmi && pmi::could_be_a_launchers(socket)) return Launcher::kPmi;
  if (names_pmix && !has_srun_passed_on_pmix()) return Launcher::kPmix;
  return names_pmi && !is_srun_without_pmi(nearest) ? Launcher::kPmi : Launcher::kUnusable;
}

}  // namespace sluice
