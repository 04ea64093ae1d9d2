// Waits on many file descriptors at once.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/types.h"
#include "os/file_descriptor.h"

namespace sluice::os {

// Level-triggered. A handler may add and remove descriptors, its own too.
class EventLoop {
 public:
  using Handler = std::function<void(std::uint32_t epoll_events)>;

  EventLoop();

  void add(int fd, std::uint32_t epoll_events, Handler handler);
  void change(int fd, std::uint32_t epoll_events);
  void remove(int fd);  // before it is closed

  // Waits until something is ready, or until the deadline, and runs the handlers. A wait of over 10
  // milliseconds is rounded up to whole ones. Returns how many ran.
  int run_once(Time deadline);

  // An owner whose descriptors serve strangers says how it closes them, until it passes nullptr.
  // All are closed when somebody on this thread is short of descriptors, and calls the second
  // function.
  void set_stranger_dropper(const void* owner, std::function<void()> drop_all);
  void drop_strangers();

 private:
  struct Entry {
    std::shared_ptr<Handler> handler;
    std::uint32_t generation = 0;  // tells a new descriptor from an old one with its number
  };
  void control(int operation, int fd, std::uint32_t epoll_events);

  FileDescriptor epoll_;
  std::vector<Entry> entries_;
  std::map<const void*, std::function<void()>> stranger_droppers_;
};

}  // namespace sluice::os
