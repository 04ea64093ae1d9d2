#include "protocol/link/framing/frame_mac.h"

#include <sodium.h>

namespace sluice::link {
namespace {

// From here on GMAC's speed makes up for expanding its key. This is part of the wire format.
constexpr std::size_t kLongFrameBytes = 2 * kKiB;

const unsigned char* raw(const void* bytes) { return static_cast<const unsigned char*>(bytes); }
unsigned char* raw(void* bytes) { return static_cast<unsigned char*>(bytes); }

FrameTag tag_for(ConstBytes frame, const Key& key) {
  const ConstBytes message = frame.first(frame.size() - kTagBytes);
  return frame.size() >= kLongFrameBytes ? gmac(key, message) : poly1305(key, message);
}

}  // namespace

void FrameMac::seal(Bytes frame) {
  std::memcpy(frame.last(kTagBytes).data(), tag_for(frame, next_key()).data(), kTagBytes);
}

bool FrameMac::verify(ConstBytes frame) {
  const FrameTag expected = tag_for(frame, next_key());
  return crypto_verify_16(raw(expected.data()), raw(frame.last(kTagBytes).data())) == 0;
}

const Key& FrameMac::next_key() {
  if (keys_used_ == kKeysPerBatch) {
    static_assert(sizeof batch_ == crypto_stream_chacha20_NONCEBYTES);
    crypto_stream_chacha20(raw(one_time_keys_.data()), sizeof one_time_keys_, raw(&batch_),
                           raw(key_.data()));
    ++batch_;
    keys_used_ = 0;
  }
  return one_time_keys_[keys_used_++];
}

}  // namespace sluice::link
