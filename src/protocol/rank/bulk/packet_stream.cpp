#include "protocol/rank/bulk/packet_stream.h"

#include "base/mark.h"

namespace sluice::bulk {
namespace {

using Kind = FrameHeader::Kind;

constexpr Duration kShortestWaitForTurn = std::chrono::microseconds(200);
constexpr Duration kLongestWaitForTurn = std::chrono::milliseconds(50);

// The sender of a large message says by other means whether it waits.
bool has_urgent_packet(ConstBytes row) {
  while (!row.empty()) {
    NumberedPacket packet;
    packet.take_from(row);
    if (packet.header.urgency == Urgency::kUrgent && !packet.header.has(kRendezvous)) return true;
  }
  return false;
}

}  // namespace

// A peer that computes reads late, and then delays its answer.
PacketStream::PacketStream(Shared& shared, RankId peer, Duration round_trip)
    : shared_(shared),
      peer_(peer),
      longest_wait_(3 * shared.limits.answer_delay + 2 * round_trip),
      log_(shared.longest_row_of_packets(), shared.limits.packet_blocks) {}

PacketPath::Room PacketStream::reserve(std::size_t payload_bytes) {
  if (is_given_back_) [[unlikely]] {
    if (log_.has_unread() || shared_.port.now() < makes_way_until_) return {.is_declined = true};
    is_given_back_ = false;
  }
  if (!log_.is_full()) return {.payload = log_.reserve(payload_bytes)};
  SLUICE_MARK("stream: the log was full");
  has_due_packets_ = log_.has_unsent();
  return {};
}

void PacketStream::commit(std::uint32_t number, const PacketHeader& header) {
  log_.commit(number, header);
  has_due_packets_ |= header.urgency != Urgency::kQuiet;
}

void PacketStream::make_way(Time now) {
  makes_way_until_ = now + shared_.limits.answer_delay;
  give_back();
}

void PacketStream::set_invited(bool is_invited) {
  if (std::exchange(is_invited_, is_invited) == is_invited) return;
  if (!is_invited) give_back();
  shared_.routes.set_offered(peer_, is_invited);
}

void PacketStream::give_back() {
  if (std::exchange(is_given_back_, true)) return;
  has_due_packets_ = false;
  give_back_at_ = kNever;
  shared_.routes.take_back(peer_, log_.give_back());
}

void PacketStream::stamp(FrameHeader& header) {
  header.packet_bytes_read = bytes_answered_ = bytes_read_;
  owes_answer_ = false;
}

ConstBytes PacketStream::take_unsent(FrameHeader& header) {
  const ConstBytes row = log_.take_unsent();
  header = {.kind = Kind::kPackets, .bytes = row.size()};
  has_due_packets_ = log_.has_unsent();
  if (log_.is_filling() && answer_wanted_for_ <= log_.read_position()) {
    header.wants_answer = 1;
    answer_wanted_for_ = log_.sent_position();
  }
  return row;
}

void PacketStream::on_header(const FrameHeader& header, Time now) {
  const std::uint64_t before = log_.read_position();
  log_.on_read(header.packet_bytes_read);
  if (log_.read_position() != before) give_back_at_ = kNever;
  if (!log_.has_unread()) is_silent_ = false;
  if (header.wants_answer == 0) return;
  (header.kind == Kind::kPackets ? answer_is_wanted_ : owes_answer_) = true;
  peer_may_wait_until_ = now + shared_.limits.timeout;
}

void PacketStream::on_packets(ConstBytes row, Time now) {
  undelivered_ = row;
  undelivered_since_ = now;
  bytes_arrived_ += static_cast<std::uint32_t>(row.size());
  if (has_urgent_packet(row)) peer_may_wait_until_ = now + shared_.limits.timeout;
}

bool PacketStream::deliver(Time now) {
  const std::size_t before = undelivered_.size();
  shared_.routes.deliver(peer_, undelivered_);
  if (undelivered_.empty()) {
    bytes_read_ = bytes_arrived_;
    owes_answer_ |= std::exchange(answer_is_wanted_, false);
    look_for_turn_at_ = kNever;
  } else {  // the packets that these wait for may not wake the rank
    look_for_turn_at_ =
        now + std::clamp(now - undelivered_since_, kShortestWaitForTurn, kLongestWaitForTurn);
  }
  return undelivered_.size() != before;
}

void PacketStream::advance(Time now) {
  if (now >= write_by_) {
    write_by_ = kNever;
    has_due_packets_ = log_.has_unsent();
    owes_answer_ |= bytes_answered_ != bytes_read_;
  }
  if (now < give_back_at_) return;
  if (shared_.sockets.job_is_stopped()) {
    give_back_at_ = now + std::max(longest_wait_, kRestInAStop);
    return;
  }
  SLUICE_MARK("stream: no answer came");
  is_silent_ = true;
  give_back();
}

void PacketStream::start_timers(Time now) {
  const bool can_wait =
      (log_.has_unsent() && !has_due_packets_) || (bytes_answered_ != bytes_read_ && !owes_answer_);
  write_by_ = can_wait ? std::min(write_by_, now + shared_.limits.answer_delay) : kNever;
  const bool awaits_answer = !is_given_back_ && (log_.has_unread() || has_due_packets_);
  give_back_at_ = awaits_answer ? std::min(give_back_at_, now + longest_wait_) : kNever;
}

}  // namespace sluice::bulk
