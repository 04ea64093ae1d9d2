#include "protocol/rank/bulk/frames.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "base/mark.h"

namespace sluice::bulk {
namespace {

// What is read ahead where a payload with a place of its own may follow, since it is copied there.
constexpr std::size_t kShortRead = 2 * kKiB;

}  // namespace

void FrameWriter::add(const FrameHeader& header, ConstBytes payload) {
  SLUICE_CHECK(frames_ < kMostFrames && (payload.empty() || payload_count_ < kMostPayloads));
  ++frames_;
  const Bytes sealed = Bytes(own_).subspan(own_bytes_, kSealedHeaderBytes);
  std::memcpy(sealed.data(), &header, sizeof header);
  mac_.seal(sealed);
  own_bytes_ += sealed.size();
  total_bytes_ += sealed.size();
  if (payload.empty()) return;
  payloads_[payload_count_++] = {own_bytes_, payload};
  const link::FrameTag tag = mac_.tag(payload);
  std::memcpy(&own_[own_bytes_], tag.data(), tag.size());
  own_bytes_ += tag.size();
  total_bytes_ += payload.size() + tag.size();
}

void FrameWriter::move_last_payload(Bytes room) {
  Payload& last = payloads_.at(payload_count_ - 1);
  if (last.bytes.data() == room.data()) return;
  SLUICE_CHECK(last.bytes.size() <= room.size());
  const std::size_t behind = own_bytes_ - last.after;
  const std::size_t left =
      std::min(unwritten_bytes() - std::min(unwritten_bytes(), behind), last.bytes.size());
  const Bytes moved = room.first(last.bytes.size());
  std::memcpy(moved.last(left).data(), last.bytes.last(left).data(), left);
  last.bytes = moved;
}

std::optional<std::size_t> FrameWriter::write(std::size_t most_bytes) {
  if (is_idle() || most_bytes == 0) return 0;
  std::array<ConstBytes, 2 * kMostPayloads + 1> pieces;
  std::size_t count = 0;
  std::size_t skipped = written_bytes_;
  const auto add_piece = [&](ConstBytes piece) {
    const std::size_t bytes = std::min(skipped, piece.size());
    piece = piece.subspan(bytes, std::min(piece.size() - bytes, most_bytes));
    skipped -= bytes;
    most_bytes -= piece.size();
    if (!piece.empty()) pieces[count++] = piece;
  };
  std::size_t from = 0;
  for (const Payload& payload : std::span(payloads_).first(payload_count_)) {
    add_piece(ConstBytes(own_).first(payload.after).subspan(std::exchange(from, payload.after)));
    add_piece(payload.bytes);
  }
  add_piece(ConstBytes(own_).first(own_bytes_).subspan(from));
  const std::optional<std::size_t> taken = connections_.write(id_, std::span(pieces).first(count));
  written_bytes_ += taken.value_or(0);
  if (written_bytes_ == total_bytes_) {
    frames_ = own_bytes_ = payload_count_ = total_bytes_ = written_bytes_ = 0;
  }
  return taken;
}

FrameReader::FrameReader(RankConnections& connections, const RankConnection& connection,
                         std::size_t longest_buffered_payload)
    : connections_(connections),
      id_(connection.id),
      mac_(connection.receiving_key, 0),
      capacity_(longest_buffered_payload + 4 * kSealedHeaderBytes),
      buffer_(std::make_unique_for_overwrite<std::byte[]>(capacity_)) {}

void FrameReader::expect_payload(Bytes place) {
  SLUICE_CHECK(place_.empty() && !place.empty());
  place_ = place;
  const ConstBytes at_hand = take(std::min(place.size(), unread().size()));
  std::memcpy(place.data(), at_hand.data(), at_hand.size());
  placed_bytes_ = at_hand.size();
  reads_far_ = false;
}

void FrameReader::expect_buffered_payload(std::size_t bytes) {
  SLUICE_CHECK(bytes > 0 && bytes + link::kTagBytes <= capacity_);
  buffered_bytes_expected_ = bytes;
  reads_far_ |= bytes > kShortRead / 2;
}

ConstBytes FrameReader::take(std::size_t bytes) {
  const ConstBytes taken = unread().first(bytes);
  begin_ += bytes;
  return taken;
}

std::size_t FrameReader::bytes_needed_in_buffer() const {
  const bool expects_payload = !place_.empty() || buffered_bytes_expected_ > 0;
  return expects_payload ? buffered_bytes_expected_ + link::kTagBytes : kSealedHeaderBytes;
}

FrameReader::Event FrameReader::next() {
  while (unread().size() < bytes_needed_in_buffer()) {
    const std::optional<std::size_t> bytes = read_more();
    if (!bytes) return Event::kLost;
    if (*bytes == 0) return Event::kNone;
  }
  return place_.empty() && buffered_bytes_expected_ == 0 ? check_header() : check_payload();
}

std::optional<std::size_t> FrameReader::read_more() {
  const std::size_t needed = bytes_needed_in_buffer();
  if (begin_ > 0 && (unread().size() <= kShortRead || begin_ + needed > capacity_)) {
    std::memmove(buffer_.get(), unread().data(), unread().size());
    end_ -= std::exchange(begin_, 0);
  }
  const std::size_t ahead = reads_far_ ? capacity_ : needed + kShortRead;
  const std::array pieces{place_.subspan(placed_bytes_),
                          Bytes(buffer_.get() + end_, std::min(ahead, capacity_ - end_))};
  const std::optional<std::size_t> bytes =
      connections_.read(id_, std::span(pieces).last(pieces[0].empty() ? 1 : 2));
  const std::size_t placed = std::min(bytes.value_or(0), pieces[0].size());
  placed_bytes_ += placed;
  end_ += bytes.value_or(0) - placed;
  return bytes;
}

FrameReader::Event FrameReader::check_payload() {
  buffered_payload_ = take(std::exchange(buffered_bytes_expected_, 0));
  const ConstBytes payload = place_.empty() ? buffered_payload_ : std::exchange(place_, {});
  placed_bytes_ = 0;
  if (mac_.verify(payload, take(link::kTagBytes))) return Event::kPayload;
  SLUICE_MARK("bulk: a payload was damaged");
  return Event::kLost;
}

FrameReader::Event FrameReader::check_header() {
  const ConstBytes sealed = take(kSealedHeaderBytes);
  if (!mac_.verify(sealed)) {
    SLUICE_MARK("bulk: a header was damaged");
    return Event::kLost;
  }
  std::memcpy(&header_, sealed.data(), sizeof header_);
  return Event::kHeader;
}

}  // namespace sluice::bulk
