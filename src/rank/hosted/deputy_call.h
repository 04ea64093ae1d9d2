// Under another launcher, machine 1's agent tells the user if machine 0's is lost. But it may be
// lost too, and then a rank of machine 0 must speak. Once the job has failed, an agent that was
// killed looks like one that has spoken and left. So the rank calls it shortly before, says
// nothing, and sees whether it hangs up. This never waits, since the watchdog does it.
#pragma once

#include "os/file_descriptor.h"
#include "os/socket_address.h"

namespace sluice {

class DeputyCall {
 public:
  explicit DeputyCall(const os::SocketAddress& deputy);

  void advance();  // at each tick
  bool was_answered() const { return was_answered_; }

 private:
  os::FileDescriptor socket_;
  bool was_answered_ = false;
};

}  // namespace sluice
