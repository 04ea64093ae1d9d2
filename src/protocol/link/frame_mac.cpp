#include "protocol/link/frame_mac.h"

#include <openssl/evp.h>
#include <sodium.h>

#include <memory>

#include "base/check.h"
#include "protocol/link/frame.h"

namespace sluice::link {
namespace {

// libsodium starts sooner and OpenSSL runs three times as fast; see journal/link-mac.md.
constexpr std::size_t kLongMessageBytes = 384;

const unsigned char* raw(const void* bytes) { return static_cast<const unsigned char*>(bytes); }
unsigned char* raw(void* bytes) { return static_cast<unsigned char*>(bytes); }

// Null where OpenSSL is configured without Poly1305.
EVP_MAC_CTX* openssl_poly1305() {
  using Context = std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)>;
  thread_local const Context context = [] {
    EVP_MAC* mac = EVP_MAC_fetch(nullptr, "POLY1305", nullptr);
    Context made(mac ? EVP_MAC_CTX_new(mac) : nullptr, EVP_MAC_CTX_free);
    EVP_MAC_free(mac);
    return made;
  }();
  return context.get();
}

void poly1305(const Key& key, ConstBytes message, std::byte* tag) {
  EVP_MAC_CTX* context = message.size() >= kLongMessageBytes ? openssl_poly1305() : nullptr;
  if (!context) {
    crypto_onetimeauth_poly1305(raw(tag), raw(message.data()), message.size(), raw(key.data()));
    return;
  }
  std::size_t tag_bytes = 0;
  SLUICE_CHECK(EVP_MAC_init(context, raw(key.data()), key.size(), nullptr));
  SLUICE_CHECK(EVP_MAC_update(context, raw(message.data()), message.size()));
  SLUICE_CHECK(EVP_MAC_final(context, raw(tag), &tag_bytes, kTagBytes));
}

}  // namespace

void prepare_cryptography() {
  SLUICE_CHECK(sodium_init() >= 0);
  openssl_poly1305();
}

void FrameMac::seal(Bytes frame) {
  poly1305(next_key(), frame.first(frame.size() - kTagBytes), frame.last(kTagBytes).data());
}

bool FrameMac::verify(ConstBytes frame) {
  std::byte expected[kTagBytes];
  poly1305(next_key(), frame.first(frame.size() - kTagBytes), expected);
  return crypto_verify_16(raw(expected), raw(frame.last(kTagBytes).data())) == 0;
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
