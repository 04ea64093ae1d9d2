// A program's buffer, contiguous or strided, with filler around and between its bytes.
#pragma once

#include <optional>
#include <vector>

#include "engine/random.h"
#include "program/guarded_pages.h"
#include "protocol/rank/base/buffer.h"

namespace sluice::sim {

using ByteString = std::vector<std::byte>;

class UserMemory final : private Layout {
 public:
  UserMemory(std::uint64_t bytes, bool scattered, Random& random, bool guarded = false);
  UserMemory(const UserMemory&) = delete;

  Buffer buffer() { return {&storage_[kMargin], bytes_, gap_ > 0 ? this : nullptr}; }

  // Takes the first `bytes` of the stream out, and gives the memory back to the program: the
  // library must not look at it or write to it again.
  ByteString reclaim(std::uint64_t bytes);
  // Whether all of it is filler, as it must be once it has been reclaimed.
  bool is_blank() const;
  // Null unless it is guarded.
  GuardedPages* pages() { return pages_ ? &*pages_ : nullptr; }

 private:
  static constexpr std::size_t kMargin = 16;
  static constexpr std::byte kFiller{0xa5};

  void gather(const std::byte* base, std::uint64_t offset, Bytes out) const override;
  void scatter(std::byte* base, std::uint64_t offset, ConstBytes in) const override;
  template <class Visit>
  void for_each_block(std::uint64_t offset, std::uint64_t bytes, Visit visit) const;

  std::uint64_t bytes_;
  std::uint64_t block_;
  std::uint64_t gap_;
  bool reclaimed_ = false;
  std::optional<GuardedPages> pages_;
  ByteString unguarded_;
  Bytes storage_;  // in one of those two
};

}  // namespace sluice::sim
