// The packets that a connection has taken, until its peer has read them.
//
// They are built here, and written to the socket from here. A steady exchange keeps only a few, so
// the log consists of blocks, and uses the same two or three over and over.
#pragma once

#include <algorithm>
#include <deque>
#include <memory>
#include <vector>

#include "protocol/rank/base/packet_path.h"

namespace sluice::bulk {

class PacketLog {
 public:
  // A block has room for the longest packet.
  PacketLog(std::size_t block_bytes, std::size_t most_blocks)
      : block_bytes_(block_bytes), most_blocks_(most_blocks) {}

  // Whatever the length, or short packets could keep a long one out for ever.
  bool is_full() const { return !blocks_.empty() && blocks_.size() >= most_blocks_; }
  bool is_filling() const { return blocks_.size() > most_blocks_ / 2; }
  Bytes reserve(std::size_t payload_bytes);
  void commit(std::uint32_t number, const PacketHeader& header);

  // A packet is first unsent, and then unread. Positions count the bytes of all packets.
  bool has_unsent() const { return sent_ < end_; }
  bool has_unread() const { return read_ < sent_; }
  std::uint64_t unsent_bytes() const { return end_ - sent_; }
  std::uint64_t sent_position() const { return sent_; }
  std::uint64_t read_position() const { return read_; }
  // A row of the oldest unsent packets, which stays in place until it has been read.
  ConstBytes take_unsent();
  // The lower half of a position. Throws ProtocolViolation.
  void on_read(std::uint32_t position);
  // A copy of all packets. The unsent ones are dropped here.
  std::vector<std::byte> give_back();

 private:
  struct Block {
    std::unique_ptr<std::byte[]> memory;
    std::uint64_t begin = 0;
    std::uint64_t end = 0;

    ConstBytes from(std::uint64_t position) const {
      const std::uint64_t first = std::clamp(position, begin, end);
      return {memory.get() + (first - begin), end - first};
    }
  };

  void release_read_blocks();

  std::size_t block_bytes_;
  std::size_t most_blocks_;
  std::deque<Block> blocks_;
  std::vector<std::unique_ptr<std::byte[]>> spare_;
  std::uint64_t read_ = 0;
  std::uint64_t sent_ = 0;
  std::uint64_t end_ = 0;
  std::uint32_t reserved_bytes_ = 0;
};

}  // namespace sluice::bulk
