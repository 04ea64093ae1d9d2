// Moves packets between a rank's inbox and its endpoint, and lets threads wait for the result.
#pragma once

#include <mutex>

#include "os/call_lock.h"
#include "rank/runtime.h"
#include "rank/shared_port.h"
#include "rank/socket_connections.h"
#include "rank/status_publisher.h"

namespace sluice {
namespace libfabric {
class LibfabricDevice;
}

// Everything here needs the mutex, but for abort() and what concerns failure.
class Engine {
 public:
  explicit Engine(const Attachment& attachment);
  ~Engine();

  os::CallLock& mutex() { return mutex_; }
  Endpoint& endpoint() { return endpoint_; }
  // Once true it stays so, whatever is written to shared memory: pending requests may be gone.
  bool has_failed() const {
    if (has_failed_.load()) return true;
    if (!attachment_.machine().has_failed()) [[likely]]
      return false;
    const std::unique_lock hold = hold_back_failure();
    return has_failed_ = true;
  }
  // While this is held, a thread that is about to learn of a failure waits.
  std::unique_lock<std::mutex> hold_back_failure() const { return std::unique_lock(failure_gate_); }

  void start(Task& task);

  bool wait(FunctionRef<bool()> done, FunctionRef<int()> receives_missing);
  bool test(FunctionRef<bool()> done);
  // These take and release the mutex. Leaving first sees to what cannot wait for the next call.
  void enter_call() {
    mutex_.enter();
    board_.is_in_call.store(true, std::memory_order_relaxed);
  }
  void leave_call();
  // Handles everything that is there.
  void serve();

  void close_connections();

  StatusPublisher& publisher() { return publisher_; }
  void publish_status();
  // Without the mutex: has whoever holds it publish, when it next makes progress.
  void ask_for_status() {
    status_is_due_.store(true);
    board_.demand_attention();
  }
  // Without the mutex, and regularly: undoes what a stray store may have done to this rank's hints
  // and wake-ups. Its threads then try again whatever they are waiting to do.
  void renew_hints();
  [[noreturn]] void abort(int exit_code, std::string_view what) const;

 private:
  bool progress(FunctionRef<bool()> has_enough);
  bool read_inbox(FunctionRef<bool()> has_enough);
  bool pump();
  bool read_socket(FunctionRef<bool()> has_enough);
  bool read_datagrams(FunctionRef<bool()> has_enough);
  bool send_what_is_due(bool progressed);
  void keep_tasks_moving();
  std::unique_ptr<libfabric::LibfabricDevice> open_rdma() const;
  void leave_rdma();
  void report_damage(std::string_view part) const;
  void publish_pressure();
  void publish_tasks();
  bool idle(FunctionRef<int()> receives_missing);
  void stir_waiters();

  const Attachment& attachment_;
  shm::RankBoard& board_;
  shm::PacketRing& inbox_;
  os::CallLock mutex_{};
  std::uint32_t recoveries_seen_ = 0;
  os::Mapping pool_;
  os::Mapping send_area_;
  SharedPort port_;
  SocketConnections connections_;
  std::unique_ptr<libfabric::LibfabricDevice> rdma_;  // null without --bulk libfabric
  Endpoint endpoint_;
  Tasks tasks_;
  mutable std::mutex failure_gate_;
  mutable std::atomic<bool> has_failed_ = false;
  bool on_progress_thread_ = false;
  StatusPublisher publisher_;
  std::atomic<bool> status_is_due_ = false;
  // One thread's progress may complete another's request.
  int idle_threads_ = 0;
  std::atomic<std::uint32_t> stirs_ = 0;
};

}  // namespace sluice
