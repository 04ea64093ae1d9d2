#include "rank/nearest_launcher.h"

#include <unistd.h>

#include <algorithm>

#include "os/ancestors.h"
#include "os/local_socket.h"
#include "os/process_environment.h"
#include "os/process_state.h"
#include "pmi/client.h"
#include "rank/hosted/pmix_launcher.h"
#include "shm/segment.h"

namespace sluice {
namespace {

// MPICH's mpiexec passes on all of its variables and descriptors, so an outer launcher's would
// still work. This is its process if it is the nearest launcher, and otherwise 0.
pid_t nearest_if_mpichs() {
  const pid_t launcher = os::nearest_known_launcher();
  return launcher != 0 && os::name_of(launcher) == "hydra_pmi_proxy" ? launcher : 0;
}

bool was_passed_on_by(pid_t launcher, const char* variable) {
  return launcher != 0 && os::variable_of(launcher, variable) == std::getenv(variable);
}

// By its other end, since two launchers may choose the same number.
bool was_passed_on_by(pid_t launcher, int socket) {
  return launcher != 0 && pmi::could_be_a_launchers(socket) &&
         std::ranges::count(os::ancestors_of(launcher), os::peer_of(socket).pid) > 0;
}

}  // namespace

Launcher nearest_launcher() {
  const pid_t mpiexec = nearest_if_mpichs();
  const bool names_pmi = std::getenv(pmi::kSocketVariable) != nullptr;
  const bool names_pmix = has_pmix_launcher();
  // `sluice run` takes those two from its ranks, so whoever has set either is nearer.
  if (!names_pmi && !names_pmix) {
    if (!std::getenv(shm::kRankVariable)) return Launcher::kNone;
    return was_passed_on_by(mpiexec, shm::kRankVariable) ? Launcher::kUnusable
                                                         : Launcher::kSluiceRun;
  }
  const int socket = pmi::number_in(pmi::kSocketVariable).value_or(-1);
  const bool has_pmi = names_pmi && !was_passed_on_by(mpiexec, socket);
  const bool has_pmix = names_pmix && !was_passed_on_by(mpiexec, kPmixNamespaceVariable) &&
                        !has_srun_passed_on_pmix();
  // The launchers that serve PMIx pass on no descriptors.
  if (has_pmi && (!has_pmix || pmi::could_be_a_launchers(socket))) return Launcher::kPmi;
  return has_pmix ? Launcher::kPmix : Launcher::kUnusable;
}

}  // namespace sluice
