#include "protocol/common/crypto/openssl.h"

#include <dlfcn.h>
#include <pthread.h>

#include <atomic>
#include <optional>
#include <string>
#include <thread>

namespace sluice::link {
namespace {

std::atomic<bool> is_cleaning_up = false;
std::atomic<int> uses = 0;
std::atomic<bool> shuns_a_foreign_one = false;

std::string library_name() { return "libcrypto.so." + std::to_string(OPENSSL_SHLIB_VERSION); }

// OpenSSL calls this before it frees anything. A use takes microseconds, but it never ends if a
// signal handler has called exit() or longjmp() in the middle of it, so the wait has a limit.
void await_the_last_use() {
  constexpr int kMostNaps = 500;
  is_cleaning_up.store(true);
  for (int nap = 0; nap < kMostNaps && uses.load() > 0; ++nap) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

// Only the thread that forked lives on in a child.
void forget_other_threads() { uses.store(0); }

std::optional<OpenSsl> load() {
  const bool is_shunned = shuns_a_foreign_one.load() && is_openssl_loaded();
  void* library = dlopen(library_name().c_str(), RTLD_NOW | RTLD_LOCAL);
  const auto find = [&]<class Function>(Function& function, const char* symbol) {
    function = reinterpret_cast<Function>(dlsym(library, symbol));
    return function != nullptr;
  };
  OpenSsl openssl{};
  decltype(&OPENSSL_init_crypto) initialize = nullptr;
  decltype(&OPENSSL_atexit) before_cleanup = nullptr;
  const bool is_whole =
      library && find(initialize, "OPENSSL_init_crypto") &&
      find(before_cleanup, "OPENSSL_atexit") && find(openssl.fetch_mac, "EVP_MAC_fetch") &&
      find(openssl.free_mac, "EVP_MAC_free") && find(openssl.new_context, "EVP_MAC_CTX_new") &&
      find(openssl.free_context, "EVP_MAC_CTX_free") &&
      find(openssl.set_parameters, "EVP_MAC_CTX_set_params") &&
      find(openssl.init, "EVP_MAC_init") && find(openssl.update, "EVP_MAC_update") &&
      find(openssl.finish, "EVP_MAC_final") && find(openssl.new_gcm, "CRYPTO_gcm128_new") &&
      find(openssl.free_gcm, "CRYPTO_gcm128_release") &&
      find(openssl.set_gcm_nonce, "CRYPTO_gcm128_setiv") &&
      find(openssl.add_to_gcm, "CRYPTO_gcm128_aad") &&
      find(openssl.finish_gcm, "CRYPTO_gcm128_tag");
  if (!is_whole) return std::nullopt;
  find(openssl.expand_aes_key, "AES_set_encrypt_key");
  find(openssl.encrypt_aes_block, "AES_encrypt");
  pthread_atfork(nullptr, nullptr, forget_other_threads);
  // If we are the first, there will be no cleanup at exit. If there has been one, this fails.
  if (is_shunned || !initialize(OPENSSL_INIT_NO_ATEXIT, nullptr) ||
      !before_cleanup(await_the_last_use)) {
    is_cleaning_up.store(true);
  }
  return openssl;
}

}  // namespace

const OpenSsl* load_openssl() {
  static std::optional<OpenSsl> openssl = load();  // not const, so that tests can remove a function
  return openssl ? &*openssl : nullptr;
}

bool is_openssl_loaded() {
  void* const library = dlopen(library_name().c_str(), RTLD_LAZY | RTLD_LOCAL | RTLD_NOLOAD);
  if (library) dlclose(library);
  return library != nullptr;
}

void shun_a_foreign_openssl() { shuns_a_foreign_one.store(true); }

OpenSslUse::OpenSslUse() : openssl_(load_openssl()) {
  uses.fetch_add(1);  // either the cleanup sees this, or this thread sees the cleanup
  if (is_cleaning_up.load()) openssl_ = nullptr;
}

OpenSslUse::~OpenSslUse() { uses.fetch_sub(1); }

}  // namespace sluice::link
