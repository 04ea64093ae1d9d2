// A thread with a short stack, for a loop of ours that never calls the program.
//
// A std::thread takes as much address space as `ulimit -s`, which under `ulimit -v` the program
// would miss.
#pragma once

#include <pthread.h>

#include <functional>

namespace sluice::os {

class SmallThread {
 public:
  // Throws std::system_error.
  explicit SmallThread(std::function<void()> body);
  SmallThread(const SmallThread&) = delete;
  SmallThread& operator=(const SmallThread&) = delete;
  // Waits for the body to return.
  ~SmallThread() { pthread_join(thread_, nullptr); }

 private:
  std::function<void()> body_;
  pthread_t thread_{};
};

}  // namespace sluice::os
