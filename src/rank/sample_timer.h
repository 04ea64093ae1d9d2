// Lets `sluice status --stacks` catch the program's first thread between two system calls.
//
// A tracer that interrupts a thread may cut a write short. So this timer counts only that thread's
// time in user mode, and its signal therefore comes there. The signal is ignored, and does nothing
// but stop a thread that is being traced.
#pragma once

#include <csignal>
#include <ctime>
#include <optional>

namespace sluice {

class SampleTimer {
 public:
  SampleTimer() = default;
  SampleTimer(const SampleTimer&) = delete;
  ~SampleTimer() { stop(); }

  // It fires once. Nothing is done to a program that could notice the signal.
  void renew();
  void stop();

 private:
  bool has_tried_ = false;
  std::optional<int> timer_;
};

}  // namespace sluice
