// What MPI matches on.
#pragma once

#include "base/types.h"

namespace sluice {

using Tag = std::int32_t;

// Separates communicators. Odd contexts carry collectives, on a lane of their own, so that they
// never wait behind a program's held messages.
using ContextId = std::uint32_t;

// Stands for the lengths that a collective's sender was called with. It takes no part in matching.
using Stamp = std::uint32_t;
inline constexpr int kStampBits = 24;  // all that a packet's header has left

inline constexpr RankId kAnySource = -2;
inline constexpr Tag kAnyTag = -1;

struct Envelope {
  RankId source = 0;
  ContextId context = 0;
  Tag tag = 0;
  Stamp stamp = 0;
  std::uint64_t bytes = 0;
};

struct Pattern {
  RankId source = kAnySource;
  ContextId context = 0;
  Tag tag = kAnyTag;

  bool admits(ContextId other_context, Tag other_tag) const {
    return context == other_context && (tag == kAnyTag || tag == other_tag);
  }
  bool fits(const Envelope& envelope) const {
    return admits(envelope.context, envelope.tag) &&
           (source == kAnySource || source == envelope.source);
  }
  // Among one sender's messages, does this pattern fit all that the other fits?
  bool covers(const Pattern& other) const { return admits(other.context, other.tag); }
  // Could one message fit both?
  bool overlaps(const Pattern& other) const {
    return (covers(other) || other.covers(*this)) &&
           (source == kAnySource || other.source == kAnySource || source == other.source);
  }

  auto operator<=>(const Pattern&) const = default;
};

}  // namespace sluice
