#include "launch/net/keys.h"

#include <sodium.h>

#include "base/check.h"
#include "launch/run_options.h"

namespace sluice::launch {
namespace {

const unsigned char* raw(const void* bytes) { return static_cast<const unsigned char*>(bytes); }
unsigned char* raw(void* bytes) { return static_cast<unsigned char*>(bytes); }

}  // namespace

void start_libsodium() {
  if (sodium_init() < 0) throw LaunchError("libsodium cannot start");
}

std::string random_text() {
  std::array<unsigned char, 32> bytes{};
  std::array<char, 2 * bytes.size() + 1> text{};
  randombytes_buf(bytes.data(), bytes.size());
  return sodium_bin2hex(text.data(), text.size(), bytes.data(), bytes.size());
}

std::string random_bytes(std::size_t count) {
  std::string bytes(count, '\0');
  randombytes_buf(bytes.data(), count);
  return bytes;
}

Key derive_key(const Key& key, std::initializer_list<std::string_view> pieces) {
  crypto_generichash_state state;
  Key result;
  crypto_generichash_init(&state, raw(key.data()), key.size(), result.size());
  for (const std::string_view piece : pieces) {
    crypto_generichash_update(&state, raw(piece.data()), piece.size());
  }
  crypto_generichash_final(&state, raw(result.data()), result.size());
  return result;
}

KeyExchange::KeyExchange(const Key& secret) : share_(kShareBytes, '\0') {
  constexpr std::string_view kPurpose = "Sluice's generator";
  std::array<unsigned char, crypto_core_ristretto255_HASHBYTES> hash{};
  crypto_generichash(hash.data(), hash.size(), raw(kPurpose.data()), kPurpose.size(),
                     raw(secret.data()), secret.size());
  std::array<unsigned char, crypto_core_ristretto255_BYTES> generator{};
  crypto_core_ristretto255_from_hash(generator.data(), hash.data());
  crypto_core_ristretto255_scalar_random(scalar_.data());
  const int failed =
      crypto_scalarmult_ristretto255(raw(share_.data()), scalar_.data(), generator.data());
  SLUICE_CHECK(failed == 0);
}

KeyExchange::~KeyExchange() { sodium_memzero(scalar_.data(), scalar_.size()); }

std::optional<Key> KeyExchange::finish(std::string_view their_share) const {
  SLUICE_CHECK(their_share.size() == kShareBytes);
  Key point;
  const int failed =
      crypto_scalarmult_ristretto255(raw(point.data()), scalar_.data(), raw(their_share.data()));
  return failed == 0 ? std::optional(point) : std::nullopt;
}

}  // namespace sluice::launch
