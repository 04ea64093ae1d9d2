// Everything that the MPI functions need of this process's rank. Behind it are the Endpoint, the
// shared memory, the progress thread and the watchdog.
//
// MPI_Init makes the one Runtime, and MPI_Finalize calls finalize(). In between, an MPI function
// that communicates makes a Call on its stack, starts requests on that Call's Endpoint, and waits
// or tests. Any thread may do so, and the functions outside Call need no lock.
//
// The MPI layer owns every request, and the program owns every buffer. Both must stay in place
// until the request is complete or the job has failed, because the progress thread may use them
// between calls.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/function_ref.h"
#include "os/thread.h"
#include "protocol/common/call_balance.h"
#include "protocol/rank/endpoint.h"
#include "rank/tasks.h"
#include "rank/wait_clock.h"

namespace sluice {

class Engine;

class Runtime {
 public:
  // Joins the job named by the environment and waits until it has started or failed. Without a
  // launcher, the process is a job of its own. Throws std::exception with a line for the user.
  Runtime();
  ~Runtime();

  RankId rank() const;
  const JobShape& shape() const;
  // Another launcher's ranks need not be in the order of the RankIds. Empty if they are.
  std::span<const RankId> world_order() const;
  int world_rank() const;
  // Whether this machine's ranks have cores of their own, and so spin before they sleep.
  bool ranks_spin() const;
  bool reorders_grids() const;
  // To the nearest other machine. Zero until the agent has measured it, just after the start.
  Duration round_trip() const;

  // After a job-fatal error the runtime never touches a request or a buffer again, so pending ones
  // may be destroyed, outside a Call too. The launcher prints the cause; ranks need not.
  bool has_failed() const;
  std::string failure() const;

  // A count that rises by one with each Call, and further with anything else that may change the
  // answer to a poll.
  using Moment = std::uint64_t;
  static constexpr Moment kNoMoment = 0;
  // None if something has come for this rank, or the job has failed.
  Moment moment_without_news() const;

  // Above MPI_THREAD_SINGLE: the rank then loads no library later.
  void expect_other_threads();
  // MPI_THREAD_MULTIPLE: the rank is then not blocked while any of its threads is outside a wait.
  void expect_calls_from_any_thread();

  // For work that both waits for a disk and sends messages, and so cannot be a Task. The thread may
  // make Calls, in which it never runs the program's code. Join it before finalize().
  os::Thread start_background_thread(const char* name, std::function<void()> body);

  // Serves the other ranks until all have called it, and all the receives that can be matched are
  // done. False if the job fails. It reads `calls` under the lock.
  bool finalize(const CallBalance& calls = {});
  // Fails the job, with `what` completing "rank 5 ...", and ends this process.
  [[noreturn]] void abort(int exit_code, const std::string& what);
  // The same, but the process goes on, and its calls return the job-fatal error. The caller has the
  // runtime's lock, so no request is touched from here on. It needs no memory.
  void fail(std::string_view what);
  // Names the error for which this rank is about to abort, unless another rank has named it.
  void print_fatal_error(std::string_view error) const;

  // Holds the runtime's lock, which guards the endpoint and every pending request. Any thread may
  // make one; they do not nest. Whatever was started is sent when it waits or ends.
  class Call {
   public:
    Call(Runtime& runtime, const char* name);
    ~Call();
    Call(const Call&) = delete;
    Call& operator=(const Call&) = delete;

    // Not to be used once the job has failed; check ok() first.
    Endpoint& endpoint();
    bool ok() const;

    // Makes progress until done(), which runs under the lock. The lock is free while this waits.
    // Another waiting thread may run it first, so it must not use up the news that makes it true.
    // False if the job fails first.
    [[nodiscard]] bool wait(FunctionRef<bool()> done);
    // The same for a caller that can tell how many posted receives done() needs, at the least. It
    // is then not woken for each of them.
    [[nodiscard]] bool wait(FunctionRef<bool()> done, FunctionRef<int()> receives_missing);
    // Makes progress without waiting, and returns done(); false too if the job has failed.
    [[nodiscard]] bool test(FunctionRef<bool()> done);
    WaitClock& wait_clock() const;
    bool has_packet() const;
    // None unless further polls would have nothing to do until there is news.
    Moment moment_of_rest() const;
    // Handles the packets that have arrived, until has_enough(). It keeps the lock throughout.
    void catch_up(FunctionRef<bool()> has_enough);

    // The task must stay in place until it is done, or the job has failed.
    void start(Task& task);
    // The last thing that a call does if it has only started a request, and so may be one of a row.
    // Their packets can then leave together.
    void allow_batch();

   private:
    Engine& engine_;
  };

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace sluice
