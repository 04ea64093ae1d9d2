#include "mpi/collectives/spare_memory.h"

#include <atomic>
#include <new>

namespace sluice::mpi {
namespace {

// malloc() would map a block of 128 KiB by itself, and then not reuse it for short ones.
constexpr std::size_t kSpareBytes = 120 << 10;

std::atomic<void*> spare = nullptr;

}  // namespace

void keep_spare_memory() {
  if (!spare.load(std::memory_order_relaxed))
    operator delete(spare.exchange(operator new(kSpareBytes, std::nothrow)));
}

bool give_up_spare_memory() {
  void* const block = spare.exchange(nullptr);
  operator delete(block);
  return block != nullptr;
}

}  // namespace sluice::mpi
