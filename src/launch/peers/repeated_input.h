// Rank 0's input under `--join --restarts`, where each attempt must read the same.
//
// A file is read again from where it stood. A pipe cannot be, so rank 0 gets only its end.
#pragma once

#include <sys/epoll.h>
#include <sys/stat.h>

#include "launch/machine/relayed_streams.h"

namespace sluice::launch {

class RepeatedInput {
 public:
  explicit RepeatedInput(os::EventLoop& loop) {
    struct stat input {};
    fstat(STDIN_FILENO, &input);
    if (S_ISREG(input.st_mode)) bytes_ = input.st_size - start_;
    if (!S_ISFIFO(input.st_mode) && !S_ISSOCK(input.st_mode)) return;
    source_ = os::FileDescriptor(fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0));
    stand_in_ = divert(STDIN_FILENO);
    loop.add(source_.get(), EPOLLIN, [this, &loop](std::uint32_t) {
      loop.remove(source_.get());
      has_piped_bytes_ = bytes_in_pipe(source_.get()) > 0;
      if (!has_piped_bytes_) stand_in_ = {};
    });
  }

  std::int64_t bytes() const { return bytes_; }
  bool has_piped_bytes() const { return has_piped_bytes_; }
  void rewind() const { lseek(STDIN_FILENO, start_, SEEK_SET); }

 private:
  const off_t start_ = lseek(STDIN_FILENO, 0, SEEK_CUR);
  std::int64_t bytes_ = 0;
  os::FileDescriptor source_;
  os::FileDescriptor stand_in_;
  bool has_piped_bytes_ = false;
};

}  // namespace sluice::launch
