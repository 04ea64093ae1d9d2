// Keeps a rerun from writing beside the ranks that another launcher has started on this machine.
//
// That launcher may give up a frozen host, or die, without ending its ranks. So they have the lease
// of a plain `--join`: the kernel kills them once this agent has not run for a term, by when the
// other machines have failed the job. A pulse in the folder tells a rerun to wait for that term.
#pragma once

#include <optional>
#include <vector>

#include "launch/machine/fuse.h"
#include "launch/process/orphan_sign.h"
#include "pmi/start_watch.h"

namespace sluice::launch {

class HostedLease {
 public:
  // While the machine's first rank waits for us.
  explicit HostedLease(RunOptions options);

  // Before the launcher's first barrier, at which the other ranks wait longest. Throws LaunchError
  // or pmi::ProcessLost.
  void wait_for_earlier_job(pmi::StartWatch& watch, bool says_so) const;
  // Before these ranks leave MPI_Init. It forks.
  void begin(const std::vector<pid_t>& ranks, pid_t launcher);
  // Whether the ranks may be running on without their launcher.
  void note_orphans(bool are_any);
  // When they have finalized or are gone.
  void end();

 private:
  RunOptions options_;
  std::optional<OrphanSign> sign_;
  std::optional<OwnFuse> fuse_;
  std::vector<os::FileDescriptor> tethers_;  // closed before the fuse, whose end would kill
};

}  // namespace sluice::launch
