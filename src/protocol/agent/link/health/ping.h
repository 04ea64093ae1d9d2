// The datagram by which a link asks its peer whether it is there, and what has reached it. It does
// not wait behind the link's own data, and a loss does not make the next one wait either.
#pragma once

#include <optional>

#include "protocol/agent/link/framing/frame.h"
#include "protocol/common/job_settings.h"

namespace sluice::link {

// Whom a call asks about, and when the witness last heard that machine: see witnesses.h.
struct Hearsay {
  NodeId suspect = 0;
  std::uint32_t milliseconds_ago = 0;
};

// A ping or the pong that answers it; a wagon of a train or the report on that (train.h); or a call
// to a witness or its testimony.
struct Ping {
  static constexpr std::array<char, 4> kPing{'s', 'l', 'P', '?'};
  static constexpr std::array<char, 4> kPong{'s', 'l', 'P', '!'};
  static constexpr std::array<char, 4> kWagon{'s', 'l', 'T', '?'};
  static constexpr std::array<char, 4> kRoom{'s', 'l', 'T', '+'};
  static constexpr std::array<char, 4> kNoRoom{'s', 'l', 'T', '-'};
  static constexpr std::array<char, 4> kCall{'s', 'l', 'W', '?'};
  static constexpr std::array<char, 4> kTestimony{'s', 'l', 'W', '!'};

  // Who may have sent a datagram, and to whom.
  struct Ends {
    const JobKey& key;
    std::uint64_t senders_incarnation;
    std::uint64_t receivers_incarnation;
  };

  // Nothing in the result is authentic yet. A wagon may have padding, which is ignored.
  static std::optional<Ping> parse(ConstBytes datagram);
  void sign(const Ends& ends) { tag = tag_for(ends); }
  bool is_signed_by(const Ends& ends) const;
  FrameTag tag_for(const Ends& ends) const;

  std::array<char, 4> kind = kPing;
  NodeId from = 0;
  // On the clock of the machine that pings. A pong repeats it, which shows that the pong is fresh
  // and how long the round trip took.
  Time sent{};
  // In a pong. A wagon has its Wagon in `frames`, and a call or a testimony has its Hearsay here.
  Receipt receipt{};
  FrameTag tag{};
};
static_assert(sizeof(Ping) == 40);

}  // namespace sluice::link
