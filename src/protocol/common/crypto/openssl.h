// The few functions of OpenSSL that tags need, loaded on demand.
//
// Ranks make tags too, and libmpich must not pull OpenSSL into every MPI program: the program may
// bring a version of its own, and each process would pay 1.5 ms and 0.4 MB at its start.
#pragma once

#include <openssl/evp.h>

namespace sluice::link {

struct OpenSsl {
  decltype(&EVP_MAC_fetch) fetch_mac;
  decltype(&EVP_MAC_free) free_mac;
  decltype(&EVP_MAC_CTX_new) new_context;
  decltype(&EVP_MAC_CTX_free) free_context;
  decltype(&EVP_MAC_CTX_set_params) set_parameters;
  decltype(&EVP_MAC_init) init;
  decltype(&EVP_MAC_update) update;
  decltype(&EVP_MAC_final) finish;
};

// Null if this machine lacks the library.
const OpenSsl* load_openssl();

}  // namespace sluice::link
