#include "mpi/files/worker.h"

#include "base/check.h"

namespace sluice::mpi {

Worker::~Worker() {
  SLUICE_CHECK(!is_busy_);
  if (thread_.joinable()) thread_.join();
}

void Worker::add(const char* name, std::function<void()> job) {
  {
    const Call call(name, Call::CheckLater());
    if (is_busy_ || try_to_start_thread(name)) return jobs_.push_back(std::move(job));
  }
  job();
}

bool Worker::try_to_start_thread(const char* name) {
  if (thread_.joinable()) thread_.join();  // it no longer needs the lock
  try {
    thread_ = runtime().start_background_thread("sluice-file", [this, name] { run(name); });
  } catch (const std::runtime_error&) {
    return false;
  }
  return is_busy_ = true;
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
