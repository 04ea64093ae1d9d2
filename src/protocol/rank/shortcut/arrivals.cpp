#include "protocol/rank/shortcut/arrivals.h"

#include "base/mark.h"
#include "protocol/common/encoding.h"

namespace sluice {

void Arrivals::on_carried(PacketHeader header, ConstBytes payload, PacketSink sink) {
  const std::uint8_t repeat = std::exchange(header.repeat, 0);
  const std::uint64_t lead = repeat == 0 ? 0 : (accepted_ - repeat) % kRepeatBit;
  require_of_peer(lead <= kMostUnacknowledged, "repeat of a packet that is not due");
  ++carried_;
  if (lead == 0) {
    if (repeat != 0) SLUICE_MARK("shortcut: a repeat took a datagram's place");
    ++accepted_;
    sink(header, payload);
  } else {
    SLUICE_MARK("shortcut: a needless repeat was dropped");
  }
  settle_early(sink);
}

void Arrivals::on_datagram(const DatagramHeader& header, ConstBytes packet,
                           std::size_t window_bytes, PacketSink sink) {
  if (early_.empty() && settle(header, packet, sink)) return;
  if (early_bytes_ + packet.size() > window_bytes) return;
  SLUICE_MARK("shortcut: a datagram had to wait");
  early_.push_back({header, {packet.begin(), packet.end()}});
  early_bytes_ += packet.size();
}

bool Arrivals::settle(const DatagramHeader& header, ConstBytes packet, PacketSink sink) {
  if (header.number < accepted_) {
    SLUICE_MARK("shortcut: a datagram came after its repeat");
    return true;
  }
  if (header.number != accepted_ || carried_ < header.carried) return false;
  ++accepted_;
  const auto packet_header = take_value<PacketHeader>(packet);
  require_of_peer(packet_header.source == header.source, "packet in another rank's name");
  sink(packet_header, packet);
  return true;
}

void Arrivals::settle_early(PacketSink sink) {
  while (!early_.empty() && settle(early_.front().header, early_.front().packet, sink)) {
    early_bytes_ -= early_.front().packet.size();
    early_.pop_front();
  }
}

}  // namespace sluice
