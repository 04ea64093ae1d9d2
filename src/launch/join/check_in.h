// Tells a lost machine from a slow network, while links come up on another network than the join's.
//
// Nothing is known of the paths there, so the agents' own check-ins cannot use them. Once the start
// has become slow, each guest therefore checks in at the join's port until the job has started.
#pragma once

#include <list>

#include "launch/join/join.h"
#include "protocol/agent/lifecycle/check_ins.h"

namespace sluice::launch {

// Has the guest's `attempt`. Machine 0 sends it back, or else a refusal with the job's failure.
inline constexpr const char* kCheckInKey = "check in";
inline constexpr const char* kFailureCodeKey = "exit code";  // beside such a refusal

void fail_if_silent(Machine& machine, NodeId peer, Time last_heard, Time now);

// The guest's side. Machine 0's is in JoinHost.
class GuestCheckIn {
 public:
  GuestCheckIn(const Applicant& guest, os::EventLoop& loop, Time first);

  // Call it several times a second.
  void advance(Machine& machine, Time now);

 private:
  void dial();

  os::EventLoop& loop_;
  const os::SocketAddress machine_zero_;
  const Key key_;
  const Message message_;
  Time next_;
  Time last_heard_;
  std::list<std::optional<SecureConnection>> calls_;  // oldest first
  SecureConnection* answered_ = nullptr;              // since the last check-in
  std::optional<JobFailure> failure_;
};

}  // namespace sluice::launch
