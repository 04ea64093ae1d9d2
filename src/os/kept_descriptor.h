// Descriptors that the library keeps inside somebody else's program.
//
// A program may close descriptors that it did not open, as with closefrom(3). So ours have numbers
// near 1,000, which its next files do not get. It may still put one there, so ours bear a mark that
// is checked before each use. Whoever then meets EBADF gives that path up.
#pragma once

#include <vector>

#include "os/file_descriptor.h"

namespace sluice::os {

// The mark is on the open file, so it survives fork, exec and being sent to another process.
void mark_as_ours(int fd);
bool is_marked_as_ours(int fd);

// Owns a descriptor of any kind for as long as the program leaves it alone.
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

  // -1 if the program has closed or replaced it. Finding that out costs a system call.
  int get() const { return is_intact() ? fd_ : -1; }
  bool is_intact() const { return is_marked_as_ours(fd_); }
  // Only for what would not harm a file of the program's, such as poll().
  int number() const { return fd_; }

 private:
  int fd_ = -1;
};

// Gives the calling thread a descriptor table of its own, which holds only these, under the same
// numbers. Nothing that other threads close then affects it. False if the kernel refuses.
bool take_private_descriptor_table(std::vector<int> kept);
// For such a thread: a way to write to what the program has as its standard error just now. It may
// be empty. This needs no memory from the heap.
FileDescriptor borrow_standard_error();

}  // namespace sluice::os
