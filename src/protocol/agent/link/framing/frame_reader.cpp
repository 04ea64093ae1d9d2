#include "protocol/agent/link/framing/frame_reader.h"

#include <algorithm>

namespace sluice::link {

bool FrameReader::read(ConstBytes bytes, OnFrame on_frame) {
  while (!bytes.empty()) {
    if (filled_ == 0 && bytes.size() >= sizeof(FrameHeader)) {
      const FrameHeader header = load_header(bytes.data());
      if (has_sound_length(header) && frame_bytes(header) <= bytes.size()) {
        if (!check_and_deliver(bytes.first(frame_bytes(header)), on_frame)) return false;
        bytes = bytes.subspan(frame_bytes(header));
        continue;
      }
    }
    if (!continue_unfinished(bytes, on_frame)) return false;
  }
  return true;
}

Bytes FrameReader::missing_part() {
  return unfinished_ ? Bytes(unfinished_.get(), frame_bytes(header_)).subspan(filled_) : Bytes();
}

bool FrameReader::continue_unfinished(ConstBytes& bytes, OnFrame on_frame) {
  if (!unfinished_) {
    fill(std::as_writable_bytes(std::span(&header_, 1)), bytes);
    if (filled_ < sizeof header_) return true;
    if (!has_sound_length(header_)) return false;
    unfinished_ = pool_.take(frame_bytes(header_));
    store_header(unfinished_.get(), header_);
  }
  const Bytes frame(unfinished_.get(), frame_bytes(header_));
  fill(frame, bytes);
  if (filled_ < frame.size()) return true;

  const BufferPool::Buffer finished = std::move(unfinished_);
  filled_ = 0;
  return check_and_deliver(frame, on_frame);
}

void FrameReader::fill(Bytes whole, ConstBytes& bytes) {
  const std::size_t count = std::min(bytes.size(), whole.size() - filled_);
  std::byte* place = whole.data() + filled_;
  if (place != bytes.data()) std::memcpy(place, bytes.data(), count);
  filled_ += count;
  bytes = bytes.subspan(count);
}

bool FrameReader::check_and_deliver(ConstBytes frame, OnFrame on_frame) {
  if (!mac_.verify(frame)) return false;
  const FrameHeader header = load_header(frame.data());
  on_frame(header, frame.subspan(sizeof header, header.record_bytes));
  return true;
}

}  // namespace sluice::link
