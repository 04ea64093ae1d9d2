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
#include "os/clock.h"
#include "rank/absences.h"
#include "rank/datagram_sockets.h"
#include "rank/libfabric/fabric.h"
#include "rank/poll_loop.h"
#include "rank/poll_yields.h"
#include "rank/runtime.h"
#include "rank/shared_port.h"
#include "rank/socket_connections.h"
#include "rank/status_publisher.h"
#include "rank/wait_clock.h"
#include "rank/waiting_threads.h"

namespace sluice {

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
    return has_failed_.load() || (machine_.has_failed() && learn_of_failure());
  }
  // While this is held, a thread that is about to learn of a failure waits.
  std::unique_lock<std::mutex> hold_back_failure() const { return std::unique_lock(failure_gate_); }

  void start(Task& task);
  bool has_packet() const { return inbox_.has_packet(); }

  // Without the mutex.
  Runtime::Moment moment_without_news() const {
    if (has_packet() || board_.needs_attention.load() || has_failed()) return Runtime::kNoMoment;
    return moment_.load();
  }

  // See Runtime::Call for these four.
  Runtime::Moment moment_of_rest();
  bool wait(FunctionRef<bool()> done, FunctionRef<int()> receives_missing);
  bool test(FunctionRef<bool()> done);
  void catch_up(FunctionRef<bool()> has_enough);
  // These take and release the mutex. Before it leaves, a thread sends what its call has started,
  // and handles whatever cannot wait for the next call.
  void enter_call() {
    mutex_.enter();
    begin_moment();
    board_.is_in_call.store(true, std::memory_order_relaxed);
    if (absences_.is_away()) [[unlikely]]
      absences_.on_return(os::now());
    if (poll_loop_.is_timing()) [[unlikely]]
      poll_loop_.on_enter(os::now());
    port_.rendezvous().on_enter();
    port_.remote().on_enter();
    if (fabric_) [[unlikely]]
      fabric_->on_enter();
  }
  void leave_call();
  void allow_batch() { fabric_ ? fabric_->allow_batch() : port_.remote().allow_batch(); }
  // For the progress thread. It handles everything that has arrived, and sends what is due.
  void serve();
  // For the same thread, without the mutex. A program that has left tasks pending is expected back
  // soon. The thread calls look_in() at this time, in case it has stayed away.
  Time look_in_at() const { return look_in_at_.load(); }
  void look_in();

  // After MPI_Finalize, when the other threads have ended.
  void close_connections();

  StatusPublisher& publisher() { return publisher_; }
  WaitClock& wait_clock() { return wait_clock_; }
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
  class Taker;

  [[gnu::cold]] bool learn_of_failure() const;
  void begin_moment() { moment_.store(moment_.load() + 1, std::memory_order_relaxed); }
  void leave_busy_call();
  void release_mutex();
  bool is_at_rest() const;
  bool has_packet_soon() const;
  bool has_note_soon(WaitClock::Spell& spell);
  bool has_postcard_soon(WaitClock::Spell& spell);
  bool spin_briefly(WaitClock::Spell& spell, int looks_per_clock_reading, FunctionRef<bool()> look);
  bool progress(FunctionRef<bool()> has_enough);
  bool make_progress(FunctionRef<bool()> has_enough);
  bool read_inbox(FunctionRef<bool()> has_enough);
  void on_packet(const PacketHeader& header, ConstBytes payload);
  void read_what_cannot_wait(FunctionRef<bool()> has_enough);
  bool pump();
  bool pump_lanes(FunctionRef<bool()> has_enough);
  std::uint64_t awaited_lane() const;
  bool read_awaited_lane(std::uint64_t lane, FunctionRef<bool()> is_done);
  bool send_what_is_due(bool progressed);
  void publish_pace();
  std::unique_ptr<libfabric::Fabric> open_rdma() const;
  bool wait_in_poll(FunctionRef<bool()> is_done, bool has_progressed);
  void yield_after_poll();
  void leave_rdma();
  bool read_fabric(FunctionRef<bool()> has_enough);
  bool fabric_has_news();
  [[noreturn]] void on_out_of_memory() const;
  void report_damage(std::string_view part) const;
  void publish_pressure();
  void hand_over_tasks(bool is_wanted);
  void idle(FunctionRef<bool()> is_done, std::uint64_t awaited_lane,
            FunctionRef<int()> receives_missing, Time until = kNever);
  void park(WaitingThreads::Waiter& waiter);
  void wake_other_waiters();

  const Attachment& attachment_;
  const bool has_one_machine_ = attachment_.facts().job.shape.nodes == 1;
  // With no network to wait for and no spare core, the progress thread can only take turns with the
  // program.
  const bool can_overlap_ = !has_one_machine_ || attachment_.facts().bound_to.size() !=
                                                     attachment_.segment().rank_count();
  shm::MachineBoard& machine_;
  shm::RankBoard& board_;
  shm::PacketRing& inbox_;
  os::CallLock mutex_{};
  std::atomic<Runtime::Moment> moment_ = Runtime::kNoMoment;  // written under the mutex
  std::uint32_t recoveries_seen_ = 0;
  std::uint32_t urgent_packets_seen_ = 0;
  os::Mapping pool_;
  os::Mapping send_area_;
  SharedPort port_;
  SocketConnections connections_;
  DatagramSockets datagrams_{attachment_};
  std::unique_ptr<libfabric::Fabric> rdma_;  // null without --bulk libfabric
  libfabric::PacketDevice* const fabric_;    // likewise
  Endpoint endpoint_;
  Tasks tasks_;
  Absences absences_;                   // from pending tasks
  bool tasks_are_handed_over_ = false;  // so any packet wakes the progress thread
  std::atomic<Time> look_in_at_ = kNever;
  PollLoop poll_loop_;
  int idle_pollers_ = 0;  // among the idle threads; they will return whatever happens
  PollYields poll_yields_;
  mutable std::mutex failure_gate_;
  mutable std::atomic<bool> has_failed_ = false;
  bool on_progress_thread_ = false;
  StatusPublisher publisher_;
  WaitClock wait_clock_{attachment_.facts().cores == shm::CoreSupply::kShort};
  std::atomic<bool> status_is_due_ = false;
  std::atomic<bool> exit_is_due_ = false;
  // One thread's progress may complete the request of another that is waiting without the mutex. So
  // while there are such threads, each piece of progress is counted, and wakes those of them that
  // are not parked.
  int idle_threads_ = 0;
  WaitingThreads waiting_;
  // Those in idle() that have not been woken since they last looked at their requests.
  int unwoken_threads_ = 0;
  std::atomic<int> background_threads_ = 0;
  std::atomic<std::uint32_t> progress_count_ = 0;
};

}  // namespace sluice
