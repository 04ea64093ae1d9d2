// Of the program's threads that wait in calls, one is the *poller*: it watches the inbox and the
// sockets for all. The others are *parked*, each on a doorbell of its own. The poller asks their
// conditions, and wakes those whose waits are over. See journal/one-poller.md.
//
// While any thread is parked, there is a poller, or a woken thread that will either become it or
// wake another. Everything here needs the engine's mutex, unless it says otherwise.
#pragma once

#include <utility>

#include "base/function_ref.h"
#include "base/intrusive_list.h"
#include "os/doorbell.h"

namespace sluice {

class WaitingThreads {
 public:
  // One thread's wait.
  class Waiter {
   public:
    Waiter(WaitingThreads& all, FunctionRef<bool()> done, FunctionRef<bool()> has_failed)
        : all_(all), done_(done), has_failed_(has_failed) {}
    Waiter(const Waiter&) = delete;
    ~Waiter() {
      if (has_waited_) all_.on_end_of(*this);
    }

    // A newcomer relieves the poller, which does not know what the new call has to watch.
    bool must_park() const { return has_waited_ && all_.poller_ && all_.poller_ != this; }
    // True if that relieves another thread, which must then be woken in order to park.
    bool become_poller() {
      has_waited_ = true;
      const Waiter* const before = std::exchange(all_.poller_, this);
      return before && before != this;
    }

    // `wait` releases the mutex, and takes it again once is_woken().
    void park(FunctionRef<void()> wait);
    // Without the mutex.
    bool is_woken() const { return is_woken_.load(); }
    void sleep();

   private:
    friend class WaitingThreads;
    bool may_be_done() const;

    WaitingThreads& all_;
    FunctionRef<bool()> done_;
    FunctionRef<bool()> has_failed_;
    bool has_waited_ = false;
    std::atomic<bool> is_woken_ = false;
    os::Doorbell bell_{};
    ListHook<Waiter> hook_;
  };

  int parked() const { return static_cast<int>(parked_.size()); }
  // Not after the job has failed. A condition may start something, so make progress afterwards.
  void wake_those_done();
  // In case a signal handler or a debugger is holding the poller.
  void replace_poller();

 private:
  void on_end_of(const Waiter& waiter);
  void wake(Waiter& waiter);

  const Waiter* poller_ = nullptr;
  IntrusiveList<Waiter, &Waiter::hook_> parked_;
};

}  // namespace sluice
