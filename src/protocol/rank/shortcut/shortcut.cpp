#include "protocol/rank/shortcut/shortcut.h"

#include "base/mark.h"
#include "base/wrapping.h"
#include "protocol/common/encoding.h"

namespace sluice {
namespace {

constexpr std::size_t kOverheadBytes = kEmptyDatagramBytes + sizeof(PacketHeader);
constexpr Duration kFirstAskingInterval = std::chrono::milliseconds(1);

// The kernel charges a socket for its own bookkeeping too.
std::size_t window_share(std::size_t payload_bytes) { return payload_bytes + kKiB; }

// A rank that is computing does not read its socket, so what must wake it goes through the agents.
// The envelope of a collective need not: a rank reads its socket while it has one running.
bool suits_a_datagram(const PacketHeader& header) {
  const bool is_message = header.kind == PacketKind::kMessage && !header.has(kGranted);
  if (is_message && is_collective_envelope(header)) return true;
  return header.urgency != Urgency::kUrgent && (is_message || header.kind == PacketKind::kAck);
}

}  // namespace

Bytes Shortcut::Copy::packet() {
  return Bytes(datagram).subspan(sizeof(DatagramHeader), datagram.size() - kEmptyDatagramBytes);
}

Shortcut::Shortcut(const ShortcutConfig& config, RankId peer, ShortcutWire& wire,
                   ShortcutCounters& counters)
    : limits_(config.limits),
      self_(config.self),
      peer_(peer),
      wire_(wire),
      counters_(counters),
      sealer_(config.key, self_, peer),
      verifier_(config.key, peer, self_),
      next_number_(limits_.counter_origin),
      carried_(limits_.counter_origin),
      longest_payload_(limits_.longest_payload),
      arrivals_(limits_.counter_origin) {}

bool Shortcut::is_open() const {
  // A quiet packet wakes nobody, so a datagram that had to wait for one could wait for long.
  return can_send_datagrams() && heard_by_peer_ >= must_be_heard_ && !is_falling_back_ &&
         used_at_ >= suspended_until_ && !carried_a_quiet_packet_;
}

bool Shortcut::has_room_for(std::size_t payload_bytes) const {
  return payload_bytes <= longest_payload_ && copies_.size() < kMostUnacknowledged &&
         window_used_ + window_share(payload_bytes) <= peer_address_->window_bytes;
}

std::optional<Bytes> Shortcut::reserve(std::size_t payload_bytes, Time now) {
  used_at_ = now;
  if (would_take(payload_bytes)) {
    reserved_ = {.datagram = std::vector<std::byte>(kOverheadBytes + payload_bytes)};
    return reserved_->packet().subspan(sizeof(PacketHeader));
  }
  return fall_back() ? wire_.reserve_in_outbox(payload_bytes) : std::nullopt;
}

void Shortcut::commit(const PacketHeader& header) {
  if (!reserved_) {
    carry(header);
    ++next_number_;
    return own_address_ ? keep_in_touch() : send_setup();
  }
  const std::uint32_t phase = wire_.recovery_phase();
  if (copies_.empty()) phase_of_copies_ = phase;
  Copy& copy = copies_.emplace_back(*std::exchange(reserved_, std::nullopt));
  copy.number = next_number_++;
  copy.made_at = used_at_;
  std::memcpy(copy.packet().data(), &header, sizeof header);
  window_used_ += window_share(copy.datagram.size() - kOverheadBytes);
  if (suits_a_datagram(header) && phase == phase_of_copies_ &&
      transmit(copy.datagram, copy.number, true)) {
    copy.serial = serial_;
    ++counters_.packets;
  } else {
    fall_back();
    keep_in_touch();
  }
}

bool Shortcut::transmit(Bytes datagram, std::uint64_t number, bool wants_answer) {
  const DatagramHeader header{.serial = serial_ + 1,
                              .source = self_,
                              .recovery_phase = wire_.recovery_phase(),
                              .number = number,
                              .carried = carried_,
                              .accepted = arrivals_.accepted(),
                              .heard = heard_,
                              .missed = missed_,
                              .wants_answer = wants_answer};
  if (header.recovery_phase % 2 == 1) {
    SLUICE_MARK("shortcut: unused during a stop");
    return false;
  }
  ++serial_;
  std::memcpy(datagram.data(), &header, sizeof header);
  sealer_.seal(datagram);
  const ShortcutWire::Sent sent = wire_.send_datagram(peer_, peer_address_->port, datagram);
  if (sent == ShortcutWire::Sent::kYes) {
    owes_answer_ = false;
    unanswered_bytes_ = 0;
    return true;
  }
  if (sent == ShortcutWire::Sent::kTooLong && datagram.size() > kOverheadBytes) {
    SLUICE_MARK("shortcut: too long for the path");
    longest_payload_ = datagram.size() - kOverheadBytes - 1;
    ++missed_by_peer_;  // it will see a gap in the serials, which is no loss
  } else {
    suspended_until_ = used_at_ + limits_.suspension;
  }
  return false;
}

bool Shortcut::fall_back() {
  for (; !copies_.empty(); drop_oldest_copy()) {
    Copy& copy = copies_.front();
    ConstBytes payload = copy.packet();
    auto header = take_value<PacketHeader>(payload);
    const std::optional<Bytes> room = wire_.reserve_in_outbox(payload.size());
    if (!room) {
      SLUICE_MARK("shortcut: repeats waited for the outbox");
      is_falling_back_ = true;
      return false;
    }
    std::ranges::copy(payload, room->begin());
    header.repeat = kRepeatBit | copy.number % kRepeatBit;
    carry(header);
    if (copy.serial == 0) continue;
    ++counters_.repeats;
    must_be_heard_ = copy.serial;
    asked_at_ = copy.made_at;
    asking_interval_ = kFirstAskingInterval;
    // Such copies wait long for their acknowledgement, so each fall-back sends much in vain.
    if (is_one_way_) suspended_until_ = used_at_ + limits_.suspension;
  }
  return true;
}

void Shortcut::carry(const PacketHeader& header) {
  wire_.commit_to_outbox(header);
  ++carried_;
  carried_a_quiet_packet_ = header.urgency == Urgency::kQuiet;
}

void Shortcut::drop_oldest_copy() {
  window_used_ -= window_share(copies_.front().datagram.size() - kOverheadBytes);
  copies_.pop_front();
  if (copies_.empty()) is_falling_back_ = false;
}

void Shortcut::send_setup() {
  const std::optional<DatagramAddress> address =
      is_active_ ? wire_.datagram_address() : std::nullopt;
  if (!address || !wire_.reserve_in_outbox(0)) return;
  wire_.commit_to_outbox({.kind = PacketKind::kShortcutSetup,
                          .source = self_,
                          .destination = peer_,
                          .id = address->port,
                          .amount = address->window_bytes});
  own_address_ = address;
  next_number_ = carried_ = limits_.counter_origin;
}

// When a packet has gone through the agents, an empty datagram may go beside it.
void Shortcut::keep_in_touch() {
  if (!can_send_datagrams()) return;
  const bool asks = heard_by_peer_ < must_be_heard_ && used_at_ >= suspended_until_ &&
                    used_at_ - asked_at_ >= asking_interval_;
  if (!asks && !owes_answer_) return;
  if (asks) {
    asked_at_ = used_at_;
    asking_interval_ = std::min(2 * asking_interval_ + kFirstAskingInterval, limits_.suspension);
  }
  std::array<std::byte, kEmptyDatagramBytes> datagram;
  transmit(datagram, 0, asks);
  owes_answer_ = false;
}

void Shortcut::on_setup(const PacketHeader& header) {
  require_of_peer(!peer_address_, "second setup of a shortcut");
  peer_address_ = {static_cast<std::uint16_t>(header.id), header.amount};
}

void Shortcut::on_carried(const PacketHeader& header, ConstBytes payload, PacketSink sink) {
  peer_address_ ? arrivals_.on_carried(header, payload, sink) : sink(header, payload);
}

void Shortcut::on_datagram(ConstBytes datagram, PacketSink sink) {
  ConstBytes packet = datagram.first(datagram.size() - link::kTagBytes);
  const auto header = take_value<DatagramHeader>(packet);
  if (!own_address_ || header.serial <= heard_ || !verifier_.verify(datagram)) {
    SLUICE_MARK("shortcut: a stale or forged datagram was dropped");
    return;
  }
  // The drain does not cover datagrams. Instead a stop voids all that were sent before it.
  if (precedes(header.recovery_phase, wire_.recovery_phase())) {
    SLUICE_MARK("shortcut: a stop voided a datagram");
    return;
  }
  missed_ += static_cast<std::uint32_t>(header.serial - heard_ - 1);
  heard_ = header.serial;
  owes_answer_ |= header.wants_answer != 0;
  on_news(header);
  if (!packet.empty()) {
    require_of_peer(peer_address_.has_value(), "packet on a shortcut that is not open");
    arrivals_.on_datagram(header, packet, own_address_->window_bytes, sink);
  }
  if (owes_answer_ && can_send_datagrams()) answer_if_due(packet.size());
}

// Acknowledgements usually ride on a packet in the other direction. A datagram of their own costs a
// busy receiver as much as a message does, so it waits until the sender has used half of its window
// or of its copies, or a quarter of its timeout. An empty datagram asks whether this rank is
// listening, and is answered at once.
void Shortcut::answer_if_due(std::size_t packet_bytes) {
  const std::size_t window = own_address_->window_bytes;
  used_at_ = wire_.now();
  if (unanswered_bytes_ == 0) unanswered_since_ = used_at_;
  unanswered_bytes_ += std::max(window_share(packet_bytes), window / kMostUnacknowledged);
  if (packet_bytes > 0 && unanswered_bytes_ < window / 2 &&
      used_at_ - unanswered_since_ < limits_.repeat_after / 4) {
    return;
  }
  SLUICE_MARK("shortcut: an acknowledgement travelled alone");
  std::array<std::byte, kEmptyDatagramBytes> datagram;
  transmit(datagram, 0, false);
}

void Shortcut::on_news(const DatagramHeader& header) {
  require_of_peer(header.heard <= serial_ && header.accepted <= next_number_,
                  "acknowledgement of a datagram that was never sent");
  heard_by_peer_ = header.heard;
  while (!copies_.empty() && copies_.front().number < header.accepted) {
    drop_oldest_copy();
  }
  if (!precedes(missed_by_peer_, header.missed)) return;
  SLUICE_MARK("shortcut: suspended after a loss");
  missed_by_peer_ = header.missed;
  suspended_until_ = wire_.now() + limits_.suspension;
  fall_back();
}

void Shortcut::advance(Time now) {
  if (copies_.empty()) return;
  if (is_falling_back_ || now >= deadline() || wire_.recovery_phase() != phase_of_copies_) {
    fall_back();
  }
}

Time Shortcut::deadline() const {
  if (copies_.empty() || is_falling_back_) return kNever;
  return copies_.front().made_at + limits_.repeat_after;
}

}  // namespace sluice
