#include "protocol/rank/channel/outbound.h"

#include <utility>

namespace sluice {

bool SendQueue::has_cancelling_in_flight() const {
  return in_flight_.find([](const OutgoingMessage& message) {
    return message.request && message.request->cancelling;
  });
}

// Serials ascend along each list, so cancels in either order need no index.
OutgoingMessage* SendQueue::find(std::uint64_t serial) {
  for (TaggedMessages* const list : {&in_flight_, &unsent_}) {
    if (list->empty() || serial < list->front()->serial || serial > list->back()->serial) continue;
    return serial == list->back()->serial ? list->back() : list->find_named(serial);
  }
  return nullptr;
}

OutgoingMessage* SendQueue::next_to_announce() const {
  const bool is_due = announcement_is_due_ || ack_request_is_due_ || !unsent_.empty();
  if (!has_unannounced() || !is_due) return nullptr;
  OutgoingMessage* message = in_flight_.back();
  for (std::uint32_t newer = 1; newer < unannounced_; ++newer) message = message->hook.previous;
  return message;
}

void SendQueue::rewind(FunctionRef<void(OutgoingMessage&)> refused) {
  unannounced_ = 0;
  ++generation_;
  while (OutgoingMessage* message = in_flight_.back()) {
    SLUICE_CHECK(message->place == Place::kInFlight);
    in_flight_.erase(*message);
    --next_sequence_;
    SLUICE_CHECK(message->transmission.sequence == next_sequence_);
    message->place = Place::kUnsent;
    unsent_.push_front(*message);
    unsent_slots_ += pool_slots(*message);
    refused(*message);
  }
}

bool SendQueue::ask_for_ack(SendPacket send) {
  if (!send({.kind = PacketKind::kAckRequest, .urgency = Urgency::kUrgent})) return false;
  ack_request_is_due_ = false;
  return true;
}

// Nothing is kept of a message that was handed over, so it has no id, and its serial names it.
bool CancelRequests::send_oldest(SendPacket send) {
  SendRequest& oldest = *waiting_.front();
  const bool is_handed_over = oldest.message.place == OutgoingMessage::Place::kHandedOver;
  SLUICE_CHECK(is_handed_over || oldest.message.id != 0);
  const PacketHeader header{.kind = PacketKind::kCancel,
                            .urgency = Urgency::kUrgent,
                            .id = is_handed_over ? 0 : oldest.message.id,
                            .amount = is_handed_over ? oldest.message.serial : 0};
  if (!send(header)) return false;
  waiting_.pop_front();
  under_way_ = {header.id, is_handed_over ? &oldest : nullptr};
  return true;
}

SendRequest* CancelRequests::on_cancel_ack(std::uint32_t id) {
  require_of_peer(under_way_ && under_way_->id == id, "answer to no cancel request");
  return std::exchange(under_way_, std::nullopt)->handed_over;
}

}  // namespace sluice
