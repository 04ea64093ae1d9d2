#include "protocol/link/framing/wide_gmac.h"

#include "base/check.h"

#if defined(__x86_64__)
#include <immintrin.h>

#define SLUICE_WIDE [[gnu::target("avx2,aes,pclmul,vpclmulqdq")]]

// GHASH numbers its bits backwards. RFC 8452, appendix A, shows how to avoid that: reverse the
// bytes of each block, multiply the hash key by x, and use the product of POLYVAL.
namespace sluice::link {
namespace {

constexpr std::size_t kBlockBytes = 16;
constexpr std::size_t kPairsAtOnce = 8;
constexpr auto kPolynomial = static_cast<long long>(0xc200'0000'0000'0000);

SLUICE_WIDE __m128i load(const std::byte* block) {
  return _mm_loadu_si128(reinterpret_cast<const __m128i*>(block));
}

SLUICE_WIDE __m128i reversal() {
  return _mm_set_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
}
SLUICE_WIDE __m128i reversed(__m128i block) { return _mm_shuffle_epi8(block, reversal()); }
SLUICE_WIDE __m128i halves_swapped(__m128i value) { return _mm_shuffle_epi32(value, 0x4e); }
SLUICE_WIDE __m256i halves_added(__m256i pair) { return pair ^ _mm256_shuffle_epi32(pair, 0x4e); }
SLUICE_WIDE __m128i sum_of(__m256i pair) {
  return _mm256_castsi256_si128(pair) ^ _mm256_extracti128_si256(pair, 1);
}

// Each word becomes the sum of itself and those before it.
SLUICE_WIDE __m128i running_sums(__m128i words) {
  words ^= _mm_slli_si128(words, 4);
  return words ^ _mm_slli_si128(words, 8);
}

// AES-256. A key serves for just these two blocks, so its round keys are made on the way.
SLUICE_WIDE void encrypt(const Key& key, __m128i& first, __m128i& second) {
  constexpr int kRounds = 14;
  __m128i older = load(key.data());
  __m128i newer = load(key.data() + kBlockBytes);
  first ^= older;
  second ^= older;
  for (int round = 1; round < kRounds; ++round) {
    first = _mm_aesenc_si128(first, newer);
    second = _mm_aesenc_si128(second, newer);
    // With four equal words, the last round of AES is just the S-box and the round constant.
    const bool rotates = round % 2 == 1;
    const __m128i last_word =
        _mm_shuffle_epi8(newer, _mm_set1_epi32(rotates ? 0x0c0f0e0d : 0x0f0e0d0c));
    const __m128i constant = _mm_set1_epi32(rotates ? 1 << round / 2 : 0);
    const __m128i next = running_sums(older) ^ _mm_aesenclast_si128(last_word, constant);
    older = newer;
    newer = next;
  }
  first = _mm_aesenclast_si128(first, newer);
  second = _mm_aesenclast_si128(second, newer);
}

SLUICE_WIDE __m128i times_x(__m128i value) {
  const __m128i carries = _mm_slli_si128(_mm_srli_epi64(value, 63), 8);
  const __m128i overflow = _mm_shuffle_epi32(_mm_srai_epi32(value, 31), 0xff);
  return _mm_slli_epi64(value, 1) ^ carries ^ (overflow & _mm_set_epi64x(kPolynomial, 1));
}

// The three parts of a 256-bit product lie 64 bits apart.
SLUICE_WIDE __m128i reduce(__m128i low, __m128i middle, __m128i high) {
  const __m128i polynomial = _mm_set_epi64x(0, kPolynomial);
  middle ^= halves_swapped(low) ^ _mm_clmulepi64_si128(low, polynomial, 0x00);
  return high ^ halves_swapped(middle) ^ _mm_clmulepi64_si128(middle, polynomial, 0x00);
}

SLUICE_WIDE __m128i multiply(__m128i a, __m128i b) {
  return reduce(_mm_clmulepi64_si128(a, b, 0x00),
                _mm_clmulepi64_si128(a, b, 0x01) ^ _mm_clmulepi64_si128(a, b, 0x10),
                _mm_clmulepi64_si128(a, b, 0x11));
}

// Takes whole groups of 16 blocks off the message. Each block is multiplied by its own power of the
// key, with Karatsuba's three multiplications, and the group's sum is reduced once.
SLUICE_WIDE __m128i hash_groups(__m128i key, ConstBytes& message) {
  __m256i powers[kPairsAtOnce];
  __m256i added_powers[kPairsAtOnce];
  __m128i power = key;
  for (std::size_t pair = kPairsAtOnce; pair-- > 0;) {
    const __m128i next = multiply(power, key);
    powers[pair] = _mm256_set_m128i(power, next);
    added_powers[pair] = halves_added(powers[pair]);
    power = multiply(next, key);
  }
  constexpr std::size_t kGroupBytes = kPairsAtOnce * sizeof(__m256i);
  const __m256i both_reversals = _mm256_broadcastsi128_si256(reversal());
  __m128i hash = _mm_setzero_si128();
  const std::byte* group = message.data();
  for (std::size_t left = message.size() / kGroupBytes; left > 0; --left, group += kGroupBytes) {
    __m256i low = _mm256_setzero_si256();
    __m256i middle = low;
    __m256i high = low;
    // The first pair comes last, since it alone must wait for the group before.
#pragma GCC unroll 8
    for (std::size_t done = 1; done <= kPairsAtOnce; ++done) {
      const std::size_t pair = done % kPairsAtOnce;
      __m256i blocks = _mm256_shuffle_epi8(
          _mm256_loadu_si256(reinterpret_cast<const __m256i*>(group) + pair), both_reversals);
      if (pair == 0) blocks ^= _mm256_zextsi128_si256(hash);
      low ^= _mm256_clmulepi64_epi128(blocks, powers[pair], 0x00);
      high ^= _mm256_clmulepi64_epi128(blocks, powers[pair], 0x11);
      middle ^= _mm256_clmulepi64_epi128(halves_added(blocks), added_powers[pair], 0x00);
      // Keeps the compiler from regrouping the sums, for which it has too few registers.
      asm("" : "+x"(low), "+x"(middle), "+x"(high));
    }
    hash = reduce(sum_of(low), sum_of(middle ^ low ^ high), sum_of(high));
  }
  message = message.last(message.size() % kGroupBytes);
  return hash;
}

SLUICE_WIDE FrameTag tag_of(const Key& aes_key, ConstBytes message) {
  __m128i key = _mm_setzero_si128();
  __m128i mask = reversed(_mm_set_epi64x(0, 1));  // the first counter, after a nonce of zeros
  encrypt(aes_key, key, mask);
  key = times_x(reversed(key));
  const __m128i lengths = _mm_set_epi64x(8 * std::ssize(message), 0);
  __m128i hash = hash_groups(key, message);
  for (std::size_t at = 0; at < message.size(); at += kBlockBytes) {
    std::array<std::byte, kBlockBytes> padded{};
    std::memcpy(padded.data(), message.data() + at, std::min(kBlockBytes, message.size() - at));
    hash = multiply(hash ^ reversed(load(padded.data())), key);
  }
  hash = multiply(hash ^ lengths, key);
  FrameTag tag;
  _mm_storeu_si128(reinterpret_cast<__m128i*>(tag.data()), reversed(hash) ^ mask);
  return tag;
}

}  // namespace

bool has_wide_gmac() {
  return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("aes") &&
         __builtin_cpu_supports("vpclmulqdq");
}

FrameTag wide_gmac(const Key& key, ConstBytes message) { return tag_of(key, message); }

}  // namespace sluice::link

#else

bool sluice::link::has_wide_gmac() { return false; }

sluice::link::FrameTag sluice::link::wide_gmac(const Key&, ConstBytes) {
  check_failed("has_wide_gmac()", __FILE__, __LINE__);
}

#endif
