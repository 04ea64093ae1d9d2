#include "protocol/agent/link/framing/frame_batch.h"

#include <algorithm>

#include "base/check.h"
#include "base/x.h"

namespace sluice::link {
namespace {

// A frame that begins in one read and ends in another is copied. After a long one more are likely,
// so the read stops behind the next header, and that frame too arrives in a buffer of its own.
#define kLongFrameBytes std::size_t(XENV("X_LONG", 128) * kKiB)

}  // namespace

FrameBatch::FrameBatch(FrameReader& reader, BufferPool& pool)
    : reader_(reader.lend()),
      room_(pool.take(kMaxFrameBytes)),
      buffers_{.spare = pool.take(kMaxFrameBytes)} {
  const Bytes missing = reader_.missing_part();
  const bool is_long = !missing.empty() && frame_bytes(reader_.partial_frame().header) >= kLongFrameBytes;
  places_ = {missing, Bytes(room_.get(), is_long ? sizeof(FrameHeader) : kMaxFrameBytes)};
}

void FrameBatch::check(std::size_t bytes) {
  SLUICE_CHECK(bytes_ == 0 && bytes <= places_[0].size() + places_[1].size());
  bytes_ = bytes;
  const auto keep = [&](const FrameHeader& header, ConstBytes records) {
    frames_.push_back({header, records});
  };
  const std::size_t in_place = std::min(bytes, places_[0].size());
  is_sound_ = reader_.read(places_[0].first(in_place), keep, &buffers_) &&
              reader_.read(places_[1].first(bytes - in_place), keep, &buffers_);
}

bool FrameBatch::give_back(FrameReader& reader, FrameReader::OnFrame on_frame) {
  for (const Frame& frame : frames_) on_frame(frame.header, frame.records);
  reader.take_back(reader_);
  return is_sound_;
}

}  // namespace sluice::link
