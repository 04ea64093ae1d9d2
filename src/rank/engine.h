// Moves packets between a rank's inbox and its endpoint, and lets threads wait for the result.
#pragma once

#include <mutex>

#include "rank/runtime.h"
#include "rank/self_portrait.h"
#include "rank/shared_port.h"

namespace sluice {

// Everything here but has_failed() and abort() needs the mutex.
class Engine {
 public:
  explicit Engine(const Attachment& attachment);

  os::CallLock& mutex() { return board_.lock; }
  Endpoint& endpoint() { return endpoint_; }
  bool has_failed() const { return attachment_.machine().has_failed(); }

  void start(Task& task);

  bool wait(FunctionRef<bool()> done, FunctionRef<int()> receives_missing);
  bool test(FunctionRef<bool()> done);
  // What a call must see to before it returns to the program.
  void end_call();
  // Handles everything that is there.
  void serve();

  SelfPortrait& portrait() { return portrait_; }
  void publish_status();
  // Without the mutex: has whoever holds it publish, when it next makes progress.
  void ask_for_status() {
    status_is_due_.store(true);
    board_.demand_attention();
  }
  [[noreturn]] void abort(int exit_code, std::string_view what) const;

 private:
  bool progress(FunctionRef<bool()> has_enough);
  bool read_inbox(FunctionRef<bool()> has_enough);
  void publish_pressure();
  void publish_tasks();
  void idle(FunctionRef<int()> receives_missing);
  void stir_waiters();

  const Attachment& attachment_;
  shm::RankBoard& board_;
  shm::PacketRing& inbox_;
  os::Mapping pool_;
  os::Mapping send_area_;
  SharedPort port_;
  Endpoint endpoint_;
  Tasks tasks_;
  bool in_background_ = false;
  SelfPortrait portrait_;
  std::atomic<bool> status_is_due_ = false;
  // One thread's progress may complete another's request.
  int idle_threads_ = 0;
  std::atomic<std::uint32_t> stirs_ = 0;
};

}  // namespace sluice
