// Makes a send fail if its descriptor has just become a socket of the program's.
//
// kept_descriptor.h checks a descriptor before each use, and the program can replace it in between.
// Here the kernel checks during the send itself. Each send names a time to transmit, which is "at
// once", and only a socket that has asked for such times accepts that.
#pragma once

#include <sys/socket.h>

namespace sluice::os {

class SendGuard {
 public:
  SendGuard() = default;
  // For TCP or UDP. Before Linux 4.19 the sends go unguarded.
  explicit SendGuard(int socket);

  // As sendmsg(), on that socket. On any other it fails with EINVAL.
  ssize_t send(int socket, msghdr message, int flags = 0) const;

 private:
  bool is_on_ = false;
};

}  // namespace sluice::os
