#pragma once

#include <csignal>
#include <memory>
#include <thread>

#include "os/cpu_set.h"
#include "os/scheduling.h"

namespace sluice {

// Starts one of the library's threads. The program's signals belong to the program's threads, so it
// blocks all but those `allowed`. It may run on any of `cpus`, so that it need not wait for the one
// core to which its rank is bound.
template <class Body>
std::thread start_library_thread(const char* name, std::initializer_list<int> allowed,
                                 const os::CpuSet& cpus, Body body) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  for (const int signal : allowed) sigdelset(&all, signal);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  const auto restore = [](const sigset_t* mask) { pthread_sigmask(SIG_SETMASK, mask, nullptr); };
  const std::unique_ptr<sigset_t, decltype(restore)> even_if_it_throws(&before, restore);
  return std::thread([name, cpus, body] {
    cpus.confine_calling_thread();
    pthread_setname_np(pthread_self(), name);
    os::prefer_prompt_wakeups();
    body();
  });
}

}  // namespace sluice
