#include "rank/nearest_launcher.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>

#include "os/ancestors.h"
#include "os/kept_descriptor.h"
#include "os/local_socket.h"
#include "os/process_environment.h"
#include "os/process_state.h"
#include "pmi/client.h"
#include "rank/hosted/pmix_launcher.h"
#include "shm/segment.h"

namespace sluice {
namespace {

// MPICH's mpiexec passes on all of its variables and descriptors, so an outer launcher's would
// still work. This gives 0 for any other launcher.
pid_t if_mpichs(pid_t launcher) {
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

// `sluice run` gives one address for PMI_PORT and PMIx, which only a nearer launcher would part.
// This shows that launcher also where a container hides it.
bool has_pmi_port_been_replaced() {
  const char* const port = std::getenv("PMI_PORT");
  const char* const server = std::getenv("PMIX_SERVER_URI2");
  return port && server && std::string_view(server).starts_with("sluice.") &&
         !std::string_view(server).ends_with(port);
}

// MPICH's mpiexec leaves its tasks the socket at which it listens for its hosts.
bool is_listening_for_tcp(int descriptor) {
  const auto option = [descriptor](int name) {
    int value = 0;
    socklen_t length = sizeof value;
    return getsockopt(descriptor, SOL_SOCKET, name, &value, &length) == 0 ? value : -1;
  };
  return option(SO_ACCEPTCONN) == 1 && option(SO_PROTOCOL) == IPPROTO_TCP &&
         fcntl(descriptor, F_GETFD) == 0;
}

// srun passes on an outer launcher's variables, but no descriptors. If it serves PMI itself, it
// sets PMI_JOBID to "JOB.STEP".
bool is_srun_without_pmi(pid_t launcher) {
  if (launcher == 0 || os::name_of(launcher) != "slurmstepd") return false;
  const char* const job = std::getenv("PMI_JOBID");
  const char* const step = std::getenv("SLURM_STEP_ID");
  return step && !(job && std::string_view(job).ends_with(std::string(".") + step));
}

}  // namespace

bool is_below_a_hidden_pmi_port(int lowest_descriptor) {
  if (!std::getenv("PMI_PORT") || !std::getenv("HYDI_CONTROL_FD")) return false;
  if (os::nearest_known_launcher() != 0) return false;
  constexpr int kDescriptorsToTry = 256;  // each is the lowest that was free
  for (int each = lowest_descriptor; each < lowest_descriptor + kDescriptorsToTry; ++each) {
    if (is_listening_for_tcp(each)) return true;
  }
  return false;
}

Launcher nearest_launcher() {
  const pid_t nearest = os::nearest_known_launcher();
  const pid_t mpiexec = if_mpichs(nearest);
  const bool names_pmi = std::getenv(pmi::kSocketVariable) != nullptr;
  const bool names_pmix = has_pmix_launcher();
  // `sluice run` takes those two from its ranks, so whoever has set either is nearer.
  if (!names_pmi && !names_pmix) {
    if (!std::getenv(shm::kRankVariable)) return Launcher::kNone;
    if (has_pmi_port_been_replaced()) return Launcher::kUnusable;
    const int segment = pmi::number_in(shm::kSegmentVariable).value_or(-1);
    if (!os::is_marked_as_ours(segment) && is_srun_without_pmi(nearest)) return Launcher::kUnusable;
    return was_passed_on_by(mpiexec, shm::kRankVariable) ? Launcher::kUnusable
                                                         : Launcher::kSluiceRun;
  }
  const int socket = pmi::number_in(pmi::kSocketVariable).value_or(-1);
  const bool has_pmi = names_pmi && !was_passed_on_by(mpiexec, socket);
  const bool has_pmix = names_pmix && !was_passed_on_by(mpiexec, kPmixNamespaceVariable) &&
                        !has_srun_passed_on_pmix();
  // The launchers that serve PMIx pass on no descriptors.
  if (has_pmi && pmi::could_be_a_launchers(socket)) return Launcher::kPmi;
  if (has_pmix) return is_below_a_hidden_pmi_port(0) ? Launcher::kUnusable : Launcher::kPmix;
  return has_pmi && !is_srun_without_pmi(nearest) ? Launcher::kPmi : Launcher::kUnusable;
}

}  // namespace sluice
