// A random program for the whole job, as a series of rounds.
//
// Every plan finishes under every matching that MPI allows. The argument is by induction: once all
// ranks are past the rounds before it, every send of a round gets started whatever is received, and
// a rank only ever waits for a receive or a probe that one of those sends must satisfy (inbound.h).
// Nothing separates the rounds, so fast ranks run far ahead and wildcards catch later messages.
#pragma once

#include <optional>
#include <vector>

#include "protocol/rank/base/requests.h"
#include "protocol/rank/collective/tuning.h"
#include "scenario.h"

namespace sluice::sim {

using MessageId = std::uint32_t;  // each sender starts its messages in this order

struct PlannedMessage {
  Envelope envelope;
  RankId destination = 0;
  SendMode mode = SendMode::kNonblocking;
  bool blocks = false;   // its sender does nothing else until it is done
  bool cancels = false;  // its sender tries to take it back
};

struct PlannedCollective {
  enum class Kind : std::uint8_t {
    kBarrier,
    kBroadcast,
    kReduce,
    kAllreduce,
    kScan,
    kGather,
    kAllgather,
    // The input of these has a block for each member.
    kScatter,
    kAlltoall,
    kReduceScatter,
  };

  Kind kind = Kind::kBarrier;
  std::vector<RankId> members;
  ContextId context = 1;  // one for each group
  std::uint64_t data_seed = 0;
  int root = 0;
  std::size_t count = 0;  // of doubles, in a block
  bool blocks = true;     // if not, it runs alongside the rounds that follow
};

// How the ranks go about receiving in one round. The numbers are percentages.
struct Manner {
  enum class Order : std::uint8_t { kAsSent, kReversed, kShuffled };

  Order order = Order::kAsSent;
  int any_source = 0;
  int any_tag = 0;
  int nonblocking = 0;
  int probing = 0;
  int cancelling = 0;
  Duration lateness{};
};

struct Round {
  MessageId first = 0;
  MessageId end = 0;
  Manner manner;
  Duration pace{};              // if not zero, senders compute for up to this long before each send
  bool receives_first = false;  // all are posted before the sends, which may then all block
  bool sends_linger = false;    // nobody waits for them in this round
  // These compute, without calling the library, until the other side has finished.
  bool senders_leave = false;
  bool receivers_leave = false;
  std::optional<PlannedCollective> collective;
};

struct Plan {
  std::vector<PlannedMessage> messages;
  std::vector<Round> rounds;
  collective::Tuning tuning;
  Tag tags = 1;  // messages use the tags below this one
  int scattered_percent = 0;
  int truncated_percent = 0;
  Duration think_time{};
  RankId long_computer = 0;
  std::size_t long_compute_round = 0;
};

Plan choose_plan(const Scenario& scenario, Random& random);

}  // namespace sluice::sim
