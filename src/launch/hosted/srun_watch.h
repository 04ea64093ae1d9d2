// Tells whether srun has been killed, which the slurmstepd on this node does not act on.
//
// It knocks at srun's port without ever completing a call, since srun complains of an empty one.
#pragma once

#include <optional>

#include "launch/net/knock.h"
#include "protocol/job/refusals.h"

namespace sluice::launch {

class SrunWatch {
 public:
  static constexpr Duration kIntervalWhileOpen = std::chrono::seconds(2);
  // From srun's death to is_refused().
  static constexpr Duration kTimeToNotice = kIntervalWhileOpen + std::chrono::seconds(1);

  // Outside a step of Slurm's it does nothing. Make it while srun is known to be alive, since it
  // waits a moment for the first answer.
  SrunWatch();

  // Call it once a second. Silence proves nothing, and nor does a port that was never open to us.
  bool has_srun_died(SilenceLimit limit, Time now);
  // Takes the answer to a knock in between. Returns when to call it again.
  Time listen();
  bool is_refused() const { return is_refused_; }  // by the latest answer

 private:
  void note(Knock::Answer answer, Time now);

  std::optional<os::SocketAddress> address_;
  std::optional<Knock> knock_;
  bool was_open_ = false;
  bool is_refused_ = false;
  Refusals refusals_;
  Time next_knock_{};
};

}  // namespace sluice::launch
