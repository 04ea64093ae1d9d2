// The records that machines exchange over links. docs/protocol.md explains each exchange.
#pragma once

#include <cstring>
#include <type_traits>

#include "base/check.h"
#include "protocol/link/link_set.h"

namespace sluice {

enum class RecordKind : std::uint32_t {
  // Between the two ends of a flow, perhaps through a relay.
  kData,
  kWant,
  kCredit,
  // Between parent and child in the tree.
  kAlert,
  kStop,
  kDrained,
  kResume,
  kResumed,
  kStageReached,
  kStagePassed,
  // On every link.
  kVerdict,
  // From child to parent.
  kPulse,
  // Between neighbours in the grid.
  kSurvey,
  kSurveyAnswer,
  // Between parent and child in the tree, in either direction.
  kTermination,
};

struct RecordHeader {
  RecordKind kind = RecordKind::kData;
  std::uint32_t body_bytes = 0;
  NodeId origin = 0;
  NodeId destination = 0;
};
static_assert(sizeof(RecordHeader) == 16);

// Takes a fixed-size value off the front of the bytes.
template <class Value>
Value take_value(ConstBytes& bytes) {
  static_assert(std::is_trivially_copyable_v<Value>);
  require_of_peer(bytes.size() >= sizeof(Value), "record cut short");
  Value value;
  std::memcpy(&value, bytes.data(), sizeof value);
  bytes = bytes.subspan(sizeof value);
  return value;
}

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
