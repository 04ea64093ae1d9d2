#include "protocol/rank/bulk/tcp_sender.h"

#include "base/mark.h"

namespace sluice::bulk {

using Kind = FrameHeader::Kind;

std::size_t TcpSender::room_for(const SendRequest& send) {
  // Or else pushes could starve what the receiver has asked for.
  if (!may_push_ || (last_frame_was_push_ && owes_frames())) return 0;
  forget_received();
  const std::size_t bytes = std::min<std::uint64_t>(send.data.bytes, shared_.limits.frame_bytes);
  return pushed_bytes_ + bytes <= shared_.limits.push_window_bytes ? bytes : 0;
}

ConstBytes TcpSender::take_push(const SendRequest& send, FrameHeader& header) {
  const ConstBytes payload = payload_of(send, 0, send.message.bytes);
  pushed_.push_back({send.message.id, pushes_++, payload.size()});
  pushed_bytes_ += payload.size();
  last_frame_was_push_ = true;
  header = {.kind = Kind::kPush,
            .sender_waits = send.exposed_on != nullptr,
            .wants_answer = window_is_filling(),
            .id = send.message.id,
            .bytes = payload.size()};
  return payload;
}

Bytes TcpSender::scratch() {
  scratch_.resize(shared_.limits.frame_bytes);
  return scratch_;
}

void TcpSender::forget_received() {
  std::erase_if(pushed_, [&](const Pushed& each) {
    if (shared_.owner.is_kept(peer_, each.id)) return false;
    pushed_bytes_ -= each.bytes;
    return true;
  });
}

bool TcpSender::has_unreceived_push() {
  forget_received();
  return !pushed_.empty();
}

bool TcpSender::on_clear_to_send(const FrameHeader& header) {
  std::uint64_t offset = header.offset;
  const auto pushed = std::ranges::find(pushed_, header.id, &Pushed::id);
  if (pushed != pushed_.end() &&
      static_cast<std::int32_t>(pushed->number - header.pushes_seen) >= 0) {
    SLUICE_MARK("push: it crossed a clear-to-send");
    offset = std::max<std::uint64_t>(offset, pushed->bytes);
    if (offset - header.offset >= header.bytes) return true;
  }
  SendRequest* send = shared_.owner.find_exposed(peer_, header.id);
  if (!send) {
    // If it is not kept, its receiver has had it in some other way since it asked.
    if (shared_.owner.is_kept(peer_, header.id)) refusals_due_.push_back(header.id);
    return true;
  }
  require_of_peer(header.offset < send->data.bytes && header.bytes > 0 &&
                      header.bytes <= send->data.bytes - header.offset,
                  "clear-to-send beyond the end of a message");
  if (send->serving.linked) return false;
  send->streamed_bytes = offset;
  send->pulled_bytes = header.offset + header.bytes;
  pulled_.push_back(*send);
  return true;
}

ConstBytes TcpSender::take_frame(FrameHeader& header) {
  last_frame_was_push_ = false;
  if (!refusals_due_.empty()) {
    header = {.kind = Kind::kRefusal, .id = refusals_due_.back()};
    refusals_due_.pop_back();
    return {};
  }
  if (std::exchange(trial_is_due_, false)) {
    const ConstBytes filler = trial_filler(shared_.limits.frame_bytes);
    header = {.kind = Kind::kTrial, .bytes = filler.size()};
    return filler;
  }
  SendRequest& send = *pulled_.front();
  const ConstBytes payload = payload_of(send, send.streamed_bytes, send.pulled_bytes);
  header = {.kind = Kind::kData,
            .id = send.message.id,
            .offset = send.streamed_bytes,
            .bytes = payload.size()};
  send.streamed_bytes += payload.size();
  return payload;
}

void TcpSender::on_all_written() {
  const SendRequest* send = pulled_.front();
  if (send && send->streamed_bytes == send->pulled_bytes) pulled_.pop_front();
}

bool TcpSender::is_serving(const SendRequest& send) const {
  return pulled_.find([&](const SendRequest& each) { return &each == &send; }) != nullptr;
}

void TcpSender::stop_serving_all() {
  while (!pulled_.empty()) pulled_.pop_front();
}

// As much of that part of the message as fits a frame.
ConstBytes TcpSender::payload_of(const SendRequest& send, std::uint64_t offset, std::uint64_t end) {
  const std::size_t bytes = std::min<std::uint64_t>(end - offset, shared_.limits.frame_bytes);
  if (!send.data.layout) return {send.data.base + offset, bytes};
  const Bytes packed = scratch().first(bytes);
  send.data.read(offset, packed);
  return packed;
}

}  // namespace sluice::bulk
