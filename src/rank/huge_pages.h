// A rank that reads another's memory has the kernel pin each page of it, and with pages of 4 KiB
// that costs a third as much as the copy. A program sends its halos from the same buffers in every
// step, so this asks the kernel to put such buffers on huge pages. Their contents and addresses
// stay, and the process grows by nothing. See journal/halos.md.
#pragma once

#include <array>

#include "base/types.h"

namespace sluice {

class HugePages {
 public:
  static constexpr std::size_t kPageBytes = 2 * kMiB;
  // Pinning this much has cost about what the move to a huge page does.
  static constexpr std::size_t kBytesWorthAMove = 32 * kMiB;

  // Another rank has read this. It moves at most one page, which takes up to 3 ms.
  void on_pinned(ConstBytes buffer);

 private:
  struct Page {
    std::uintptr_t address = 0;
    std::size_t pinned_bytes = 0;
    bool was_tried = false;
  };

  std::array<Page, 256> pages_{};  // by address; a newcomer displaces another
};

}  // namespace sluice
