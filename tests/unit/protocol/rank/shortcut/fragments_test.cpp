// Cutting a long datagram into fragments, and joining those that arrive.
#include "protocol/rank/shortcut/fragments.h"

#include <gtest/gtest.h>

#include <cstring>

namespace sluice {
namespace {

using Blob = std::vector<std::byte>;

Blob datagram_of(std::size_t bytes, std::size_t salt = 0) {
  Blob datagram(bytes);
  for (std::size_t i = 0; i < bytes; ++i) datagram[i] = std::byte((i + salt) % 251 + 1);
  return datagram;
}

// As the kernel would split the train.
std::vector<Blob> fragments_of(RankId source, const Blob& datagram) {
  Blob train;
  cut_into_fragments(source, datagram, train);
  std::vector<Blob> fragments;
  for (std::size_t at = 0; at < train.size(); at += kFragmentBytes) {
    const ConstBytes rest = ConstBytes(train).subspan(at);
    const ConstBytes fragment = rest.first(std::min(kFragmentBytes, rest.size()));
    fragments.emplace_back(fragment.begin(), fragment.end());
  }
  return fragments;
}

struct Fragments : testing::Test {
  void take(const Blob& received) {
    if (const auto whole = joiner.take(received)) joined.emplace_back(whole->begin(), whole->end());
  }
  void take_all(const std::vector<Blob>& fragments) {
    for (const Blob& fragment : fragments) take(fragment);
  }

  FragmentJoiner joiner;
  std::vector<Blob> joined;
};

TEST_F(Fragments, JoinAtEveryLengthAroundTheirBoundaries) {
  constexpr std::size_t kStride = kFragmentBytes - sizeof(FragmentHeader);
  std::vector<Blob> sent{datagram_of(kLongestDatagram)};
  for (std::size_t bytes = kStride; bytes < kLongestDatagram; bytes += kStride) {
    for (const std::size_t near : {bytes - 1, bytes, bytes + 1}) sent.push_back(datagram_of(near));
  }
  for (const Blob& datagram : sent) take_all(fragments_of(3, datagram));
  EXPECT_EQ(joined, sent);
}

TEST_F(Fragments, OfSeveralSourcesMayBeInterleavedWithWholeDatagrams) {
  const Blob first = datagram_of(3000, 1), second = datagram_of(3000, 2), whole = datagram_of(100);
  for (std::size_t i = 0; i < 3; ++i) {
    take(fragments_of(1, first)[i]);
    take(whole);
    take(fragments_of(2, second)[i]);
  }
  EXPECT_EQ(joined, (std::vector{whole, whole, first, whole, second}));
}

TEST_F(Fragments, ALostOneCostsOnlyItsOwnDatagram) {
  const Blob next = datagram_of(4000, 1);
  for (std::ptrdiff_t lost = 0; lost < 4; ++lost) {
    std::vector<Blob> fragments = fragments_of(1, datagram_of(4000));
    fragments.erase(fragments.begin() + lost);
    take_all(fragments);
    take_all(fragments_of(1, next));
  }
  EXPECT_EQ(joined, std::vector(4, next));
}

TEST_F(Fragments, DoubledOnesAreIgnored) {
  const Blob datagram = datagram_of(4000);
  for (const Blob& fragment : fragments_of(1, datagram)) take_all({fragment, fragment});
  EXPECT_EQ(joined, std::vector(1, datagram));
}

TEST_F(Fragments, ThatClaimImpossibleLengthsAreDropped) {
  const auto forged = [](FragmentHeader header, std::size_t bytes) {
    Blob fragment(sizeof header + bytes);
    std::memcpy(fragment.data(), &header, sizeof header);
    return fragment;
  };
  take(Blob(sizeof(FragmentHeader) - 1));
  take(forged({.datagram_bytes = 100}, 101));
  take(forged({.datagram_bytes = kLongestDatagram + 1}, kLongestDatagram + 1));
  take(forged({.datagram_bytes = 100}, 50));
  take(forged({.offset = 50, .datagram_bytes = 100}, 51));
  take(forged({.offset = 50, .datagram_bytes = 200}, 150));
  EXPECT_TRUE(joined.empty());
}

TEST_F(Fragments, OnlySoManyDatagramsAreKeptUnfinished) {
  constexpr auto kSources = static_cast<RankId>(FragmentJoiner::kMostUnfinished + 1);
  const Blob datagram = datagram_of(2000);
  for (RankId source = 0; source < kSources; ++source) take(fragments_of(source, datagram)[0]);
  take(fragments_of(0, datagram)[1]);
  EXPECT_TRUE(joined.empty());
  for (RankId source = 1; source < kSources; ++source) take(fragments_of(source, datagram)[1]);
  EXPECT_EQ(joined, std::vector(kSources - 1, datagram));
}

}  // namespace
}  // namespace sluice
