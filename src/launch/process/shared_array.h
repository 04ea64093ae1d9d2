// Memory that a process shares with the children that it forks later. It has no name to leak.
#pragma once

#include <sys/mman.h>

#include <memory>
#include <span>

#include "os/file_descriptor.h"

namespace sluice::launch {

template <class Element>
class SharedArray : public std::span<Element> {
 public:
  explicit SharedArray(std::size_t count) : std::span<Element>(map(count), count) {
    std::uninitialized_value_construct(this->begin(), this->end());
  }
  ~SharedArray() { munmap(this->data(), this->size_bytes()); }
  SharedArray(const SharedArray&) = delete;
  SharedArray& operator=(const SharedArray&) = delete;

 private:
  static Element* map(std::size_t count) {
    void* memory = mmap(nullptr, count * sizeof(Element), PROT_READ | PROT_WRITE,
                        MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    os::checked(memory == MAP_FAILED ? -1 : 0, "mapping shared memory");
    return static_cast<Element*>(memory);
  }
};

}  // namespace sluice::launch
