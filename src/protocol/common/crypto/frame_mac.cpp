#include "protocol/common/crypto/frame_mac.h"

#include <sodium.h>

#include <cstring>

namespace sluice::link {
namespace {

// From here on GMAC's speed makes up for expanding its key. This is part of the wire format.
constexpr std::size_t kLongFrameBytes = 2 * kKiB;

const unsigned char* raw(const void* bytes) { return static_cast<const unsigned char*>(bytes); }
unsigned char* raw(void* bytes) { return static_cast<unsigned char*>(bytes); }

}  // namespace

FrameTag tag_under(const Key& one_time_key, ConstBytes message) {
  const bool is_long = message.size() + kTagBytes >= kLongFrameBytes;
  return is_long ? gmac(one_time_key, message) : poly1305(one_time_key, message);
}

bool verify_under(const Key& one_time_key, ConstBytes message, ConstBytes claimed_tag) {
  return crypto_verify_16(raw(tag_under(one_time_key, message).data()), raw(claimed_tag.data())) ==
         0;
}

void FrameMac::seal(Bytes frame) {
  const FrameTag made = tag(frame.first(frame.size() - kTagBytes));
  std::memcpy(frame.last(kTagBytes).data(), made.data(), kTagBytes);
}

bool FrameMac::verify(ConstBytes frame) {
  return verify(frame.first(frame.size() - kTagBytes), frame.last(kTagBytes));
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
