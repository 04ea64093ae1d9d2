// A link's frames, in and out: numbering, acknowledgements and heartbeats.
#include "base/mark.h"
#include "base/wrapping.h"
#include "protocol/agent/link/link.h"

namespace sluice::link {
namespace {

using namespace std::chrono_literals;

// A packet costs far more than the memory that it would free, so acknowledgements wait for a ride.
constexpr Duration kAcknowledgeAfter = 200ms;
// Until this one comes, the peer counts the reconnect as fruitless.
constexpr Duration kAcknowledgeReconnectAfter = 10ms;
constexpr std::size_t kAcknowledgeBytes = 384 * kKiB;
constexpr std::size_t kSignOfLifeBytes = kKiB;
constexpr std::size_t kPiecesPerWrite = 8;

}  // namespace

void Link::on_bytes(ConstBytes bytes, Time now) {
  FrameReader& reader = connection_->session->reader;
  const std::size_t steps_before = reader.unfinished_bytes() / kSignOfLifeBytes;
  bool makes_sense = true;
  const bool is_intact = reader.read(bytes, [&](const FrameHeader& header, ConstBytes records) {
    makes_sense = makes_sense && on_frame(header, records, now);
  });

  if (!makes_sense) {
    drop_connection(now);
    lose("broke the link protocol", now);
  } else if (!is_intact) {
    SLUICE_MARK("link: corrupt frame");
    ++context_.counters.corrupt_frames;
    drop_connection(now);
  } else if (reader.unfinished_bytes() / kSignOfLifeBytes > steps_before) {
    // On a slow path one frame takes seconds. If either end redialled, it would start all over.
    if (!unproven_.is_counting()) unproven_ = silence_;
    silence_.restart(now);
    unheard_.restart(now);
    owe_acknowledgement(0, now);
  }
}

bool Link::on_frame(const FrameHeader& header, ConstBytes records, Time now) {
  on_authentic(now);
  if (header.acknowledged != outgoing_.acknowledged()) {
    if (!outgoing_.acknowledge(header.acknowledged)) return false;
    fruitless_reconnects_ = 0;
  }
  if (is_delivered()) fruitless_reconnects_ = 0;
  if (header.flags & kWantsHeartbeats) watch_ = LinkWatch::kAlways;
  if (records.empty()) return true;

  last_used_ = now;
  owe_acknowledgement(frame_bytes(header), now);
  if (std::exchange(has_reconnected_, false)) {
    acknowledgement_due_ = std::min(acknowledgement_due_, now + kAcknowledgeReconnectAfter);
  }
  if (precedes(header.number, next_expected_)) {
    SLUICE_MARK("link: replayed frame skipped");
    return true;
  }
  if (header.number != next_expected_) return false;
  ++next_expected_;
  context_.listener.on_records(peer_, records, now);
  return true;
}

void Link::owe_acknowledgement(std::size_t bytes, Time now) {
  acknowledgement_due_ = std::min(acknowledgement_due_, now + kAcknowledgeAfter);
  unacknowledged_bytes_ += bytes;
  if (unacknowledged_bytes_ >= kAcknowledgeBytes) must_speak_ = true;
}

Time Link::empty_frame_due() const {
  const bool has_heartbeats = watch_ == LinkWatch::kAlways;
  const Duration interval = has_heartbeats ? kHeartbeatInterval : kKeepAliveInterval;
  const Time heartbeat = last_sent_ == kNever ? Time{} : last_sent_ + interval;
  // A link that cannot write keeps its beat all the same: a missed one is how a pause is noticed.
  if (!connection_ || connection_->blocked) return has_heartbeats ? heartbeat : kNever;
  return std::min(heartbeat, acknowledgement_due_);
}

void Link::flush(Time now) {
  if (connection_ && !connection_->blocked) {
    if (now >= empty_frame_due()) must_speak_ = true;
    if (context_.closing && unacknowledged_bytes_ > 0) must_speak_ = true;
    while (write_some(now)) {
    }
  }
  if (now >= empty_frame_due()) last_sent_ = now;  // a beat that could not be written
}

// Returns whether it is worth calling again.
bool Link::write_some(Time now) {
  ShortQueue& short_queue = connection_->outgoing;
  if (must_speak_ && !outgoing_.has_unwritten() && short_queue.size() == 0) {
    std::array<std::byte, kFrameOverhead> frame;
    store_header(frame.data(), header_for(0, 0));
    seal(frame, now);
    short_queue.push(frame);
  }

  std::array<ConstBytes, kPiecesPerWrite> pieces;
  std::size_t count = 0;
  if (short_queue.size() > 0) pieces[count++] = short_queue.bytes();
  count +=
      outgoing_.gather(std::span(pieces).subspan(count), [&](Bytes frame) { seal(frame, now); });
  if (count == 0) return false;

  std::size_t offered = 0;
  for (const ConstBytes piece : std::span(pieces).first(count)) offered += piece.size();
  const std::size_t taken = context_.wire.write(connection_->id, std::span(pieces).first(count));
  const std::size_t taken_from_short_queue = std::min(taken, short_queue.size());
  short_queue.pop(taken_from_short_queue);
  outgoing_.on_written(taken - taken_from_short_queue);
  connection_->blocked = taken < offered;
  return !connection_->blocked && (must_speak_ || outgoing_.has_unwritten());
}

void Link::seal(Bytes frame, Time now) {
  FrameHeader header = load_header(frame.data());
  header.acknowledged = next_expected_;
  header.flags = watch_ == LinkWatch::kAlways ? kWantsHeartbeats : 0;
  store_header(frame.data(), header);
  connection_->session->sealer.seal(frame);

  last_sent_ = now;
  must_speak_ = false;
  unacknowledged_bytes_ = 0;
  acknowledgement_due_ = kNever;
}

}  // namespace sluice::link
