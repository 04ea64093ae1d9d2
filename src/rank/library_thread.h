// The library's threads live in the program's process, and must not take its signals or depend on
// the core that it is using. These helpers start them accordingly.
#pragma once

#include <atomic>
#include <memory>
#include <system_error>

#include "os/blocked_signals.h"
#include "os/cpu_set.h"
#include "os/resource_limits.h"
#include "os/scheduling.h"
#include "os/thread.h"
#include "os/thread_variables.h"
#include "rank/own_threads.h"
#include "shm/segment.h"

namespace sluice {

// Where the threads that move a rank's data may run. With a rank on every core they stay on their
// own rank's, which an empty set means. On another core they would hold up that core's rank, while
// their own waited for the engine's mutex with its core idle.
inline os::CpuSet cpus_for_moving_data(const auto& facts) {
  return facts.cores == shm::CoreSupply::kForRanks ? os::CpuSet() : facts.bound_to;
}

// What one of the library's threads runs. It may do so on any of `cpus`, so that it need not wait
// for the one core to which its rank is bound.
template <class Body>
auto as_library_thread(const char* name, const os::CpuSet& cpus, Body body) {
  return [name, cpus, body] {
    const OwnThread counted;
    cpus.confine_calling_thread();
    pthread_setname_np(pthread_self(), name);
    os::prefer_prompt_wakeups();
    body();
  };
}

// The program's signals belong to the program's threads, so it blocks all but those `allowed`.
template <class Body>
os::Thread start_library_thread(const char* name, std::initializer_list<int> allowed,
                                const os::CpuSet& cpus, Body body) {
  const os::BlockedSignals blocked(allowed);
  try {
    // The C library may take those variables from the program's malloc(), which need have no lock.
    // So the program stands still meanwhile.
    const auto is_ready = std::make_shared<std::atomic<bool>>();
    os::Thread thread(as_library_thread(name, cpus, [is_ready, body] {
      os::allocate_thread_variables();
      is_library_thread = true;
      is_ready->store(true);
      is_ready->notify_one();
      body();
    }));
    is_ready->wait(false);
    return thread;
  } catch (const std::system_error& error) {
    os::fail_to_make_thread(error.code().value());
  }
}

}  // namespace sluice
