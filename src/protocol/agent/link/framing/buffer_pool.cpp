#include "protocol/agent/link/framing/buffer_pool.h"

#include <algorithm>

#include "base/check.h"

namespace sluice::link {

BufferPool::Buffer BufferPool::take(std::size_t bytes) {
  SLUICE_CHECK(bytes <= kSizes.back());
  const std::size_t size_class = std::ranges::lower_bound(kSizes, bytes) - kSizes.begin();
  bytes_in_use_ += kSizes[size_class];
  auto& spare = spare_[size_class];
  if (spare.empty()) return {new std::byte[kSizes[size_class]], {this, size_class}};

  Buffer buffer(spare.back().release(), {this, size_class});
  spare.pop_back();
  spare_bytes_ -= kSizes[size_class];
  return buffer;
}

void BufferPool::give_back(std::byte* bytes, std::size_t size_class) {
  std::unique_ptr<std::byte[]> owned(bytes);
  bytes_in_use_ -= kSizes[size_class];
  if (spare_bytes_ + kSizes[size_class] > kMaxSpareBytes) return;
  spare_bytes_ += kSizes[size_class];
  spare_[size_class].push_back(std::move(owned));
}

}  // namespace sluice::link
