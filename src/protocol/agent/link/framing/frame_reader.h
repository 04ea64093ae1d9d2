// Cuts one connection's incoming bytes into frames, and checks each before anyone sees it.
#pragma once

#include "base/function_ref.h"
#include "protocol/agent/link/framing/buffer_pool.h"
#include "protocol/common/crypto/frame_mac.h"

namespace sluice::link {

// Whole frames are checked and handed on where they lie. Only an unfinished one is copied.
class FrameReader {
 public:
  using OnFrame = FunctionRef<void(const FrameHeader& header, ConstBytes records)>;

  FrameReader(BufferPool& pool, const FrameMac& mac) : pool_(pool), mac_(mac) {}

  // False at the first corrupt frame, after which the reader is of no use.
  bool read(ConstBytes bytes, OnFrame on_frame);

  // Where the rest of the unfinished frame belongs. Bytes that are read from there need no copy.
  Bytes missing_part();
  std::size_t unfinished_bytes() const { return filled_; }

 private:
  bool continue_unfinished(ConstBytes& bytes, OnFrame on_frame);
  void fill(Bytes whole, ConstBytes& bytes);
  bool check_and_deliver(ConstBytes frame, OnFrame on_frame);

  BufferPool& pool_;
  FrameMac mac_;
  FrameHeader header_;             // the unfinished frame's
  BufferPool::Buffer unfinished_;  // taken once that header is whole
  std::size_t filled_ = 0;
};

}  // namespace sluice::link
