#include "protocol/agent/link/connecting/handshake.h"

#include <sodium.h>

#include <cstddef>
#include <cstring>

namespace sluice::link {

Key Transcript::derive(const JobKey& key, Purpose purpose) const {
  constexpr std::size_t kSignedBytes = offsetof(Greeting, tag);
  unsigned char message[1 + 2 * kSignedBytes] = {static_cast<unsigned char>(purpose)};
  std::memcpy(message + 1, &hello, kSignedBytes);
  if (purpose != Purpose::kHello) std::memcpy(message + 1 + kSignedBytes, &welcome, kSignedBytes);

  Key derived;
  crypto_generichash_blake2b(reinterpret_cast<unsigned char*>(derived.data()), derived.size(),
                             message, sizeof message,
                             reinterpret_cast<const unsigned char*>(key.data()), key.size());
  return derived;
}

bool Transcript::confirms(const JobKey& key, Purpose purpose, const Key& claimed) const {
  return sodium_memcmp(derive(key, purpose).data(), claimed.data(), claimed.size()) == 0;
}

}  // namespace sluice::link
