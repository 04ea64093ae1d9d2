// Wakes a rank when one of its sockets is ready.
//
// A rank's threads sleep on futexes in shared memory, where the agent and the other ranks can wake
// them, and Linux has no call that waits for a futex and a socket at once. So this thread waits for
// the sockets, and rings the same doorbell as everyone else. While a thread of the program is
// looking at the sockets itself, it switches the watcher off, so a busy transfer causes no wake-ups
// at all.
#pragma once

#include <mutex>
#include <optional>

#include "os/kept_descriptor.h"
#include "os/small_thread.h"
#include "rank/attachment.h"

namespace sluice {

class SocketWatcher {
 public:
  // `sockets` is an epoll descriptor, and outlives this. Throws std::system_error.
  SocketWatcher(const Attachment& attachment, const os::KeptDescriptor& sockets);
  ~SocketWatcher();

  // Any thread may call these. It wakes the rank once, and is then off.
  void switch_on() {
    if (!is_on()) set(true);
  }
  void switch_off() {
    if (is_on()) set(false);
  }
  bool is_on() const { return is_on_.load(); }
  // False once the program has closed one of its descriptors. It then wakes nobody.
  bool is_intact() const { return epoll_.get() >= 0 && quit_.get() >= 0; }

  bool is_running() const { return !has_ended_.load(); }

  void close_in_child() const;

 private:
  void set(bool on);
  void run();

  shm::RankBoard& board_;
  const os::KeptDescriptor& sockets_;
  os::KeptDescriptor epoll_;
  os::KeptDescriptor quit_;
  std::mutex mutex_;  // keeps is_on_ in step with the kernel
  std::atomic<bool> is_on_ = false;
  std::atomic<bool> must_quit_ = false;
  std::atomic<bool> has_ended_ = false;
  std::optional<os::SmallThread> thread_;
};

}  // namespace sluice
