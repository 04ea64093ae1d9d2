// Ownership of mapped memory. A page costs nothing until it is touched. Each mapping lies between
// two guard pages, so a program that runs off the end of an array next to it faults at once.
#pragma once

#include "base/types.h"
#include "os/file_descriptor.h"

namespace sluice::os {

std::size_t whole_pages(std::size_t bytes);  // rounded up, in bytes

class Mapping {
 public:
  // An alignment is a power of two.
  static Mapping private_memory(std::size_t bytes, std::size_t alignment = 1);
  static Mapping shared(int fd);
  // Zeroed System V memory, which this user's other processes can map by its id alone. It goes when
  // the last mapping does.
  static Mapping new_segment(std::size_t bytes, int& id, std::size_t alignment = 1);
  static Mapping segment(int id, std::size_t alignment = 1);

  Mapping(Mapping&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  ~Mapping();

  Bytes bytes() const { return bytes_; }
  // Both take a whole number of pages.
  static void make_read_only(Bytes part);
  void shorten_to(std::size_t bytes);
  // For private memory that is aligned to kHugePageBytes, and of which the start has been touched.
  static constexpr std::size_t kHugePageBytes = 2 * kMiB;
  static void prefer_huge_pages(Bytes part);

 private:
  Mapping(std::size_t bytes, std::size_t alignment);  // only reserves the addresses
  Mapping(std::size_t bytes, std::size_t alignment, int flags, int fd);

  Bytes bytes_;
};

// A second address for a word of shared memory, which stays valid when its Mapping has gone. It
// keeps one page mapped until the process ends. Null if the system cannot do that.
void* map_again_for_good(const void* word);

// Zeroed memory with no name: other users cannot reach it, and it goes when the last process that
// has it does.
FileDescriptor create_shared_memory(std::size_t bytes, const char* label = "sluice");
// Whether this process holds a descriptor that create_shared_memory() has made, with that label.
bool has_inherited_shared_memory();

// Lets this process's heap keep up to 16 MiB that it has freed. Its peak stays the same, and a
// queue that fills and empties all the time does not fault its pages in each time.
void keep_freed_memory();

}  // namespace sluice::os
