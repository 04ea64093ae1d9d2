// A record is the unit that agents send each other over a link: a header, a fixed body, and perhaps
// a tail. A rank's packet travels inside a record of kind kData. The other kinds are the agents'
// own, and protocol/README.md says what each is for.
#pragma once

#include <cstring>
#include <type_traits>
#include <vector>

#include "base/check.h"
#include "protocol/agent/link/link_set.h"
#include "protocol/common/encoding.h"

namespace sluice {

enum class RecordKind : std::uint32_t {
  // Between the two ends of a flow, perhaps through a relay.
  kData,
  kLaneEnd,
  kCreditRequest,
  kCredit,
  // A recovery: down and up both trees, and back along every link that has carried data.
  kStop,
  kDrainReport,
  kResume,
  kDrainAck,
  // Between parent and child in the first tree.
  kTimingRequest,
  kTimingReply,
  kStageReached,
  kStagePassed,
  // On every link.
  kJobFailure,
  // From child to parent.
  kStatusDigest,
  // Between neighbours in the grid.
  kStatusRequest,
  kStatusReply,
  // Between parent and child in the tree, in either direction.
  kTermination,
  kOutage,
  // From child to parent, after the last stage. Only its acknowledgement matters.
  kGoodbye,
  // Between machine 0 and every other, during a slow start; and to a relay. Likewise.
  kCheckIn,
  // From parent to child, just before the first stage is passed.
  kMachineList,
  // From child to parent in the first tree, during a recovery.
  kTally,
  // Between neighbours in the grid, for a link whose own path is dead.
  kDetour,
  // Back along a link that has carried data, in a frame that leaves anyway.
  kEarlyDrainAck,
};

struct RecordHeader {
  RecordKind kind = RecordKind::kData;
  std::uint32_t body_bytes = 0;
  NodeId origin = 0;
  NodeId destination = 0;
};
static_assert(sizeof(RecordHeader) == 16);

// The part of a record whose length varies.
using RecordBytes = std::vector<std::byte>;

template <class Value>
void put_value(RecordBytes& out, const Value& value) {
  static_assert(std::has_unique_object_representations_v<Value>, "padding would leak memory");
  const ConstBytes bytes = std::as_bytes(std::span(&value, 1));
  out.insert(out.end(), bytes.begin(), bytes.end());
}

// A list is its length and then its values.
template <class Value>
void put_list(RecordBytes& out, const std::vector<Value>& values) {
  put_value(out, static_cast<std::uint32_t>(values.size()));
  for (const Value& value : values) put_value(out, value);
}

template <class Value>
std::vector<Value> take_list(ConstBytes& bytes) {
  std::vector<Value> values;
  for (auto left = take_value<std::uint32_t>(bytes); left > 0; --left) {
    values.push_back(take_value<Value>(bytes));
  }
  return values;
}

// Copies records into a link's outgoing buffer. They are written at the links' next advance(), and
// the link must have been opened, by either end.
class RecordWriter {
 public:
  RecordWriter(LinkSet& links, NodeId self) : links_(links), self_(self) {}

  // A record's body is a fixed part and a tail.
  template <class Body>
  void send_via(NodeId hop, NodeId destination, RecordKind kind, const Body& body,
                ConstBytes tail = {}) {
    static_assert(std::has_unique_object_representations_v<Body>, "padding would leak memory");
    const RecordHeader header{kind, static_cast<std::uint32_t>(sizeof body + tail.size()), self_,
                              destination};
    std::byte* out = links_.append(hop, sizeof header + header.body_bytes).data();
    std::memcpy(out, &header, sizeof header);
    std::memcpy(out + sizeof header, &body, sizeof body);
    if (!tail.empty()) std::memcpy(out + sizeof header + sizeof body, tail.data(), tail.size());
  }

  template <class Body>
  void send(NodeId neighbour, RecordKind kind, const Body& body, ConstBytes tail = {}) {
    send_via(neighbour, neighbour, kind, body, tail);
  }

 private:
  LinkSet& links_;
  NodeId self_;
};

}  // namespace sluice
