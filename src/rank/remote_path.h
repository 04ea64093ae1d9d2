// A rank's two ways to send a packet to another machine: its outbox, which the agent reads, and UDP
// shortcuts. Shortcuts decides which to use, and this class does the I/O for both.
//
// Waking the agent may take a system call, so packets in the outbox do not wake it one by one. The
// Engine calls flush() after each round of sending, and must not wait or leave a call without that.
#pragma once

#include "protocol/rank/shortcut/shortcuts.h"
#include "rank/datagram_socket.h"

namespace sluice {

// Everything here needs the engine's mutex, but for the functions that say otherwise.
class RemotePath final : private ShortcutWire {
 public:
  explicit RemotePath(const Attachment& attachment);

  const Shortcuts& shortcuts() const { return shortcuts_; }
  Shortcuts& shortcuts() { return shortcuts_; }

  // Until has_enough(), or until the socket is empty. False if there was nothing.
  bool read_datagrams(FunctionRef<bool()> has_enough, PacketSink sink);
  // Whether the last read stopped before the socket was empty.
  bool may_have_datagram() const { return may_have_datagram_; }
  // Whenever the rank has been asked for its attention.
  void on_attention() {
    if (!socket_) return;
    socket_->resume_watching();
    shortcuts_.advance();
  }
  // Has the agent look at what was put into the outbox, and sets the shortcuts' timer.
  void flush() {
    if (std::exchange(outbox_is_fresh_, false)) attachment_.wake_agent();
    if (socket_) socket_->wake_by(shortcuts_.deadline());
  }

  // Null until there is a shortcut. Once it is there it may be used without the mutex.
  DatagramSocket* socket() const { return socket_.get(); }
  // When the job is over, and no other thread is in a call.
  void close_socket() { socket_.reset(); }

 private:
  std::optional<Bytes> reserve_in_outbox(std::size_t payload_bytes) override;
  void commit_to_outbox(const PacketHeader& header) override;
  std::optional<DatagramAddress> datagram_address() override;
  Sent send_datagram(RankId destination, std::uint16_t port, ConstBytes datagram) override;
  std::uint32_t recovery_phase() override;
  Time now() const override;

  const Attachment& attachment_;
  Shortcuts shortcuts_;
  shm::PacketRing::Reservation reserved_;
  bool outbox_is_fresh_ = false;
  bool outbox_was_full_ = false;
  bool may_have_datagram_ = false;
  bool may_open_socket_;
  std::unique_ptr<DatagramSocket> socket_;
};

}  // namespace sluice
