// Wakes a rank when one of its sockets is ready.
//
// A rank's threads sleep on futexes in shared memory, where the agent and the other ranks can wake
// them, and Linux has no call that waits for a futex and a socket at once. So this thread waits for
// the sockets, and rings the same doorbell as everyone else.
#pragma once

#include <functional>
#include <mutex>
#include <optional>

#include "os/kept_descriptor.h"
#include "os/small_thread.h"
#include "rank/attachment.h"

namespace sluice {

class SocketWatcher {
 public:
  // `sockets` is an epoll descriptor, and outlives this. Throws std::system_error.
  // While it is off, the watcher's thread calls `is_needed`, if given, every 1 to 4 ms, and
  // switches itself on if that returns true.
  SocketWatcher(const Attachment& attachment, const os::KeptDescriptor& sockets,
                std::function<bool()> is_needed = {});
  ~SocketWatcher();

  // Any thread may call these. It wakes the rank once, and is then off.
  void switch_on() {
    if (!is_on()) set(true);
  }
  // It no longer switches itself on either.
  void switch_off() {
    asks_if_needed_.store(false);
    if (is_on()) set(false);
  }
  bool is_on() const { return is_on_.load(); }
  // False once the program has closed one of its descriptors. It then wakes nobody.
  bool is_intact() const { return epoll_.is_intact() && quit_.is_intact(); }

  bool is_running() const { return !has_ended_.load(); }

  void close_in_child() const;

 private:
  void set(bool on);
  void run();

  shm::RankBoard& board_;
  const os::KeptDescriptor& sockets_;
  const std::function<bool()> is_needed_;
  std::atomic<bool> asks_if_needed_;
  os::KeptDescriptor epoll_;
  os::KeptDescriptor quit_;
  std::mutex mutex_;  // keeps is_on_ in step with the kernel
  std::atomic<bool> is_on_ = false;
  std::atomic<bool> must_quit_ = false;
  std::atomic<bool> has_ended_ = false;
  std::optional<os::SmallThread> thread_;
};

}  // namespace sluice
