// Work above the endpoint that must go on whenever packets arrive, such as a nonblocking
// collective. A program may have tens of thousands pending, so they are never polled. Each is
// advanced only after something has woken it, usually the completion of one of its sends or
// receives.
#pragma once

#include "protocol/rank/base/requests.h"

namespace sluice {

class Tasks;

// The MPI layer derives from this and owns the object. Everything here runs under the engine's
// mutex, on a thread of the program or on the progress thread.
class Task : public CompletionListener {
 public:
  // Goes on until it is done or has to wait.
  virtual void advance() = 0;
  virtual bool done() const = 0;
  // Whether advance() may run the program's own code, which must stay off the progress thread.
  virtual bool calls_the_program() const { return false; }
  // A standing task is never done. Its packets are urgent, so others need not wake the rank for it.
  virtual bool is_standing() const { return false; }

  // Has advance() called again soon.
  void wake();
  void on_completion() final { wake(); }

 private:
  friend class Tasks;

  Tasks* owner_ = nullptr;
  ListHook<Task> woken_;
};

class Tasks {
 public:
  // Advances it once. It must then stay in place until it is done, or the job has failed.
  void start(Task& task);
  // Advances those that have been woken. False if there were none that this thread may run.
  bool run(bool on_progress_thread);
  bool has_woken() const { return !for_any_.empty() || !for_program_.empty(); }
  bool has_unfinished() const { return unfinished_ > 0; }

 private:
  friend class Task;
  using Queue = IntrusiveList<Task, &Task::woken_>;

  Queue& queue_for(const Task& task) { return task.calls_the_program() ? for_program_ : for_any_; }
  void advance(Task& task);

  Queue for_any_;
  Queue for_program_;
  std::size_t unfinished_ = 0;
};

}  // namespace sluice
