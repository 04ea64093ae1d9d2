// AES-256-GMAC for processors that multiply without carry in 256-bit registers, but lack AVX-512.
//
// AMD's Zen 3 is the common one. OpenSSL 3.0 and Intel's library 1.3 use only 128 bits there, and a
// large message's tags then cost more than its copies. This gives the same tags as they do, which
// the unit tests check, and like them has no branch or address that depends on a secret.
#pragma once

#include "protocol/link/framing/one_time_tags.h"

namespace sluice::link {

// False on any other kind of processor, where wide_gmac() must not be called.
bool has_wide_gmac();

FrameTag wide_gmac(const Key& key, ConstBytes message);

}  // namespace sluice::link
