#include "protocol/common/crypto/one_time_tags.h"

#include <openssl/params.h>
#include <sodium.h>
#ifdef SLUICE_HAS_IPSEC_MB
#include <intel-ipsec-mb.h>
#endif

#include <atomic>
#include <memory>
#include <optional>

#include "base/check.h"
#include "protocol/common/crypto/openssl.h"

namespace sluice::link {
namespace {

const unsigned char* raw(const void* bytes) { return static_cast<const unsigned char*>(bytes); }
unsigned char* raw(void* bytes) { return static_cast<unsigned char*>(bytes); }

using MacContext = std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)>;

std::atomic<bool> tags_many_short_messages = false;

// Null where OpenSSL is configured without it.
MacContext openssl_context(const char* algorithm) {
  SLUICE_CHECK(load_openssl());
  const OpenSsl& openssl = *load_openssl();
  EVP_MAC* mac = openssl.fetch_mac(nullptr, algorithm, nullptr);
  MacContext context(mac ? openssl.new_context(mac) : nullptr, openssl.free_context);
  openssl.free_mac(mac);
  return context;
}

// A program may call MPI from an exit handler. Those run after the thread's own objects have been
// destroyed, and perhaps after OpenSSL has cleaned up, so the other libraries must then stand in.
thread_local bool thread_is_ending = false;

struct ThreadContext {
  ~ThreadContext() { thread_is_ending = true; }
  MacContext context;
};

EVP_MAC_CTX* openssl_poly1305() {
  if (thread_is_ending) return nullptr;
  thread_local const ThreadContext own{openssl_context("POLY1305")};
  return own.context.get();
}

MacContext new_gmac_context() {
  MacContext made = load_openssl() ? openssl_context("GMAC") : MacContext(nullptr, nullptr);
  char cipher[] = "AES-256-GCM";
  const OSSL_PARAM settings[] = {OSSL_PARAM_utf8_string("cipher", cipher, sizeof cipher - 1),
                                 OSSL_PARAM_END};
  if (made && !load_openssl()->set_parameters(made.get(), settings)) made.reset();
  return made;
}

EVP_MAC_CTX* gmac_context() {
  if (thread_is_ending) return nullptr;
  thread_local const ThreadContext own{new_gmac_context()};
  return own.context.get();
}

template <class Tag = FrameTag>
Tag openssl_tag(EVP_MAC_CTX* context, const Key& key, const OSSL_PARAM* settings,
                ConstBytes message) {
  const OpenSsl& openssl = *load_openssl();
  Tag tag;
  std::size_t tag_bytes = 0;
  SLUICE_CHECK(openssl.init(context, raw(key.data()), key.size(), settings));
  SLUICE_CHECK(openssl.update(context, raw(message.data()), message.size()));
  SLUICE_CHECK(openssl.finish(context, raw(tag.data()), &tag_bytes, tag.size()));
  return tag;
}

#ifdef SLUICE_HAS_IPSEC_MB
constexpr std::array<unsigned char, 12> kZeroNonce{};

struct IntelGcm {
  aes_gcm_pre_t expand_key;
  aes_gcm_enc_dec_t seal;
  bool multiplies_wide;  // 512 bits at a time, and not 128
};

// The manager only picks the code for this processor. It is too large to keep.
const std::optional<IntelGcm>& intel_gcm() {
  static const std::optional<IntelGcm> gcm = []() -> std::optional<IntelGcm> {
    const std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> manager(alloc_mb_mgr(0), free_mb_mgr);
    IMB_ARCH architecture = IMB_ARCH_NONE;
    if (manager) init_mb_mgr_auto(manager.get(), &architecture);
    if (architecture < IMB_ARCH_SSE || imb_get_errno(manager.get()) != 0) return std::nullopt;
    const bool multiplies_wide =
        architecture >= IMB_ARCH_AVX512 && (manager->features & IMB_FEATURE_VPCLMULQDQ) != 0;
    return IntelGcm{manager->gcm256_pre, manager->gcm256_enc, multiplies_wide};
  }();
  return gcm;
}
#endif

}  // namespace

void prepare_cryptography() {
  SLUICE_CHECK(sodium_init() >= 0);
  tags_many_short_messages.store(load_openssl() != nullptr);
  poly1305(Key{}, std::array<std::byte, kKiB>{});
  gmac(Key{}, Key{});
  gmac_context();
}

bool can_make_tags() {
#ifdef SLUICE_HAS_IPSEC_MB
  if (intel_gcm()) return true;
#endif
  return load_openssl() != nullptr;
}

FrameTag poly1305(const Key& key, ConstBytes message) {
  // libsodium starts sooner and OpenSSL runs three times as fast.
  constexpr std::size_t kLongMessageBytes = 384;
  const bool prefers_openssl =
      message.size() >= kLongMessageBytes && tags_many_short_messages.load();
  EVP_MAC_CTX* context = prefers_openssl ? openssl_poly1305() : nullptr;
  if (context) return openssl_tag(context, key, nullptr, message);
  FrameTag tag;
  crypto_onetimeauth_poly1305(raw(tag.data()), raw(message.data()), message.size(),
                              raw(key.data()));
  return tag;
}

FrameTag gmac(const Key& key, ConstBytes message) {
#ifdef SLUICE_HAS_IPSEC_MB
  // Where both multiply 128 bits at a time, OpenSSL starts later and then runs a third faster.
  constexpr std::size_t kLongMessageBytes = 32 * kKiB;
  const std::optional<IntelGcm>& gcm = intel_gcm();
  if (gcm && (gcm->multiplies_wide || message.size() < kLongMessageBytes || !gmac_context())) {
    gcm_key_data expanded;
    gcm_context_data context;
    FrameTag tag;
    gcm->expand_key(key.data(), &expanded);
    gcm->seal(&expanded, &context, nullptr, nullptr, 0, kZeroNonce.data(), raw(message.data()),
              message.size(), raw(tag.data()), tag.size());
    return tag;
  }
#endif
  return portable_gmac(key, message);
}

FrameTag portable_gmac(const Key& key, ConstBytes message) {
  return openssl_gmac(key, {}, message);
}

FrameTag openssl_gmac(const Key& key, Nonce nonce, ConstBytes message) {
  const OSSL_PARAM settings[] = {OSSL_PARAM_octet_string("iv", nonce.data(), nonce.size()),
                                 OSSL_PARAM_END};
  if (EVP_MAC_CTX* const own = gmac_context()) return openssl_tag(own, key, settings, message);
  // In an exit handler, on a processor for which Intel's library has no code, nothing can stand in.
  const MacContext temporary = new_gmac_context();
  SLUICE_CHECK(temporary != nullptr);
  return openssl_tag(temporary.get(), key, settings, message);
}

bool has_openssl_gmac() { return gmac_context() != nullptr; }

Key openssl_hmac(const Key& key, ConstBytes message) {
  const MacContext context = openssl_context("HMAC");
  SLUICE_CHECK(context != nullptr);
  char digest[] = "SHA256";
  const OSSL_PARAM settings[] = {OSSL_PARAM_utf8_string("digest", digest, sizeof digest - 1),
                                 OSSL_PARAM_END};
  return openssl_tag<Key>(context.get(), key, settings, message);
}

}  // namespace sluice::link
