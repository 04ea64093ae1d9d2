#include "protocol/rank/bulk/tcp_receiver.h"

#include "base/mark.h"
#include "protocol/rank/base/window_traffic.h"

namespace sluice::bulk {
namespace {

using Kind = FrameHeader::Kind;

// A page fault inside a read would hold the socket's lock, and the kernel acknowledges nothing
// while that is held, so a recovery would wait for it. Nor could the program's handler see such a
// fault.
void touch_pages(Bytes place) {
  constexpr std::size_t kSmallestPage = 4 * kKiB;
  volatile std::byte* const bytes = place.data();
  for (std::size_t at = 0; at < place.size(); at += kSmallestPage) bytes[at] = std::byte{};
  bytes[place.size() - 1] = std::byte{};
}

void take_pushed_bytes(Shared& shared, ReceiveRequest& receive, ConstBytes pushed) {
  const std::uint64_t bytes = std::min<std::uint64_t>(pushed.size(), receive.pulled_bytes);
  if (bytes <= receive.arrived_bytes) return;
  const bool is_in_place = !receive.buffer.layout && pushed.data() == receive.buffer.base;
  if (!is_in_place) receive.buffer.write(0, pushed.first(bytes));
  shared.counters.bulk_bytes_by_tcp += bytes - std::exchange(receive.arrived_bytes, bytes);
}

}  // namespace

std::optional<bool> take_early_data(Shared& shared, ReceiveRequest& receive, Time now) {
  const EarlyData::Entry* found = shared.early.find(receive.matched.source, receive.id, now);
  if (!found) return std::nullopt;
  SLUICE_MARK("push: data had come before its receive");
  const EarlyData::Entry early = *found;
  take_pushed_bytes(shared, receive, early.data);
  shared.early.remove(early.peer, early.id);
  if (receive.arrived_bytes < receive.pulled_bytes) return std::nullopt;
  return early.sender_waits;
}

void TcpReceiver::start(Time now) { shared_.health.needs_trial(peer_) ? start_trial(now) : open(); }

void TcpReceiver::open() {
  invitation_is_due_ = true;
  shared_.owner.on_path_opened(peer_);
}

void TcpReceiver::start_trial(Time now) {
  is_on_trial_ = trial_is_due_ = true;
  invitation_is_due_ = false;
  last_progress_ = now;
}

// No message waits for a trial. It sets out in chunks, and is offered again if the connection is
// ready before it has all arrived.
bool TcpReceiver::fetch(ReceiveRequest& receive, Time now) {
  const bool is_arriving = push_ && push_->id == receive.id;
  if (is_arriving) {
    push_->receive = &receive;
    if (push_->completes_receive()) return true;
  } else if (const std::optional<bool> sender_waits = take_early_data(shared_, receive, now)) {
    finish(receive, *sender_waits);
    return true;
  }
  if (!is_busy() && shared_.health.needs_trial(peer_)) start_trial(now);
  if (is_on_trial_) {
    if (is_arriving) push_->receive = nullptr;
    return false;
  }
  if (!is_busy()) last_progress_ = now;
  unpulled_.push_back(receive);
  return true;
}

FrameHeader TcpReceiver::take_frame() {
  if (std::exchange(invitation_is_due_, false)) return {.kind = Kind::kInvitation};
  if (std::exchange(trial_is_due_, false)) return {.kind = Kind::kTrialRequest};
  ReceiveRequest& receive = unpulled_.pop_front();
  pulled_.push_back(receive);
  const bool is_arriving = push_ && push_->receive == &receive;
  const std::uint64_t offset = std::max(receive.arrived_bytes, is_arriving ? push_->bytes : 0);
  return {.kind = Kind::kClearToSend,
          .id = receive.id,
          .offset = offset,
          .bytes = receive.pulled_bytes - offset,
          .pushes_seen = pushes_seen_};
}

Bytes TcpReceiver::on_header(const FrameHeader& header, Time now) {
  require_of_peer(header.bytes > 0 && header.bytes <= shared_.limits.frame_bytes,
                  "frame of an impossible length");
  if (header.kind == Kind::kPush) return on_push_header(header, now);
  if (header.kind == Kind::kTrial) {
    require_of_peer(is_on_trial_, "trial that was not asked for");
    return scratch(header.bytes);
  }
  const ReceiveRequest* receive = pulled_.front();
  require_of_peer(receive && header.id == receive->id && header.offset == receive->arrived_bytes &&
                      header.bytes <= receive->pulled_bytes - header.offset,
                  "frame that was not pulled");
  return place_in(*receive, header.bytes);
}

// If the receive has asked for the data already, the sender leaves out what it had pushed.
Bytes TcpReceiver::on_push_header(const FrameHeader& header, Time now) {
  require_of_peer(header.id != 0, "push of no message");
  if (!is_busy()) last_progress_ = now;
  ++pushes_seen_;
  Push& push = push_.emplace(Push{header.id, header.bytes, header.sender_waits != 0});
  for (ReceiveList* list : {&unpulled_, &pulled_}) {
    push.receive = list->find([&](const ReceiveRequest& each) { return each.id == push.id; });
    if (push.completes_receive()) list->erase(*push.receive);
    if (push.receive) break;
  }
  return push.place = place_for(push);
}

Bytes TcpReceiver::place_for(const Push& push) {
  if (const ReceiveRequest* receive = push.receive) {
    // Bytes that have come in chunks must not be overwritten by any that may not be authentic.
    const bool fits = receive->arrived_bytes == 0 && push.bytes <= receive->pulled_bytes;
    return fits ? place_in(*receive, push.bytes) : scratch(push.bytes);
  }
  const Bytes place = shared_.early.add({peer_, push.id, push.sender_waits}, push.bytes);
  return place.empty() ? scratch(push.bytes) : place;
}

// For the receive's next bytes.
Bytes TcpReceiver::place_in(const ReceiveRequest& receive, std::size_t bytes) {
  if (!receive.takes_unchecked_bytes()) return scratch(bytes);
  const Bytes place{receive.buffer.base + receive.arrived_bytes, bytes};
  touch_pages(place);
  return place;
}

Bytes TcpReceiver::scratch(std::size_t bytes) {
  scratch_.resize(shared_.limits.frame_bytes);
  return Bytes(scratch_).first(bytes);
}

void TcpReceiver::on_payload(const FrameHeader& header, Time now) {
  last_progress_ = now;
  if (header.kind == Kind::kTrial) {
    SLUICE_MARK("bulk: a connection passed its trial");
    is_on_trial_ = false;
    shared_.health.on_trial_passed(peer_);
    return open();
  }
  shared_.health.on_data(peer_);
  has_delivered_ = true;
  if (push_) return on_push_payload(now);
  ReceiveRequest& receive = *pulled_.front();
  if (!receive.takes_unchecked_bytes()) {
    receive.buffer.write(receive.arrived_bytes, scratch(header.bytes));
  }
  receive.arrived_bytes += header.bytes;
  shared_.counters.bulk_bytes_by_tcp += header.bytes;
  if (receive.arrived_bytes == receive.pulled_bytes) {
    finish(pulled_.pop_front(), /*sender_waits=*/true);
  }
}

void TcpReceiver::on_push_payload(Time now) {
  const Push push = *std::exchange(push_, std::nullopt);
  if (!push.receive) {
    if (!shared_.early.on_arrived(peer_, push.id, now)) shared_.counters.bytes_resent += push.bytes;
    return;
  }
  take_pushed_bytes(shared_, *push.receive, push.place);
  shared_.early.remove(peer_, push.id);
  if (push.completes_receive()) finish(*push.receive, push.sender_waits);
}

void TcpReceiver::on_refusal(std::uint32_t id) {
  SLUICE_MARK("push: a copy had to be pulled in chunks");
  ReceiveRequest* receive = pulled_.find([&](const auto& each) { return each.id == id; });
  require_of_peer(receive, "refusal of a message that was not pulled");
  pulled_.erase(*receive);
  shared_.owner.on_fetch_ended(*receive);
}

void TcpReceiver::finish(ReceiveRequest& receive, bool sender_waits) {
  last_sender_waited_ = sender_waits || receive.pattern.context == kWindowContext;
  receive.release_can_wait = !sender_waits;
  shared_.owner.on_fetch_ended(receive);
}

void TcpReceiver::give_back_receives() {
  if (const std::optional<Push> push = std::exchange(push_, std::nullopt)) {
    shared_.early.remove(peer_, push->id);
    if (push->completes_receive()) shared_.owner.on_fetch_ended(*push->receive);
  }
  while (!pulled_.empty()) shared_.owner.on_fetch_ended(pulled_.pop_front());
  while (!unpulled_.empty()) shared_.owner.on_fetch_ended(unpulled_.pop_front());
}

}  // namespace sluice::bulk
