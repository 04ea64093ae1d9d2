// The three messages by which the two ends of a connection prove that they hold the job's key:
// the dialer's hello, the acceptor's welcome, and the dialer's proof. See docs/links.md.
#pragma once

#include <array>

#include "protocol/agent/link/framing/frame.h"
#include "protocol/common/crypto/frame_mac.h"
#include "protocol/common/job_settings.h"

namespace sluice::link {

// A hello or a welcome.
struct Greeting {
  std::array<char, 8> magic{'s', 'l', 'u', 'i', 'c', 'e', 'L', '1'};
  NodeId from = 0;
  NodeId to = 0;
  // Above that of every connection of this link that the dialer knows.
  std::uint64_t generation = 0;
  std::uint64_t incarnation = 0;  // drawn once by each agent
  std::uint64_t counter_origin = 0;
  Receipt receipt{};  // so a handshake also does the work of a ping and its pong
  std::array<std::byte, 16> nonce{};
  Key tag{};
};
static_assert(sizeof(Greeting) == 96);

// A probe's hello comes behind up to a jumbo frame of these, with which no hello begins.
inline constexpr std::byte kPadding{0x9d};
inline constexpr std::size_t kMostPaddingBytes = 9000;

// Orders all connections of a link, in the same way at both ends. The highest one is used.
inline std::uint64_t precedence_of(const Greeting& hello) {
  return hello.generation * 2 + (hello.from < hello.to ? 1 : 0);
}
inline std::uint64_t generation_of(std::uint64_t precedence) { return precedence / 2; }

// What a message or key is for. Nothing made for one purpose passes for another.
enum class Purpose : std::uint8_t { kHello, kWelcome, kProof, kDialerFrames, kAcceptorFrames };

struct Transcript {
  Greeting hello;
  Greeting welcome;

  // Keyed BLAKE2b over the purpose and both greetings without their tags; for kHello, over the
  // hello alone.
  Key derive(const JobKey& key, Purpose purpose) const;
  // In constant time.
  bool confirms(const JobKey& key, Purpose purpose, const Key& claimed) const;
};

}  // namespace sluice::link
