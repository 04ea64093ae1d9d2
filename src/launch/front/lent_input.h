// The front's standard input, on its way to a rank 0 that does not share it.
//
// Reading all that can be had would swallow the rest of the list in a loop such as
// `while read shot; do sluice run ...; done < shots`. So the first 4 KiB are only lent: rank 0 gets
// a copy, and they leave our input as its keeper reports that it has read them. Once it has read
// them all, the rest flows freely.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "os/file_descriptor.h"

namespace sluice::launch {

class InputLender {
 public:
  // Give it a thread. Copies our standard input to the pipe.
  void copy_to(const os::FileDescriptor& pipe);
  void on_read(std::size_t bytes_so_far);
  // 0, or the error that has ended the input. To rank 0 it looked like the input's end.
  int error() const { return error_; }

 private:
  void lend(int pipe);
  void note_error(int error);

  std::atomic<int> error_ = 0;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::size_t lent_ = 0;
  std::size_t taken_ = 0;
};

}  // namespace sluice::launch
