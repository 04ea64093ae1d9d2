// The datagram by which a link asks its peer whether it is there, and what has reached it. It does
// not wait behind the link's own data, and a loss does not make the next one wait either.
#pragma once

#include <optional>

#include "protocol/agent/link/framing/frame.h"
#include "protocol/common/job_settings.h"

namespace sluice::link {

// A ping or the pong that answers it; or a wagon of a train or the report on that: see train.h.
struct Ping {
  static constexpr std::array<char, 4> kPing{'s', 'l', 'P', '?'};
  static constexpr std::array<char, 4> kPong{'s', 'l', 'P', '!'};
  static constexpr std::array<char, 4> kWagon{'s', 'l', 'T', '?'};
  static constexpr std::array<char, 4> kRoom{'s', 'l', 'T', '+'};
  static constexpr std::array<char, 4> kNoRoom{'s', 'l', 'T', '-'};

  // Who may have sent a datagram, and to whom.
  struct Ends {
    const JobKey& key;
    std::uint64_t senders_incarnation;
    std::uint64_t receivers_incarnation;
  };

  // Nothing in the result is authentic yet.
  static std::optional<Ping> parse(ConstBytes datagram);
  void sign(const Ends& ends) { tag = tag_for(ends); }
  bool is_signed_by(const Ends& ends) const;
  FrameTag tag_for(const Ends& ends) const;

  std::array<char, 4> kind = kPing;
  NodeId from = 0;
  // On the clock of the machine that pings. A pong repeats it, which shows that the pong is fresh
  // and how long the round trip took.
  Time sent{};
  Receipt receipt{};  // in a pong; a wagon has its Wagon in `frames`
  FrameTag tag{};
};
static_assert(sizeof(Ping) == 40);

}  // namespace sluice::link
