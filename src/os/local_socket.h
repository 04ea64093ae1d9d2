// Sockets between one user's processes on one machine. Their names are in no file system.
#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include <span>
#include <string>
#include <vector>

#include "base/types.h"
#include "os/file_descriptor.h"

namespace sluice::os {

struct AbstractAddress {
  explicit AbstractAddress(const std::string& name);
  const sockaddr* any() const { return reinterpret_cast<const sockaddr*>(&local); }

  sockaddr_un local{.sun_family = AF_UNIX};
  socklen_t length;
};

// False if the deadline came first. A hang-up counts as input.
bool wait_for_input(int fd, Time deadline);

// These throw std::system_error.
FileDescriptor listen_locally(const std::string& name);  // nonblocking
FileDescriptor connect_locally(const std::string& name, int socket_flags = 0);

// The process at the other end, as the kernel knows it.
struct Peer {
  pid_t pid = 0;  // 0 if our PID namespace does not have it
  bool is_own_user = false;
};
Peer peer_of(int socket);
// The next caller, if there is one and it is this user. Others are discarded (unwanted_sockets.h),
// and so must the listener be in the end. Without a socket, errno is EPERM if a caller was
// discarded, and EBUSY if callers must wait.
FileDescriptor accept_own_user(int listener, int socket_flags = 0);
bool shares_our_pids(pid_t process);

// One byte travels with the descriptors, which the two sides may use as a note.
bool send_descriptors(int socket, std::span<const int> descriptors,
                      char note = 0);  // or sets errno
std::vector<FileDescriptor> receive_descriptors(int socket,
                                                char* note = nullptr);  // none after a hang-up
// The same, beside a longer message. Receiving returns what recvmsg() does.
bool send_with_descriptors(int socket, ConstBytes message, std::span<const int> descriptors);
ssize_t receive_with_descriptors(int socket, Bytes message,
                                 std::vector<FileDescriptor>& descriptors);

}  // namespace sluice::os
