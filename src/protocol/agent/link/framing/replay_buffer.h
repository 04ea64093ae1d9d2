// What a link has sent, or is yet to send, and the peer has not acknowledged.
#pragma once

#include <optional>
#include <vector>

#include "base/function_ref.h"
#include "protocol/agent/link/framing/buffer_pool.h"

namespace sluice::link {

// Frames lie here exactly as they go on the wire. Records are written straight into them, and they
// are sealed in place, once for each connection that carries them.
class ReplayBuffer {
 public:
  ReplayBuffer(BufferPool& pool, std::uint64_t first_number)
      : pool_(pool), acknowledged_(first_number), next_number_(first_number) {}

  Bytes append(std::size_t record_bytes);
  bool is_delivered() const { return acknowledged_ == next_number_; }
  std::uint64_t acknowledged() const { return acknowledged_; }
  std::uint64_t next_number() const { return next_number_; }
  // Of the oldest unacknowledged frame; 0 if none has been closed.
  std::size_t oldest_record_bytes() const;

  // Fills `pieces` with the next bytes for the connection, sealing frames as it reaches them.
  // Returns how many pieces it filled.
  std::size_t gather(std::span<ConstBytes> pieces, FunctionRef<void(Bytes frame)> seal);
  void on_written(std::size_t bytes);
  bool has_unwritten() const {
    return !blocks_.empty() && blocks_.back().written < blocks_.back().used;
  }

  // False if the peer acknowledges a frame that it cannot have seen. Old news does nothing.
  bool acknowledge(std::uint64_t next_expected);
  // The connection is gone. The next one starts with the oldest unacknowledged frame.
  void rewind();
  // After a rewind: the peer has kept so many bytes of that frame's records. Seals the frame, and
  // returns its header for the caller to write; gather() goes on with the bytes that the peer
  // lacks. Empty if there is nothing to omit.
  ConstBytes resume(std::size_t bytes_kept, FunctionRef<void(Bytes frame)> seal);

 private:
  // Whole frames, back to back. written <= sealed <= used.
  struct Block {
    BufferPool::Buffer buffer;
    std::size_t used = 0;
    std::size_t sealed = 0;
    std::size_t written = 0;
    std::uint64_t end_number = 0;  // one past its last frame's

    std::size_t room() const { return BufferPool::capacity(buffer) - used; }
  };

  void open_frame(std::size_t first_record_bytes);
  void close_frame();
  void release_acknowledged();

  BufferPool& pool_;
  std::vector<Block> blocks_;
  std::optional<std::size_t> open_frame_at_;  // in the last block; it still takes records
  std::uint64_t acknowledged_;
  std::uint64_t next_number_;
};

}  // namespace sluice::link
