#include "protocol/rank/bulk/packet_log.h"

#include <cstddef>
#include <utility>

#include "base/check.h"

namespace sluice::bulk {

Bytes PacketLog::reserve(std::size_t payload_bytes) {
  const std::size_t bytes = sizeof(NumberedPacket) + payload_bytes;
  SLUICE_CHECK(!is_full() && bytes <= block_bytes_);
  if (blocks_.empty() || end_ - blocks_.back().begin + bytes > block_bytes_) {
    if (spare_.empty()) spare_.push_back(std::make_unique_for_overwrite<std::byte[]>(block_bytes_));
    blocks_.push_back({std::move(spare_.back()), end_, end_});
    spare_.pop_back();
  }
  reserved_bytes_ = static_cast<std::uint32_t>(payload_bytes);
  const Block& block = blocks_.back();
  return {block.memory.get() + (end_ - block.begin) + sizeof(NumberedPacket), payload_bytes};
}

void PacketLog::commit(std::uint32_t number, const PacketHeader& header) {
  Block& block = blocks_.back();
  const NumberedPacket packet{number, reserved_bytes_, header};
  std::memcpy(block.memory.get() + (end_ - block.begin), &packet, sizeof packet);
  block.end = end_ += sizeof packet + reserved_bytes_;
}

ConstBytes PacketLog::take_unsent() {
  const auto block = std::ranges::upper_bound(blocks_, sent_, {}, &Block::end);
  SLUICE_CHECK(block != blocks_.end());
  return block->from(std::exchange(sent_, block->end));
}

void PacketLog::on_read(std::uint32_t position) {
  const std::uint32_t bytes = position - static_cast<std::uint32_t>(read_);
  require_of_peer(bytes <= sent_ - read_, "answer to packets that were never sent");
  read_ += bytes;
  release_read_blocks();
}

void PacketLog::release_read_blocks() {
  for (; !blocks_.empty() && blocks_.front().end <= read_; blocks_.pop_front()) {
    spare_.push_back(std::move(blocks_.front().memory));
  }
}

std::vector<std::byte> PacketLog::give_back() {
  std::vector<std::byte> row;
  row.reserve(end_ - read_);
  for (const Block& block : blocks_) {
    const ConstBytes part = block.from(read_);
    row.insert(row.end(), part.begin(), part.end());
  }
  for (end_ = sent_; !blocks_.empty() && blocks_.back().begin >= end_; blocks_.pop_back()) {
    spare_.push_back(std::move(blocks_.back().memory));
  }
  if (!blocks_.empty()) blocks_.back().end = end_;
  release_read_blocks();
  return row;
}

}  // namespace sluice::bulk
