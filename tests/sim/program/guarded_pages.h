// Memory that can be closed to all code, as a program does by unmapping it.
#pragma once

#include "base/types.h"

namespace sluice::sim {

// The processor does the watching, so no way of reading escapes it, not even a cipher's assembly.
// An access opens the pages again and goes on, so that the run can end with a complaint.
class GuardedPages {
 public:
  explicit GuardedPages(std::size_t bytes);
  GuardedPages(const GuardedPages&) = delete;
  ~GuardedPages();

  std::byte* data() const { return pages_.data(); }
  void close();
  void open();
  bool was_touched_while_closed() const { return was_touched_; }

 private:
  static void on_fault(const void* address);

  Bytes pages_;
  volatile bool was_touched_ = false;
};

}  // namespace sluice::sim
