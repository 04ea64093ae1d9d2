#include "launch/process/group_witness.h"

#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>

#include "os/close_range.h"
#include "os/process_state.h"
#include "os/resource_limits.h"

namespace sluice::launch {
namespace {

// It inherits the block on SIGTERM, so it misses none.
pid_t start_witness() {
  const pid_t parent = getpid();
  if (const pid_t child = os::make_process()) return child;
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_BLOCK, &all, nullptr);
  prctl(PR_SET_NAME, "sluice-witness");
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  os::close_from(0);
  while (getppid() == parent) pause();
  _exit(0);
}

}  // namespace

GroupWitness::GroupWitness() : process_(start_witness()) {}

bool GroupWitness::has_had_sigterm() const { return os::state_of(process_).has_pending(SIGTERM); }

}  // namespace sluice::launch
