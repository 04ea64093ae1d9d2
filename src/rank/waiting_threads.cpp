#include "rank/waiting_threads.h"

namespace sluice {

void WaitingThreads::Waiter::park(FunctionRef<void()> wait) {
  is_woken_.store(false);
  all_.parked_.push_back(*this);
  wait();
  SLUICE_CHECK(!hook_.linked);
}

void WaitingThreads::Waiter::sleep() {
  for (os::Doorbell::Ticket ticket = bell_.arm(); !is_woken(); ticket = bell_.arm())
    bell_.sleep(ticket);
}

// An error belongs to the thread that waits, which meets it when it asks for itself.
bool WaitingThreads::Waiter::may_be_done() const try { return done_(); } catch (...) {
  return true;
}

void WaitingThreads::wake_those_done() {
  for (Waiter* next = parked_.front(); next;) {
    Waiter& waiter = *std::exchange(next, parked_.next(*next));
    if (waiter.may_be_done()) wake(waiter);
  }
}

void WaitingThreads::replace_poller() {
  if (parked_.empty()) return;
  poller_ = nullptr;
  wake(*parked_.back());
}

void WaitingThreads::on_end_of(const Waiter& waiter) {
  if (poller_ == &waiter) poller_ = nullptr;
  if (poller_ || parked_.empty()) return;
  while (!parked_.empty() && waiter.has_failed_()) wake(*parked_.back());
  const std::size_t parked_before = parked_.size();
  wake_those_done();
  // One that was woken earlier cannot be counted on: a signal handler may be holding it. The last
  // to park is likeliest to be still awake.
  if (!parked_.empty() && parked_.size() == parked_before) wake(*parked_.back());
}

void WaitingThreads::wake(Waiter& waiter) {
  parked_.erase(waiter);
  waiter.is_woken_.store(true);
  waiter.bell_.ring();
}

}  // namespace sluice
