// For starting a thread that must not take the process's signals.
#pragma once

#include <csignal>
#include <initializer_list>

namespace sluice::os {

// While this lasts, a thread that the caller starts will have all signals but those `allowed`
// blocked.
class BlockedSignals {
 public:
  explicit BlockedSignals(std::initializer_list<int> allowed) {
    sigset_t all;
    sigfillset(&all);
    for (const int signal : allowed) sigdelset(&all, signal);
    pthread_sigmask(SIG_SETMASK, &all, &before_);
  }
  BlockedSignals(const BlockedSignals&) = delete;
  ~BlockedSignals() { pthread_sigmask(SIG_SETMASK, &before_, nullptr); }

 private:
  sigset_t before_{};
};

}  // namespace sluice::os
