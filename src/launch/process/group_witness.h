// Another launcher passes its SIGTERM on to the ranks' process groups, which their agent leaves. So
// a process stays behind that does nothing but hold such a signal, for the agent to look at.
#pragma once

#include <sys/types.h>

#include <optional>

namespace sluice::launch {

// Make it while this process is still in a rank's group. The witness ends with this process.
class GroupWitness {
 public:
  GroupWitness();

  // The first call dismisses the witness.
  bool has_had_sigterm() const;

 private:
  const pid_t process_;
  mutable std::optional<bool> testimony_;
};

}  // namespace sluice::launch
