// The record of what the programs asked for and were given. It knows nothing of the protocol.
#pragma once

#include <map>
#include <vector>

#include "program/plan.h"
#include "program/user_memory.h"

namespace sluice::sim {

// Orders all entries, of all ranks.
using Tick = std::uint64_t;
inline constexpr Tick kNotYet = ~Tick{0};

struct SendEntry {
  Tick started = kNotYet;
  Tick done = kNotYet;
  std::uint64_t serial = 0;  // by which its packet names it, if it is eager
  bool cancel_called = false;
  bool cancelled = false;
};

// A successful matched probe counts as the posting of its receive.
struct ReceiveEntry {
  Pattern pattern;
  std::uint64_t capacity = 0;
  Tick posted = kNotYet;
  Tick cancel_called = kNotYet;
  Tick done = kNotYet;
  bool cancelled = false;
  Envelope envelope;
  ByteString data;
  std::uint32_t id = 0;          // by which its packet named the message, if that was a rendezvous
  bool was_open_to_all = false;  // neither it nor a probe has named the source

  bool has_message() const { return done != kNotYet && !cancelled; }
};

struct ProbeEntry {
  Pattern pattern;
  Tick tick = 0;
  Envelope envelope;
};

// When a rank took the packets of the program's messages, by their source and name. It lacks those
// that came on a connection or over the fabric.
struct Arrivals {
  std::map<std::pair<RankId, std::uint64_t>, Tick> eager, rendezvous;
  std::size_t most_passing = 0;
};

struct Ledger {
  Ledger(const Plan& plan, RankId ranks)
      : sends(plan.messages.size()), receives(ranks), probes(ranks), arrivals(ranks) {}

  Tick tick() { return ++ticks; }

  Tick ticks = 0;
  std::vector<SendEntry> sends;                     // by message
  std::vector<std::vector<ReceiveEntry>> receives;  // by rank, in posting order
  std::vector<std::vector<ProbeEntry>> probes;      // by rank; only those that found something
  std::vector<Arrivals> arrivals;                   // by rank
};

// The first bytes of a message. No two messages are alike.
inline ByteString content_of(MessageId message, std::uint64_t bytes) {
  ByteString content(bytes);
  Random(message).fill(content);
  return content;
}

}  // namespace sluice::sim
