// Completing a request, under the runtime's lock, may end the life of a datatype or communicator.
// Its attributes' delete callbacks may call MPI, so they have to wait until that lock is free.
#pragma once

#include <functional>
#include <vector>

namespace sluice::mpi {

// While one exists, its thread's work is put off until it is destroyed.
class DeferredWork {
 public:
  DeferredWork() { threads_current_ = this; }
  ~DeferredWork() {
    threads_current_ = nullptr;
    for (const std::function<void()>& work : queue_) work();
  }
  DeferredWork(const DeferredWork&) = delete;
  DeferredWork& operator=(const DeferredWork&) = delete;

  // The work must not throw.
  static void run_outside_lock(std::function<void()> work) {
    if (!current_) return work();
    current_->queue_.push_back(std::move(work));
  }

 private:
  static inline constinit thread_local DeferredWork* current_ = nullptr;

  DeferredWork*& threads_current_ = current_;  // finding it takes a call in a shared library
  std::vector<std::function<void()>> queue_;
};

}  // namespace sluice::mpi
