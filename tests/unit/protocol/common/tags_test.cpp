#include <gtest/gtest.h>

#include <random>
#include <vector>

#include "protocol/agent/link/framing/frame.h"
#include "protocol/common/crypto/frame_mac.h"

namespace sluice::link {
namespace {

void fill(Bytes bytes, std::mt19937& random) {
  for (std::byte& byte : bytes) byte = static_cast<std::byte>(random());
}

// Two machines of a job may not have the same library or processor.
TEST(FrameTags, BothImplementationsOfGmacAgreeAtAnyLengthAndAlignment) {
  prepare_cryptography();
  std::mt19937 random(1);
  std::vector<std::byte> data(kMaxFrameBytes + 64);
  fill(data, random);
  for (std::size_t bytes = 1; bytes <= kMaxFrameBytes; bytes += 1 + bytes / 300) {
    Key key;
    fill(key, random);
    const ConstBytes message = ConstBytes(data).subspan(random() % 64, bytes);
    ASSERT_EQ(gmac(key, message), portable_gmac(key, message)) << bytes;
  }
}

TEST(FrameTags, CoverEveryByteOfShortAndLongFrames) {
  prepare_cryptography();
  std::mt19937 random(2);
  for (const std::size_t bytes : {48, 1000, 2047, 2048, 2064, 5000}) {
    FrameMac sealer(Key{}, 0);
    FrameMac checker(Key{}, 0);
    std::vector<std::byte> frame(bytes);
    fill(frame, random);
    for (std::byte& altered : frame) {
      sealer.seal(frame);
      ASSERT_TRUE(checker.verify(frame));
      sealer.seal(frame);
      altered ^= std::byte{1} << random() % 8;
      ASSERT_FALSE(checker.verify(frame));
    }
  }
}

}  // namespace
}  // namespace sluice::link
