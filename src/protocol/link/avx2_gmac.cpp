#include "protocol/link/avx2_gmac.h"

#include "base/check.h"

#ifdef __x86_64__
#include <immintrin.h>

#include <bit>
#include <cstring>

#define SLUICE_AVX2 __attribute__((target("avx2,aes,pclmul,vpclmulqdq")))

namespace sluice::link {
namespace {

// Blocks are held with their bytes reversed. GHASH is then POLYVAL (RFC 8452, appendix A), whose
// bits are in the order that the processor multiplies.
using Block = long long __attribute__((vector_size(16)));
using BlockPair = long long __attribute__((vector_size(32)));

constexpr std::size_t kBlocksPerStride = 16;  // they share one reduction
constexpr std::size_t kStrideBytes = kBlocksPerStride * sizeof(Block);
constexpr int kSwapHalves = 0x4e;
constexpr Block kModulus{1, static_cast<long long>(0xc200'0000'0000'0000)};
constexpr Block kByteReversal{0x0809'0a0b'0c0d'0e0f, 0x0001'0203'0405'0607};

SLUICE_AVX2 Block load(const void* bytes) {
  return _mm_loadu_si128(static_cast<const __m128i*>(bytes));
}
SLUICE_AVX2 Block reversed(Block block) { return _mm_shuffle_epi8(block, kByteReversal); }

// Each word of a round key is the sum of `word` and of the words up to it, two keys earlier.
SLUICE_AVX2 Block next_round_key(Block two_before, Block word) {
  two_before ^= _mm_slli_si128(two_before, 4);
  return two_before ^ _mm_slli_si128(two_before, 8) ^ word;
}

// Encrypts both blocks, making the round keys on the way. With one word in all four columns, a last
// round is just the substitution that the key schedule needs.
SLUICE_AVX2 void encrypt(const Key& key, Block& first, Block& second) {
  constexpr int kRounds = 14;
  Block previous = load(key.data());
  Block current = load(key.data() + sizeof(Block));
  first ^= previous;
  second ^= previous;
  for (int round = 1; round < kRounds; ++round) {
    first = _mm_aesenc_si128(first, current);
    second = _mm_aesenc_si128(second, current);
    const bool rotates = round % 2 == 1;
    const Block word = _mm_shuffle_epi8(current, _mm_set1_epi32(rotates ? 0x0c0f0e0d : 0x0f0e0d0c));
    const Block constant = _mm_set1_epi32(rotates ? 1 << (round / 2) : 0);
    const Block next = next_round_key(previous, _mm_aesenclast_si128(word, constant));
    previous = current;
    current = next;
  }
  first = _mm_aesenclast_si128(first, current);
  second = _mm_aesenclast_si128(second, current);
}

// A product's three parts lie at bits 0, 64 and 128.
SLUICE_AVX2 Block reduce(Block low, Block middle, Block high) {
  middle ^= _mm_shuffle_epi32(low, kSwapHalves) ^ _mm_clmulepi64_si128(low, kModulus, 0x10);
  return high ^ _mm_shuffle_epi32(middle, kSwapHalves) ^
         _mm_clmulepi64_si128(middle, kModulus, 0x10);
}

SLUICE_AVX2 Block multiply(Block a, Block b) {
  return reduce(_mm_clmulepi64_si128(a, b, 0x00),
                _mm_clmulepi64_si128(a, b, 0x01) ^ _mm_clmulepi64_si128(a, b, 0x10),
                _mm_clmulepi64_si128(a, b, 0x11));
}

// With no branch, since the value is secret.
SLUICE_AVX2 Block times_x(Block value) {
  const Block top_bit = _mm_srai_epi32(_mm_shuffle_epi32(value, 0xff), 31);
  const Block carry = _mm_slli_si128(_mm_srli_epi64(value, 63), 8);
  return _mm_slli_epi64(value, 1) ^ carry ^ (top_bit & kModulus);
}

SLUICE_AVX2 BlockPair with_halves_added(BlockPair pair) {
  return pair ^ _mm256_shuffle_epi32(pair, kSwapHalves);
}
SLUICE_AVX2 Block sum_of(BlockPair pair) {
  return _mm256_castsi256_si128(pair) ^ _mm256_extracti128_si256(pair, 1);
}

// Hashes a whole number of strides, with Karatsuba's three multiplications for each pair of blocks.
SLUICE_AVX2 Block hash_strides(Block hash_key, ConstBytes message) {
  constexpr std::size_t kPairs = kBlocksPerStride / 2;
  Block powers[kBlocksPerStride + 1] = {{}, hash_key};
  for (std::size_t n = 2; n <= kBlocksPerStride; ++n) {
    powers[n] = multiply(powers[n / 2], powers[n - n / 2]);
  }
  BlockPair factors[kPairs];
  BlockPair factor_sums[kPairs];
  for (std::size_t pair = 0; pair < kPairs; ++pair) {
    const std::size_t n = kBlocksPerStride - 2 * pair;
    factors[pair] = _mm256_set_m128i(powers[n - 1], powers[n]);
    factor_sums[pair] = with_halves_added(factors[pair]);
  }

  const BlockPair reversal = _mm256_broadcastsi128_si256(kByteReversal);
  Block hash{};
  for (; !message.empty(); message = message.subspan(kStrideBytes)) {
    BlockPair low{};
    BlockPair crossed{};
    BlockPair high{};
#pragma GCC unroll 8
    for (std::size_t pair = 0; pair < kPairs; ++pair) {
      BlockPair blocks;
      std::memcpy(&blocks, message.data() + pair * sizeof blocks, sizeof blocks);
      blocks = _mm256_shuffle_epi8(blocks, reversal);
      if (pair == 0) blocks ^= _mm256_zextsi128_si256(hash);
      low ^= _mm256_clmulepi64_epi128(blocks, factors[pair], 0x00);
      high ^= _mm256_clmulepi64_epi128(blocks, factors[pair], 0x11);
      crossed ^= _mm256_clmulepi64_epi128(with_halves_added(blocks), factor_sums[pair], 0x00);
    }
    hash = reduce(sum_of(low), sum_of(crossed ^ low ^ high), sum_of(high));
  }
  return hash;
}

SLUICE_AVX2 FrameTag tag_for(const Key& key, ConstBytes message) {
  Block hash_key{};
  Block mask = reversed(Block{1, 0});  // the zero nonce, and a count of one
  encrypt(key, hash_key, mask);
  hash_key = times_x(reversed(hash_key));

  const std::size_t in_strides = message.size() / kStrideBytes * kStrideBytes;
  Block hash = hash_strides(hash_key, message.first(in_strides));
  for (std::size_t at = in_strides; at < message.size(); at += sizeof(Block)) {
    Block padded{};
    std::memcpy(&padded, message.data() + at, std::min(sizeof padded, message.size() - at));
    hash = multiply(hash ^ reversed(padded), hash_key);
  }
  const Block lengths{0, static_cast<long long>(8 * message.size())};
  return std::bit_cast<FrameTag>(reversed(multiply(hash ^ lengths, hash_key)) ^ mask);
}

}  // namespace

bool has_avx2_gmac() {
  return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("aes") &&
         __builtin_cpu_supports("vpclmulqdq");
}

FrameTag avx2_gmac(const Key& key, ConstBytes message) { return tag_for(key, message); }

}  // namespace sluice::link

#else

namespace sluice::link {

bool has_avx2_gmac() { return false; }

FrameTag avx2_gmac(const Key& key, ConstBytes message) {
  SLUICE_CHECK(has_avx2_gmac());
  return gmac(key, message);
}

}  // namespace sluice::link

#endif
