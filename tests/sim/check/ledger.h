// The record of what the programs asked for and were given. It knows nothing of the protocol.
#pragma once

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

  bool has_message() const { return done != kNotYet && !cancelled; }
};

struct ProbeEntry {
  Pattern pattern;
  Tick tick = 0;
  Envelope envelope;
};

struct Ledger {
  Ledger(const Plan& plan, RankId ranks)
      : sends(plan.messages.size()), receives(ranks), probes(ranks) {}

  Tick tick() { return ++ticks; }

  Tick ticks = 0;
  std::vector<SendEntry> sends;                     // by message
  std::vector<std::vector<ReceiveEntry>> receives;  // by rank, in posting order
  std::vector<std::vector<ProbeEntry>> probes;      // by rank; only those that found something
};

// The first bytes of a message. No two messages are alike.
inline ByteString content_of(MessageId message, std::uint64_t bytes) {
  ByteString content(bytes);
  Random(message).fill(content);
  return content;
}

}  // namespace sluice::sim
