#include "mpi/files/worker.h"

#include "base/check.h"

namespace sluice::mpi {

Worker::~Worker() {
  SLUICE_CHECK(!is_busy_);
  join();
}

void Worker::add(const char* name, std::function<void()> job) {
  try {
    const Call call(name, Call::CheckLater());
    is_busy_ = is_busy_ || end_lingering(Thread::kWorking) || try_to_start_thread(name);
    if (is_busy_) return jobs_.push_back(std::move(job));
  } catch (const std::bad_alloc&) {
    wait_until_idle(name);  // the earlier jobs come first
  }
  job();
}

bool Worker::try_to_start_thread(const char* name) {
  join();  // it no longer needs the lock
  try {
    thread_ = runtime().start_background_thread("sluice-file", [this, name] { run(name); });
  } catch (const std::runtime_error&) {
    return false;
  }
  const std::lock_guard lock(state_mutex_);
  state_ = Thread::kWorking;
  return true;
}

void Worker::run(const char* name) {
  do {
    run_until_idle(name);
  } while (linger());
}

// Leaving a Call wakes whoever waits for what has changed in it.
void Worker::run_until_idle(const char* name) {
  while (true) {
    std::function<void()> job;
    {
      const Call call(name, Call::CheckLater());
      if (jobs_.empty()) {
        const std::lock_guard lock(state_mutex_);
        state_ = Thread::kLingering;
        is_busy_ = false;
        return;
      }
      job = std::move(jobs_.front());
      jobs_.pop_front();
    }
    job();
  }
}

// The rank is not taken for blocked while this lasts, so it puts off a deadlock notice by as long.
bool Worker::linger() {
  constexpr auto kLongest = std::chrono::milliseconds(100);
  std::unique_lock lock(state_mutex_);
  if (!state_changed_.wait_for(lock, kLongest, [&] { return state_ != Thread::kLingering; })) {
    state_ = Thread::kGone;
  }
  return state_ == Thread::kWorking;
}

bool Worker::end_lingering(Thread next) {
  {
    const std::lock_guard lock(state_mutex_);
    if (state_ != Thread::kLingering) return false;
    state_ = next;
  }
  state_changed_.notify_one();
  return true;
}

void Worker::join() {
  end_lingering(Thread::kGone);
  if (thread_.joinable()) thread_.join();
}

void Worker::wait_until_idle(const char* name) {
  if (is_busy_) Call(name).wait([&] { return !is_busy_; });
}

void Worker::stop(const char* name) {
  wait_until_idle(name);
  join();
}

}  // namespace sluice::mpi
