#include "check/path_check.h"

#include "base/mark.h"
#include "engine/violation.h"
#include "protocol/agent/flow/flow.h"
#include "world/world.h"

namespace sluice::sim {
namespace {

// A payload that may be trimmed at any time cannot be counted on.
std::uint64_t least_bytes(const Packet& packet) {
  const std::size_t payload = packet.payload.size();
  return sizeof(PacketHeader) + (is_worth_trimming(packet.header, payload) ? 0 : payload);
}

// Each limit may be passed by one request, or else a limit below a packet's size would stop all.
std::uint64_t fabric_limit(const Scenario& scenario) {
  const CreditLimits& credit = scenario.credit;
  const JobShape& shape = scenario.job.shape;
  const std::uint64_t packet = credit_for(scenario.max_payload);
  const std::uint64_t lent = std::max({credit.lent_total, credit.lent_per_link, packet});
  // A machine that gives ample credit lends only half as much.
  const std::uint64_t given = std::max(credit.standing_total + lent, credit.ample_total + lent / 2);
  const std::uint64_t one_machine = 2 * credit.queued_total + given + credit.overdue_total +
                                    credit.set_aside_total +
                                    credit.heavy_pairs * credit.standing_heavy;
  const std::uint64_t in_lanes = scenario.lanes.limits.slots * scenario.lanes.limits.ring_bytes;
  return shape.nodes * (one_machine + 2 * in_lanes) + shape.ranks * packet;
}

}  // namespace

std::string describe_packet(const Packet& packet) {
  constexpr std::array kKinds = {
      "message",        "grant-end",     "backlog-size", "offer",     "no-match",
      "new-send",       "chunk",         "ack-request",  "cancel",    "ack",
      "reject",         "grant",         "query",        "take",      "clear-to-send",
      "recall",         "cancel-ack",    "fetch",        "fetched",   "lead",
      "expose",         "exposed",       "conceal",      "postcard",  "postcard-request",
      "fabric-ask",     "fabric-answer", "flush",        "flush-ack", "last-flush",
      "last-flush-ack", "listing",       "preview"};
  const PacketHeader& header = packet.header;
  const auto kind = static_cast<std::size_t>(header.kind);
  return fmt::format(
      "{} {}>{} flags {:02x} urgency {} context {} tag {} sequence {} ack {} id {} amount {} +{}",
      kind < kKinds.size() ? kKinds[kind] : "?", header.source, header.destination, header.flags,
      static_cast<int>(header.urgency), header.context, header.tag,
      static_cast<std::int32_t>(header.sequence), static_cast<std::int32_t>(header.ack),
      static_cast<std::int32_t>(header.id), header.amount, packet.payload.size());
}

std::deque<Packet>& PathCheck::path_of(const PacketHeader& header) {
  return paths_[static_cast<std::uint64_t>(header.source) << 32 | header.destination];
}

void PathCheck::on_sent(const Packet& packet) {
  world_.timeline.note(packet.header.sequence + packet.header.amount);
  path_of(packet.header).push_back(packet);
}

void PathCheck::on_submitted(const Packet& packet) {
  bytes_in_fabric_ += least_bytes(packet);
  SIM_EXPECT(bytes_in_fabric_ <= fabric_limit(world_.scenario),
             "P5: the machines hold {} bytes, which is more than their credit", bytes_in_fabric_);
}

void PathCheck::on_delivered(const Packet& packet) {
  world_.outcome.on_activity();
  std::deque<Packet>& path = path_of(packet.header);
  SIM_EXPECT(!path.empty(), "P1: nobody sent {}", describe_packet(packet));
  Packet& sent = path.front();
  const JobShape& shape = world_.scenario.job.shape;
  if (shape.node_of(sent.header.source) != shape.node_of(sent.header.destination)) {
    bytes_in_fabric_ -= least_bytes(sent);
  }
  if (packet.header.has(kTrimmed) && is_worth_trimming(sent.header, sent.payload.size())) {
    SLUICE_MARK("sim: a packet was trimmed on its way");
    sent.header.flags |= kTrimmed;
    sent.payload.clear();
  }
  if (packet.header.has(kLate)) {
    // Rejecting such a packet starts no recovery, so the mark must not be given lightly.
    SIM_EXPECT(world_.recoveries.has_fenced_flow(shape.node_of(sent.header.source),
                                                 shape.node_of(sent.header.destination)),
               "P3: {} was marked as late, but its flow was never fenced", describe_packet(packet));
    sent.header.flags |= kLate;
  }
  SIM_EXPECT(std::memcmp(&sent.header, &packet.header, sizeof(PacketHeader)) == 0 &&
                 sent.payload == packet.payload,
             "P1: {} arrived in place of {}", describe_packet(packet), describe_packet(sent));
  path.pop_front();
}

}  // namespace sluice::sim
