// Feeds an established link with authentic frames of any content, damaged frames and raw bytes,
// between resets, short writes and timers. Only whole, authentic frames may come out, in order.
#include <fuzzer/FuzzedDataProvider.h>

#include "unit/protocol/agent/link/scripted_peer.h"

namespace sluice::testing {
namespace {

// Loops over bytes are very slow under the fuzzer's instrumentation; the C library's are not.
void fill(Bytes bytes, int value) {
  if (!bytes.empty()) std::memset(bytes.data(), value, bytes.size());
}
bool same(ConstBytes a, ConstBytes b) {
  return a.size() == b.size() && std::memcmp(a.data(), b.data(), a.size()) == 0;
}

class FrameScript {
 public:
  explicit FrameScript(FuzzedDataProvider& input) : input_(input), peer_(~0ull - byte() % 8) {
    peer_.connect();
  }

  void step() {
    switch (byte() % 8) {
      case 0:
        return say_in_two_parts(authentic_frame());
      case 1:
        return say_damaged_frame();
      case 2:
        return say_in_two_parts(input_.ConsumeBytes<std::byte>(byte()));
      case 3:
        return say_two_frames_at_once();
      case 4:
        return fill(peer_.links.append(0, 1 + size()), 0);
      case 5:
        peer_.write_limit = size();
        return peer_.links.on_writable(peer_.connection, peer_.now);
      case 6:
        peer_.connect();
        return;
      default:
        peer_.now += std::chrono::milliseconds(size());
        peer_.links.advance(peer_.now);
        SLUICE_CHECK(peer_.links.deadline() > peer_.now);
    }
  }

  void check() const {
    SLUICE_CHECK(peer_.ups == 1 && peer_.losses <= 1);
    for (std::size_t number = 0; number < peer_.delivered.size(); ++number) {
      SLUICE_CHECK(std::ranges::any_of(authentic_, [&](const auto& frame) {
        return frame.first == number && same(frame.second, peer_.delivered[number]);
      }));
    }
  }

 private:
  std::uint8_t byte() { return input_.ConsumeIntegral<std::uint8_t>(); }
  std::size_t size() {
    const std::size_t value = byte();
    return value < 252 ? value * 2 : (value - 251) * (value - 251) * 4000;
  }
  std::uint64_t near(std::uint64_t expected) {
    const std::uint8_t choice = byte();
    if (choice == 255) return input_.ConsumeIntegral<std::uint64_t>();
    return choice < 128 ? expected : expected + choice % 8 - 4;
  }

  Blob authentic_frame() {
    const std::uint64_t number = near(peer_.delivered.size());
    Blob records(size());
    fill(records, static_cast<int>(authentic_.size()));
    authentic_.emplace_back(number, records);
    acknowledged_ = near(acknowledged_);
    return peer_.frame(number, acknowledged_, records, byte());
  }

  void say_damaged_frame() {
    Blob frame = authentic_frame();
    authentic_.pop_back();
    frame[size() % frame.size()] ^= std::byte(1 << byte() % 8);
    say_in_two_parts(frame);
  }

  void say_two_frames_at_once() {
    Blob both = authentic_frame();
    const Blob second = authentic_frame();
    both.insert(both.end(), second.begin(), second.end());
    say_in_two_parts(both);
  }

  void say_in_two_parts(ConstBytes bytes) {
    const std::size_t split = std::min(size(), bytes.size());
    peer_.say(bytes.first(split));
    bytes = bytes.subspan(split);
    // As the real wire does, read the rest of a frame straight into its place.
    Bytes place = peer_.links.place_for_next_bytes(peer_.connection);
    place = place.first(std::min(place.size(), bytes.size()));
    std::copy_n(bytes.begin(), place.size(), place.begin());
    peer_.say(place);
    peer_.say(bytes.subspan(place.size()));
  }

  FuzzedDataProvider& input_;
  ScriptedPeer peer_;
  std::uint64_t acknowledged_ = 0;
  std::vector<std::pair<std::uint64_t, Blob>> authentic_;
};

}  // namespace
}  // namespace sluice::testing

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  sluice::testing::FrameScript script(input);
  for (int steps = 0; steps < 24 && input.remaining_bytes() > 0; ++steps) script.step();
  script.check();
  return 0;
}
