#include "launch/process/group_witness.h"

#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>

#include "launch/process/descendants.h"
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
  prctl(PR_SET_PDEATHSIG, SIGCHLD);
  os::close_from(0);
  sigset_t parents_end;
  sigemptyset(&parents_end);
  sigaddset(&parents_end, SIGCHLD);
  while (getppid() == parent) sigwaitinfo(&parents_end, nullptr);
  _exit(0);  // a launcher that adopts us must not take that for a failure
}

}  // namespace

GroupWitness::GroupWitness() : process_(start_witness()) {}

bool GroupWitness::has_had_sigterm() const {
  if (!testimony_) {
    testimony_ = os::state_of(process_).has_pending(SIGTERM);
    dismiss_child(process_);
  }
  return *testimony_;
}

}  // namespace sluice::launch
