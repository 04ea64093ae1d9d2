// The Endpoint makes all of a rank's decisions, but has no threads and does no I/O. The Engine runs
// it: it feeds it the packets that arrive, lets it send, and puts the program's threads to sleep
// until their requests are complete.
//
// Four kinds of thread come here, and one mutex keeps them apart:
//
//  - A thread of the program calls enter_call(), then any of start(), wait() and test(), and then
//    leave_call(). It holds the mutex throughout, except while wait() spins or sleeps, or test()
//    gives up the core.
//  - A background thread, such as that of a nonblocking file call, does the same. But it never
//    spins, and never runs the program's code.
//  - The progress thread takes the mutex and calls serve(), when a peer needs this rank and no
//    thread is in a call.
//  - The watchdog only ever tries the mutex. It calls the functions that say "without the mutex".
//
// has_failed(), hold_back_failure() and abort() need no mutex either. Everything else does.
//
// Whoever wants something of this rank sets `needs_attention` on its board (shm/segment.h). A
// thread that is in a call is then responsible for it, and passes it on to the progress thread if
// it leaves first.
//
// The Engine owns the pool and the memory for copies of sends. Requests, tasks and their buffers
// belong to the caller, and must stay in place until they are complete or the job has failed.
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

class Engine {
 public:
  explicit Engine(const Attachment& attachment);
  ~Engine();

  // Counts a background thread for as long as it exists. It needs no mutex.
  class BackgroundThread {
   public:
    explicit BackgroundThread(Engine& engine) : engine_(engine) { ++engine_.background_threads_; }
    BackgroundThread(const BackgroundThread&) = delete;
    ~BackgroundThread() { --engine_.background_threads_; }
    // To be called on that thread.
    static void run(FunctionRef<void()> body);

   private:
    Engine& engine_;
  };

  os::CallLock& mutex() { return mutex_; }
  Endpoint& endpoint() { return endpoint_; }
  // Once this is true it stays so, whatever is written to shared memory, because the program may by
  // then have destroyed its pending requests.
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

  // See Runtime::Call for these three.
  bool wait(FunctionRef<bool()> done, FunctionRef<int()> receives_missing);
  bool test(FunctionRef<bool()> done);
  void catch_up(FunctionRef<bool()> has_enough);
  // These take and release the mutex. Before it leaves, a thread sends what its call has started,
  // and handles whatever cannot wait for the next call.
  void enter_call() {
    mutex_.enter();
    board_.is_in_call.store(true, std::memory_order_relaxed);
  }
  void leave_call();
  // For the progress thread. It handles everything that has arrived, and sends what is due.
  void serve();

  // After MPI_Finalize, when the other threads have ended.
  void close_connections();

  StatusPublisher& publisher() { return publisher_; }
  void publish_status();
  // Without the mutex. It has the thread that holds the mutex publish the status, when that next
  // makes progress.
  void ask_for_status() {
    status_is_due_.store(true);
    board_.demand_attention();
  }
  // Without the mutex, every 2 s. It undoes what a stray store may have done to this rank's hints
  // and wake-ups. The rank's threads then try again whatever they are waiting to do.
  void renew_hints();
  // See Runtime::fail.
  void fail(std::string_view what);
  // Without the mutex. They tell the progress thread that the program has no thread left.
  void ask_for_exit() {
    exit_is_due_.store(true);
    board_.progress_bell.ring_anyway();
  }
  bool is_exit_due() const { return exit_is_due_.load(); }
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
  [[noreturn]] void on_out_of_memory() const;
  void report_damage(std::string_view part) const;
  void publish_pressure();
  void publish_tasks();
  bool idle(FunctionRef<int()> receives_missing);
  void wake_other_waiters();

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
  std::atomic<bool> exit_is_due_ = false;
  // One thread's progress may complete the request of another that is waiting without the mutex. So
  // while there are such threads, each piece of progress is counted, and wakes them.
  int idle_threads_ = 0;
  // Those of them that have not been woken since they last looked at their requests.
  int unwoken_threads_ = 0;
  std::atomic<int> background_threads_ = 0;
  std::atomic<std::uint32_t> progress_count_ = 0;
};

}  // namespace sluice
