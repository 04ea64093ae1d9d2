// The progress thread. It stands in for the program while that computes, and serves the rank's
// peers. It copies to and from the program's buffers, so a page fault may hold it up for any time.
#pragma once

#include <thread>

#include "rank/engine.h"

namespace sluice {

class ProgressThread {
 public:
  ProgressThread(const Attachment& attachment, Engine& engine);
  ~ProgressThread();

 private:
  void run();
  bool is_needed() const;

  const Attachment& attachment_;
  Engine& engine_;
  std::atomic<bool> quit_ = false;
  std::thread thread_;
};

}  // namespace sluice
