#include "launch/net/keys.h"

#include <sodium.h>

#include "base/check.h"
#include "launch/run_options.h"

namespace sluice::launch {
namespace {

const unsigned char* raw(const void* bytes) { return static_cast<const unsigned char*>(bytes); }
unsigned char* raw(void* bytes) { return static_cast<unsigned char*>(bytes); }

std::string in_hexadecimal(const void* bytes, std::size_t count) {
  std::string text(2 * count, '\0');
  sodium_bin2hex(text.data(), text.size() + 1, raw(bytes), count);
  return text;
}

void require_undamaged(bool is_so) {
  if (!is_so) throw LaunchError("the launcher has damaged the keys that the agents exchange");
}

std::string from_hexadecimal(const std::string& text) {
  std::string bytes(text.size() / 2, '\0');
  require_undamaged(sodium_hex2bin(raw(bytes.data()), bytes.size(), text.data(), text.size(),
                                   nullptr, nullptr, nullptr) == 0);
  return bytes;
}

}  // namespace

void start_libsodium() {
  if (sodium_init() < 0) throw LaunchError("libsodium cannot start");
}

std::string random_text() {
  const std::string bytes = random_bytes(32);
  return in_hexadecimal(bytes.data(), bytes.size());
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

static_assert(sizeof(Key) == crypto_box_PUBLICKEYBYTES);
static_assert(sizeof(Key) == crypto_box_SECRETKEYBYTES);

SealedPost::SealedPost() { crypto_box_keypair(raw(public_.data()), raw(private_.data())); }

SealedPost::~SealedPost() { sodium_memzero(private_.data(), private_.size()); }

std::string SealedPost::public_key() const {
  return in_hexadecimal(public_.data(), public_.size());
}

std::string SealedPost::seal(const std::string& secret, const std::string& public_key) {
  const std::string key = from_hexadecimal(public_key);
  std::string sealed(secret.size() + crypto_box_SEALBYTES, '\0');
  require_undamaged(
      key.size() == sizeof(Key) &&
      crypto_box_seal(raw(sealed.data()), raw(secret.data()), secret.size(), raw(key.data())) == 0);
  return in_hexadecimal(sealed.data(), sealed.size());
}

std::string SealedPost::open(const std::string& sealed) const {
  const std::string bytes = from_hexadecimal(sealed);
  require_undamaged(bytes.size() >= crypto_box_SEALBYTES);
  std::string secret(bytes.size() - crypto_box_SEALBYTES, '\0');
  require_undamaged(crypto_box_seal_open(raw(secret.data()), raw(bytes.data()), bytes.size(),
                                         raw(public_.data()), raw(private_.data())) == 0);
  return secret;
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
