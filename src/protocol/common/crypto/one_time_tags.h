// Two ways to tag a message under a key that is used once. Each has two implementations, which give
// the same tags; see journal/link-mac.md.
#pragma once

#include <array>

#include "base/types.h"

namespace sluice::link {

inline constexpr std::size_t kTagBytes = 16;

using Key = std::array<std::byte, 32>;
using Nonce = std::array<std::byte, 12>;
using FrameTag = std::array<std::byte, kTagBytes>;

// Readies the cryptographic libraries, so that the first frame does not pay for it.
void prepare_cryptography();
// A rank calls this instead, which loads OpenSSL only if there is no other GMAC.
bool can_make_tags();

FrameTag poly1305(const Key& key, ConstBytes message);

// AES-256-GMAC with a nonce of zeros.
FrameTag gmac(const Key& key, ConstBytes message);
// OpenSSL's. gmac() uses it where Intel's library is missing, or is slower on this processor.
FrameTag portable_gmac(const Key& key, ConstBytes message);
// The same for a key that is used many times, each time with another nonce.
FrameTag openssl_gmac(const Key& key, Nonce nonce, ConstBytes message);
// Whether those two work on this machine. If so, they also do in an exit handler.
bool has_openssl_gmac();
// HMAC-SHA-256, which derives such a key.
Key openssl_hmac(const Key& key, ConstBytes message);

}  // namespace sluice::link
