// The random values and keys that starting a job needs, from libsodium.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

namespace sluice::launch {

using Key = std::array<std::byte, 32>;

// A process calls this before anything else here. Throws LaunchError.
void start_libsodium();

std::string random_bytes(std::size_t count);
std::string random_text();  // 256 bits, in hexadecimal

// A keyed hash of the pieces, one after the other.
Key derive_key(const Key& key, std::initializer_list<std::string_view> pieces);

// Lets a secret pass through hands that may read it, but that do not alter what they carry. The
// receiver makes one of these and publishes public_key(). All texts are hexadecimal but the secret.
class SealedPost {
 public:
  SealedPost();
  SealedPost(const SealedPost&) = delete;
  SealedPost& operator=(const SealedPost&) = delete;
  ~SealedPost();

  std::string public_key() const;
  // These throw LaunchError if what they are given is damaged.
  static std::string seal(const std::string& secret, const std::string& public_key);
  std::string open(const std::string& sealed) const;

 private:
  Key public_{};
  Key private_{};
};

// One end of a password-authenticated key exchange: CPace, on the group ristretto255.
//
// The job's secret is chosen by a person, so nothing that crosses the network may give a way to
// test guesses of it. TLS with a pre-shared key would give one; see journal/launcher-join.md.
//
// CPace is a Diffie-Hellman exchange whose generator is a hash of the secret. A share is a random
// point whatever the secret, so an eavesdropper learns nothing. An impostor must commit itself to
// one generator to make its share, so it can try one guess for each connection, and no more
// afterwards.
//
// Make a new one for each connection, send own_share(), and give the other end's share to finish().
class KeyExchange {
 public:
  static constexpr std::size_t kShareBytes = 32;

  explicit KeyExchange(const Key& secret);
  KeyExchange(const KeyExchange&) = delete;
  KeyExchange& operator=(const KeyExchange&) = delete;
  ~KeyExchange();

  const std::string& own_share() const { return share_; }
  // The same at both ends only if their secrets were. Nothing if the share is not a point of the
  // group, or is its identity, which would make the result known to all.
  std::optional<Key> finish(std::string_view their_share) const;

 private:
  std::array<unsigned char, 32> scalar_{};
  std::string share_;
};

}  // namespace sluice::launch
