#include "protocol/rank/collective/memory/block_pool.h"

#include <new>
#include <utility>

namespace sluice::collective {
namespace {

constexpr std::align_val_t kAligned{BlockPool::kAlignment};

std::byte* pop(auto*& first) {
  return reinterpret_cast<std::byte*>(std::exchange(first, first->next));
}

}  // namespace

std::byte* BlockPool::take(std::size_t bytes) {
  const int kind = size_class(bytes);
  const std::size_t size = std::size_t{1} << kind;
  if (idle_[kind]) idle_bytes_ -= size;
  std::byte* const block = idle_[kind] ? pop(idle_[kind]) : take_new(kind);
  taken_bytes_ += size;
  peak_bytes_ = std::max(peak_bytes_, taken_bytes_);
  return block;
}

std::byte* BlockPool::take_new(int kind) {
  const auto from_heap = [&] {
    return ::operator new (std::size_t{1} << kind, kAligned, std::nothrow);
  };
  void* block = from_heap();
  if (!block) {
    release_idle();
    block = from_heap();
  }
  return block ? static_cast<std::byte*>(block) : take_from_reserve(kind);
}

std::byte* BlockPool::take_from_reserve(int kind) {
  const std::size_t size = std::size_t{1} << kind;
  if (!idle_in_reserve_[kind] && size > reserve_.size() - reserve_cut_bytes_)
    throw std::bad_alloc();
  ++reserve_blocks_taken_;
  if (idle_in_reserve_[kind]) return pop(idle_in_reserve_[kind]);
  return reserve_.data() + std::exchange(reserve_cut_bytes_, reserve_cut_bytes_ + size);
}

bool BlockPool::is_from_reserve(const std::byte* block) const {
  return reinterpret_cast<std::uintptr_t>(block) -
             reinterpret_cast<std::uintptr_t>(reserve_.data()) <
         reserve_.size();
}

void BlockPool::give_back_to_reserve(std::byte* block, int kind) {
  idle_in_reserve_[kind] = new (block) IdleBlock{idle_in_reserve_[kind]};
  if (--reserve_blocks_taken_ > 0) return;
  // The next operation may need other sizes.
  idle_in_reserve_ = {};
  reserve_cut_bytes_ = 0;
}

void BlockPool::give_back(std::byte* block, std::size_t bytes) {
  const int kind = size_class(bytes);
  const std::size_t size = std::size_t{1} << kind;
  taken_bytes_ -= size;
  if (is_from_reserve(block)) return give_back_to_reserve(block, kind);
  if (size > kMostIdleBytes) return ::operator delete(block, kAligned);
  // Starting afresh keeps the sizes that the program uses now, rather than those it used first.
  if (idle_bytes_ + size > kMostIdleBytes) release_idle();
  idle_[kind] = new (block) IdleBlock{idle_[kind]};
  idle_bytes_ += size;
}

void BlockPool::release_idle() {
  for (IdleBlock*& first : idle_) {
    while (first) ::operator delete(pop(first), kAligned);
  }
  idle_bytes_ = 0;
}

}  // namespace sluice::collective
