// Descriptors that the library keeps inside somebody else's program.
//
// A program may close descriptors that it did not open, as with closefrom(3), and its next file
// then gets the same number. The library must never read, write or close that file.
#pragma once

#include <vector>

#include "os/file_descriptor.h"

namespace sluice::os {

// The mark is on the open file, so it survives fork, exec and being sent to another process.
void mark_as_ours(int fd);
bool is_marked_as_ours(int fd);

// Owns a descriptor of any kind for as long as the program leaves it alone.
//
// Another thread could still replace it between get() and the system call that uses it. So it also
// moves to a number near 1,000, which open() does not reach before all lower ones are taken.
class KeptDescriptor {
 public:
  KeptDescriptor() = default;
  explicit KeptDescriptor(FileDescriptor fd);
  KeptDescriptor(KeptDescriptor&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  KeptDescriptor& operator=(KeptDescriptor other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~KeptDescriptor();

  // Call it for each use. Once the program has closed the descriptor it gives -1, on which every
  // system call fails with EBADF. It costs one short system call.
  int get() const { return is_marked_as_ours(fd_) ? fd_ : -1; }
  // Only for a use that would do no harm to a file of the program's.
  int unchecked() const { return fd_; }

 private:
  int fd_ = -1;
};

// Gives the calling thread a descriptor table of its own, which holds only these, under the same
// numbers. Nothing that other threads close then affects it. Does nothing if the kernel refuses.
void take_private_descriptor_table(std::vector<int> kept);

}  // namespace sluice::os
