// Plays a stranger who has overheard a whole connection, and who can call, answer dials and echo.
// No link may come up, no record may come out, and no buffer may be spent.
#include <fuzzer/FuzzedDataProvider.h>

#include "unit/protocol/agent/link/scripted_peer.h"

namespace sluice::testing {
namespace {

class StrangerScript {
 public:
  explicit StrangerScript(FuzzedDataProvider& input) : input_(input), overheard_(peer_.connect()) {
    const Blob frame = peer_.frame(0, 0, overheard_);
    overheard_.insert(overheard_.end(), frame.begin(), frame.end());
    peer_.hang_up(peer_.connection);
    peer_.links.open(0, LinkWatch::kAlways);
    peer_.links.open(2, LinkWatch::kAlways);
  }

  void step() {
    switch (byte() % 9) {
      case 0:
        peer_.accept();
        return;
      case 1:
        return say(input_.ConsumeBytes<std::byte>(byte()));
      case 2:
        return say(slice_of(overheard_));
      case 3:
        return say(slice_of(peer_.last_written));
      case 4:
        overheard_[byte()] ^= std::byte(byte());
        return;
      case 5:
        return peer_.hang_up(any_connection());
      case 6:
        if (const ConnectionId id = any_connection(); peer_.dialing.erase(id)) {
          peer_.links.on_connected(id, peer_.now);
        }
        return;
      case 7:
        peer_.write_limit = byte();
        return peer_.links.on_writable(any_connection(), peer_.now);
      default:
        peer_.now += std::chrono::milliseconds(50) * byte();
        peer_.links.advance(peer_.now);
        SLUICE_CHECK(peer_.links.deadline() > peer_.now);
    }
  }

  void check() const {
    const LinkCounters counters = peer_.links.counters();
    SLUICE_CHECK(peer_.ups == 1 && counters.reconnects == 0 && peer_.delivered.empty());
    SLUICE_CHECK(counters.buffer_bytes == 0);
  }

 private:
  std::uint8_t byte() { return input_.ConsumeIntegral<std::uint8_t>(); }

  ConnectionId any_connection() {
    if (peer_.open.empty()) return peer_.accept();
    return *std::next(peer_.open.rbegin(), byte() % peer_.open.size());
  }

  // Messages start and end at multiples of 32 bytes.
  Blob slice_of(const Blob& bytes) {
    const std::size_t start = std::min<std::size_t>(byte() % 8 * 32, bytes.size());
    const std::size_t end = std::min<std::size_t>(start + byte() % 16 * 32, bytes.size());
    return {bytes.begin() + start, bytes.begin() + end};
  }

  void say(const Blob& bytes) { peer_.links.on_bytes(any_connection(), bytes, peer_.now); }

  FuzzedDataProvider& input_;
  ScriptedPeer peer_;
  Blob overheard_;
};

}  // namespace
}  // namespace sluice::testing

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  sluice::testing::StrangerScript script(input);
  for (int steps = 0; steps < 32 && input.remaining_bytes() > 0; ++steps) {
    script.step();
    script.check();
  }
  return 0;
}
