#include "protocol/rank/collective/memory/blocks.h"

namespace sluice::collective {

int Partition::rank_at(std::uint64_t offset) const {
  if (is_uniform()) return static_cast<int>(offset / block_bytes_);
  return static_cast<int>(std::ranges::upper_bound(offsets_, offset) - offsets_.begin()) - 1;
}

Blocks::Blocks(std::vector<Buffer> blocks) {
  std::vector<std::uint64_t> offsets{0};
  offsets.reserve(blocks.size() + 1);
  bool adjacent = true;
  for (const Buffer& block : blocks) {
    if (whole_.bytes == 0) whole_.base = block.base;
    if (block.bytes > 0) adjacent &= !block.layout && block.base == whole_.base + whole_.bytes;
    whole_.bytes += block.bytes;
    offsets.push_back(whole_.bytes);
  }
  partition_ = Partition(std::move(offsets));
  if (!adjacent) scattered_ = std::move(blocks);
}

View Blocks::range(RankRange ranks) const {
  if (!scattered_.empty() && ranks.size() == 1) return scattered_[ranks.first];
  const View stream = scattered_.empty() ? whole_ : Buffer{nullptr, whole_.bytes, this};
  const std::uint64_t offset = partition_.offset(ranks.first);
  return stream.part(offset, partition_.offset(ranks.end) - offset);
}

template <class Visit>
void Blocks::for_each_part(std::uint64_t offset, std::uint64_t bytes, Visit visit) const {
  std::uint64_t done = 0;
  for (int rank = partition_.rank_at(offset); done < bytes; ++rank) {
    const View part =
        View(scattered_[rank]).part_up_to(offset + done - partition_.offset(rank), bytes - done);
    visit(part, done);
    done += part.bytes();
  }
}

void Blocks::gather(const std::byte*, std::uint64_t offset, Bytes out) const {
  for_each_part(offset, out.size(),
                [&](const View& part, std::uint64_t done) { part.read(out.data() + done); });
}

void Blocks::scatter(std::byte*, std::uint64_t offset, ConstBytes in) const {
  for_each_part(offset, in.size(),
                [&](const View& part, std::uint64_t done) { part.write(in.data() + done); });
}

}  // namespace sluice::collective
