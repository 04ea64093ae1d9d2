#include "mpi/files/worker.h"

#include "base/check.h"

namespace sluice::mpi {

Worker::~Worker() {
  SLUICE_CHECK(!is_busy_);
  if (thread_.joinable()) thread_.join();
}

void Worker::add(Call& /*call*/, const char* name, std::function<void()> job) {
  if (!is_busy_) {
    if (thread_.joinable()) thread_.join();  // it no longer needs the lock
    thread_ = runtime().start_background_thread("sluice-file", [this, name] { run(name); });
    is_busy_ = true;
  }
  jobs_.push_back(std::move(job));
}

// Leaving a Call wakes whoever waits for what has changed in it.
void Worker::run(const char* name) {
  while (true) {
    std::function<void()> job;
    {
      const Call call(name, Call::CheckLater());
      is_busy_ = !jobs_.empty();
      if (jobs_.empty()) return;
      job = std::move(jobs_.front());
      jobs_.pop_front();
    }
    job();
  }
}

void Worker::wait_until_idle(const char* name) {
  if (is_busy_) Call(name).wait([&] { return !is_busy_; });
}

void Worker::stop(const char* name) {
  wait_until_idle(name);
  if (thread_.joinable()) thread_.join();
}

}  // namespace sluice::mpi
