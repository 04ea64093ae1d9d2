// Plays a stranger who has overheard a whole connection, a ping and a pong, and who can call,
// answer dials and echo. No link may come up, no record may come out, no buffer may be spent, and
// only the genuine ping may be answered, once.
#include <fuzzer/FuzzedDataProvider.h>

#include "unit/protocol/agent/link/scripted_peer.h"

namespace sluice::testing {
namespace {

class StrangerScript {
 public:
  explicit StrangerScript(FuzzedDataProvider& input) : input_(input), overheard_(peer_.connect()) {
    const Blob frame = peer_.frame(0, 0, overheard_);
    overheard_.insert(overheard_.end(), frame.begin(), frame.end());
    ping_ = peer_.datagram({.sent = peer_.now});
    pong_ = peer_.datagram({.kind = link::Ping::kPong, .sent = peer_.now + Duration(1)});
    peer_.hang_up(peer_.connection);
    peer_.links.open(0, LinkWatch::kAlways);
    peer_.links.open(2, LinkWatch::kAlways);
  }

  void step() {
    switch (byte() % 11) {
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
      case 8:
        return peer_.links.on_datagram(input_.ConsumeBytes<std::byte>(byte()), peer_.now);
      case 9:
        return play_datagram();
      default:
        peer_.now += std::chrono::milliseconds(50) * byte();
        peer_.links.advance(peer_.now);
        SLUICE_CHECK(peer_.links.deadline() > peer_.now);
    }
  }

  void check() const {
    const LinkCounters counters = peer_.links.counters();
    SLUICE_CHECK(peer_.ups == 1 && counters.reconnects == 0 && peer_.delivered.empty());
    SLUICE_CHECK(counters.buffer_bytes == 0 && peer_.pongs <= (has_played_ping_ ? 1 : 0));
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

  void play_datagram() {
    Blob datagram = std::array{ping_, pong_, peer_.last_datagram}[byte() % 3];
    if (!datagram.empty()) datagram[byte() % datagram.size()] ^= std::byte(byte());
    has_played_ping_ |= datagram == ping_;
    peer_.links.on_datagram(datagram, peer_.now);
  }

  void say(const Blob& bytes) { peer_.links.on_bytes(any_connection(), bytes, peer_.now); }

  FuzzedDataProvider& input_;
  ScriptedPeer peer_;
  Blob overheard_;
  Blob ping_;
  Blob pong_;
  bool has_played_ping_ = false;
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
