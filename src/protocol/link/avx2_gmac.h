// AES-256-GMAC with 256-bit carry-less multiplication. Debian's libraries use that only together
// with AVX-512, so on processors such as AMD's Milan they run at under half this speed.
#pragma once

#include "protocol/link/one_time_tags.h"

namespace sluice::link {

bool has_avx2_gmac();
// The same tag as gmac(). Only if has_avx2_gmac().
FrameTag avx2_gmac(const Key& key, ConstBytes message);

}  // namespace sluice::link
