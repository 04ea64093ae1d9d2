// The UDP socket under a rank's shortcuts.
//
// A rank that spins looks at the socket itself. One that sleeps or computes is woken by a watcher:
// for a datagram if it has asked for that, and when an unacknowledged one must be repeated.
#pragma once

#include "os/kept_descriptor.h"
#include "os/send_guard.h"
#include "os/socket_address.h"
#include "protocol/rank/shortcut/fragments.h"
#include "rank/socket_watcher.h"

namespace sluice {

// The RemotePath owns it, and calls it under the engine's mutex unless a function says otherwise.
// If the program closes one of its descriptors, it sends and receives nothing from then on.
class DatagramSocket {
 public:
  // Throws std::system_error.
  explicit DatagramSocket(const Attachment& attachment);

  std::uint16_t port() const { return port_; }
  std::size_t buffer_bytes() const { return buffer_bytes_; }

  ShortcutWire::Sent send(const os::SocketAddress& address, ConstBytes datagram);
  // Reads once, and gives `sink` each whole datagram that this yields, so that none is left where
  // has_datagram() and the watcher would miss it. False if the socket was empty.
  bool receive(FunctionRef<void(ConstBytes)> sink);
  // Wakes the rank at this time or before it. It may also do so in vain.
  void wake_by(Time deadline);
  // After the rank has been woken, and before it looks at the socket's deadline again.
  void resume_watching();

  // Any thread may call these.
  bool has_datagram() const;
  void wake_on_datagram(bool wanted);  // two threads must not want opposite things at once
  int thread_count() const { return watcher_->is_running() ? 1 : 0; }

 private:
  bool send_in_fragments(const os::SocketAddress& address, ConstBytes datagram);

  RankId self_;
  os::KeptDescriptor socket_;
  os::SendGuard guard_;
  os::KeptDescriptor timer_;
  os::KeptDescriptor epoll_;
  std::uint16_t port_ = 0;
  std::size_t buffer_bytes_ = 0;
  std::size_t shortest_refused_ = kLongestDatagram + 1;  // as too long for some path
  std::vector<std::byte> train_;
  std::vector<std::byte> received_;
  FragmentJoiner joiner_;
  Time timer_is_set_for_ = kNever;
  std::atomic<bool> is_watched_ = false;
  std::atomic<bool> is_broken_ = false;
  std::optional<SocketWatcher> watcher_;
};

}  // namespace sluice
