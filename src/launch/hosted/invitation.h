// What `--join` and the secret are to `sluice run`: machine 0 makes them up, and the launcher
// carries them to the others.
#pragma once

#include "launch/run_options.h"
#include "pmi/client.h"
#include "pmi/placement.h"

namespace sluice::launch {

// Every machine, before the first barrier.
void offer_host(pmi::Client& launcher, NodeId self);

// Machine 0, between the barriers.
class Invitation {
 public:
  Invitation(pmi::Client& launcher, const pmi::Placement& placement, const RunOptions& options);

  JoinOptions own_options() const;  // for any free port
  void send(std::uint16_t port) const;

 private:
  pmi::Client& launcher_;
  std::vector<std::string> hosts_;
  std::string secret_;
};

// The others, after the second barrier.
JoinOptions read_invitation(pmi::Client& launcher, NodeId self);

}  // namespace sluice::launch
