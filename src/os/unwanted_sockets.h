// Getting rid of local sockets that another user has reached.
//
// Anybody can call a socket with an abstract name, and send descriptors along. Whoever closes the
// socket then closes those too, and that can take as long as their sender likes: a TCP socket may
// linger, and a file may belong to a FUSE server that does not answer. So it is left to a thread
// that does nothing else, which starts at the first need. A child that is forked later must not
// call these functions.
#pragma once

#include "os/file_descriptor.h"

namespace sluice::os {

// For a connection to another user, or a listener whose queue may hold one. It takes SIGURG.
void discard_socket(FileDescriptor socket);

// False while that thread is behind. Callers should then be left in their listener's queue.
bool can_discard_sockets();

}  // namespace sluice::os
