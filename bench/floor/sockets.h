// TCP on loopback. Listeners are made before the job is forked, so that every process knows them.
#pragma once

#include <netinet/in.h>

#include <cstddef>

namespace bench::floor {

class Listener {
 public:
  struct Call {
    int socket;
    int name;
  };

  Listener();
  // Returns a connected socket. `name` tells the other end which connection it is.
  int dial(int name) const;
  Call answer() const;

 private:
  int socket_;
  sockaddr_in address_;
};

// Takes what has been sent or received off the front of a message's pieces.
void skip_bytes(msghdr& message, std::size_t bytes);

}  // namespace bench::floor
