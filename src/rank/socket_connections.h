// A rank's TCP connections to ranks on other machines, which carry the data of large messages. The
// Endpoint decides what to read and write (protocol/common/rank_connections.h), and this class
// makes the system calls.
//
// Somebody must notice when a socket becomes ready. A thread that waits for a connection in an MPI
// call polls the sockets itself, between take_watch() and leave_watch(). At all other times a
// SocketWatcher does.
//
// Nothing is opened, and no thread is started, before the first listen() or dial(). The sockets are
// in the program's descriptor table, so each is checked before each use. If the program closes
// them, the connections are lost, and this rank does without any from then on.
#pragma once

#include <array>
#include <memory>

#include "os/send_guard.h"
#include "protocol/common/rank_connections.h"
#include "rank/attachment.h"
#include "rank/socket_watcher.h"
#include "shm/broker_line.h"

namespace sluice {

// All of it needs the engine's mutex, unless it says otherwise.
class SocketConnections final : public RankConnections {
 public:
  explicit SocketConnections(const Attachment& attachment) : attachment_(attachment) {}
  ~SocketConnections() override;

  bool listen() override;
  bool dial(RankId peer) override;
  std::optional<RankConnection> take_news() override;
  bool take_stir() override { return std::exchange(is_stirred_, false); }
  std::optional<std::size_t> read(ConnectionId id, std::span<const Bytes> pieces) override;
  std::optional<std::size_t> write(ConnectionId id, std::span<const ConstBytes> pieces) override;
  void close(ConnectionId id) override;
  bool job_is_stopped() const override { return attachment_.agent().is_stopped(); }
  void expect(const Outlook& outlook) override { outlook_ = is_usable_ ? outlook : Outlook{}; }

  // Learns which sockets have become ready. It makes no system call while the watcher is on and
  // nothing is awaited, so small messages do not pay for connections that are idle.
  void look() {
    if (watcher_ && (outlook_.is_waiting || !watcher_->is_on())) take_events();
  }
  // The caller is about to wait. If it is for a connection, it looks at the sockets itself.
  void take_watch() {
    if (outlook_.is_waiting) watcher_->switch_off();
  }
  // The caller is about to return to the program, or to sleep. If a transfer can go on at once, the
  // progress thread has to take it over.
  void leave_watch() {
    if (!is_usable_) return;
    outlook_.can_go_on ? attachment_.board().needs_attention.store(true) : watcher_->switch_on();
  }

  // A thread makes one of these under the mutex, just before it waits. It may then use it without
  // the mutex.
  class Waiter {
   public:
    explicit Waiter(SocketConnections& connections);
    bool has_news() const;      // for a thread that spins
    void before_sleep() const;  // from then on a ready socket rings the rank's doorbell

   private:
    const SocketConnections* polled_ = nullptr;
  };

  int thread_count() const { return watcher_ && watcher_->is_running() ? 1 : 0; }
  // After MPI_Finalize.
  void shut_down();

 private:
  struct Socket {
    ConnectionId id = 0;  // 0: this place is free
    os::KeptDescriptor fd;
    os::SendGuard guard;
    bool is_readable = false;
    bool is_writable = false;
    bool receives_data = false;
    bool owes_acknowledgement = false;
  };

  void start();
  void take_events();
  void abandon();
  bool ask(const shm::LineRequest& request);
  bool add(const RankConnection& connection, os::FileDescriptor fd);
  Socket& socket_of(ConnectionId id);
  static void close_in_child();

  const Attachment& attachment_;
  bool has_started_ = false;
  bool is_usable_ = false;
  os::KeptDescriptor line_;  // to the agent
  bool line_is_readable_ = false;
  bool is_stirred_ = false;
  os::KeptDescriptor epoll_;  // edge-triggered, over the line and the sockets
  std::array<Socket, 2 * kMostConnectionsEachWay> sockets_;
  std::unique_ptr<SocketWatcher> watcher_;
  Outlook outlook_;
};

}  // namespace sluice
