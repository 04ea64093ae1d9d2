#include "protocol/common/crypto/openssl.h"

#include <dlfcn.h>

#include <optional>
#include <string>

namespace sluice::link {
namespace {

std::optional<OpenSsl> load() {
  const std::string name = "libcrypto.so." + std::to_string(OPENSSL_SHLIB_VERSION);
  void* library = dlopen(name.c_str(), RTLD_NOW | RTLD_LOCAL);
  const auto find = [&]<class Function>(Function& function, const char* symbol) {
    function = reinterpret_cast<Function>(dlsym(library, symbol));
    return function != nullptr;
  };
  OpenSsl openssl{};
  decltype(&OPENSSL_init_crypto) initialize = nullptr;
  const bool is_whole =
      library && find(initialize, "OPENSSL_init_crypto") &&
      find(openssl.fetch_mac, "EVP_MAC_fetch") && find(openssl.free_mac, "EVP_MAC_free") &&
      find(openssl.new_context, "EVP_MAC_CTX_new") &&
      find(openssl.free_context, "EVP_MAC_CTX_free") &&
      find(openssl.set_parameters, "EVP_MAC_CTX_set_params") &&
      find(openssl.init, "EVP_MAC_init") && find(openssl.update, "EVP_MAC_update") &&
      find(openssl.finish, "EVP_MAC_final");
  // Or OpenSSL would take itself apart at exit(), while a rank's progress thread may be using it.
  if (is_whole) initialize(OPENSSL_INIT_NO_ATEXIT, nullptr);
  return is_whole ? std::optional(openssl) : std::nullopt;
}

}  // namespace

const OpenSsl* load_openssl() {
  static const std::optional<OpenSsl> kOpenSsl = load();
  return kOpenSsl ? &*kOpenSsl : nullptr;
}

}  // namespace sluice::link
