#include "protocol/rank/collective/memory/block_pool.h"

#include <new>
#include <utility>

namespace sluice::collective {
namespace {

constexpr std::align_val_t kAligned{BlockPool::kAlignment};

}  // namespace

std::byte* BlockPool::take(std::size_t bytes) {
  const int kind = size_class(bytes);
  const std::size_t size = std::size_t{1} << kind;
  taken_bytes_ += size;
  peak_bytes_ = std::max(peak_bytes_, taken_bytes_);
  if (!idle_[kind]) return static_cast<std::byte*>(::operator new(size, kAligned));
  idle_bytes_ -= size;
  return reinterpret_cast<std::byte*>(std::exchange(idle_[kind], idle_[kind]->next));
}

void BlockPool::give_back(std::byte* block, std::size_t bytes) {
  const int kind = size_class(bytes);
  const std::size_t size = std::size_t{1} << kind;
  taken_bytes_ -= size;
  if (size > kMostIdleBytes) return ::operator delete(block, kAligned);
  // Starting afresh keeps the sizes that the program uses now, rather than those it used first.
  if (idle_bytes_ + size > kMostIdleBytes) release_idle();
  idle_[kind] = new (block) IdleBlock{idle_[kind]};
  idle_bytes_ += size;
}

void BlockPool::release_idle() {
  for (IdleBlock*& first : idle_) {
    while (first) ::operator delete(std::exchange(first, first->next), kAligned);
  }
  idle_bytes_ = 0;
}

}  // namespace sluice::collective
