#include "protocol/channel/receiving/delivery.h"

#include "base/mark.h"

namespace sluice {

std::uint64_t address_in(ConstBytes payload) {
  std::uint64_t address = 0;
  require_of_peer(payload.size() == sizeof address, "envelope of the wrong size");
  std::memcpy(&address, payload.data(), sizeof address);
  return address;
}

void Delivery::from_packet(ReceiveRequest& receive, const Envelope& envelope, ConstBytes data) {
  receive.buffer.write(0, data.first(std::min<std::uint64_t>(data.size(), receive.buffer.bytes)));
  complete(receive, envelope);
}

void Delivery::from_sender(ReceiveRequest& receive, const Envelope& envelope, std::uint32_t id,
                           std::uint64_t address) {
  receive.matched = envelope;
  receive.id = id;
  receive.pulled_bytes = std::min(envelope.bytes, receive.buffer.bytes);
  if (address != 0 && !receive.buffer.layout &&
      port_.read_memory(envelope.source, address, {receive.buffer.base, receive.pulled_bytes})) {
    SLUICE_MARK("delivery: read from the sender's memory");
    receive.pulled_bytes = 0;  // a pull of nothing releases the sender
  }
  Channel& channel = channels_.get(envelope.source, lane_of(envelope.context));
  channel.in.pulls_due.push_back(receive);
  channels_.note_output(channel);
}

void Delivery::complete(ReceiveRequest& receive, const Envelope& envelope) {
  ++counters_.messages_delivered;
  counters_.bytes_delivered += std::min(envelope.bytes, receive.buffer.bytes);
  receive.matched = envelope;
  mark_done(receive);
}

bool Delivery::send_pulls(Channel& channel) {
  while (ReceiveRequest* receive = channel.in.pulls_due.front()) {
    const bool needs_data = receive->pulled_bytes > 0;
    const PacketHeader header{.kind = PacketKind::kPull,
                              .urgency = needs_data ? Urgency::kUrgent : Urgency::kNormal,
                              .id = receive->id,
                              .amount = receive->pulled_bytes};
    if (!channels_.send(channel, header)) return false;
    channel.in.pulls_due.erase(*receive);
    if (needs_data) {
      channel.in.pulls_running.push_back(*receive);
    } else {
      complete(*receive, receive->matched);
    }
  }
  return true;
}

void Delivery::on_chunk(Channel& channel, const PacketHeader& header, ConstBytes data) {
  ReceiveRequest* receive = channel.in.pulls_running.front();
  require_of_peer(receive && header.id == receive->id && header.amount == receive->arrived_bytes &&
                      data.size() <= receive->pulled_bytes - receive->arrived_bytes,
                  "chunk out of order");
  receive->buffer.write(receive->arrived_bytes, data);
  receive->arrived_bytes += data.size();
  if (receive->arrived_bytes == receive->pulled_bytes) {
    complete(channel.in.pulls_running.pop_front(), receive->matched);
  }
}

}  // namespace sluice
