#include "program/user_memory.h"

#include <algorithm>

#include "engine/violation.h"

namespace sluice::sim {

UserMemory::UserMemory(std::uint64_t bytes, bool scattered, Random& random, bool guarded)
    : bytes_(bytes),
      block_(random.spread(1 + bytes / 64, 1 + bytes)),
      gap_(scattered ? random.between(1, 5) : 0) {
  const std::size_t extent = bytes + bytes / block_ * gap_ + 2 * kMargin;
  if (!guarded) unguarded_.resize(extent);
  storage_ = {guarded ? pages_.emplace(extent).data() : unguarded_.data(), extent};
  std::memset(storage_.data(), static_cast<int>(kFiller), extent);
}

template <class Visit>
void UserMemory::for_each_block(std::uint64_t offset, std::uint64_t bytes, Visit visit) const {
  SIM_EXPECT(!reclaimed_, "a buffer was used after its request was done");
  SIM_EXPECT(offset + bytes <= bytes_, "a buffer was used beyond its end");
  for (std::uint64_t done = 0; done < bytes;) {
    const std::uint64_t at = offset + done;
    const std::uint64_t length = std::min(block_ - at % block_, bytes - done);
    visit(at + at / block_ * gap_, done, length);
    done += length;
  }
}

void UserMemory::gather(const std::byte* base, std::uint64_t offset, Bytes out) const {
  for_each_block(offset, out.size(), [&](auto place, auto done, auto length) {
    std::memcpy(&out[done], base + place, length);
  });
}

void UserMemory::scatter(std::byte* base, std::uint64_t offset, ConstBytes in) const {
  for_each_block(offset, in.size(), [&](auto place, auto done, auto length) {
    std::memcpy(base + place, &in[done], length);
  });
}

ByteString UserMemory::reclaim(std::uint64_t bytes) {
  ByteString stream(bytes);
  buffer().read(0, stream);
  buffer().write(0, ByteString(bytes, kFiller));
  reclaimed_ = true;
  return stream;
}

bool UserMemory::is_blank() const {
  return storage_[0] == kFiller &&
         std::memcmp(&storage_[0], &storage_[1], storage_.size() - 1) == 0;
}

}  // namespace sluice::sim
