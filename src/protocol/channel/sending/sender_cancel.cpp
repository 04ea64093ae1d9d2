// Cancelling a send. Only the receiver decides matches, so once it may know of a message, it has to
// be asked to forget it.
#include "base/mark.h"
#include "protocol/channel/sending/sender.h"

namespace sluice {

void Sender::cancel(SendRequest& send) {
  if (send.cancelling) return;
  if (send.done && !kept_.take_back_copy(send) && !reopen_handed_over(send)) return;
  send.cancelling = true;
  Channel& channel = channels_.get(send.destination, lane_of(send.context));
  OutgoingMessage& message = send.message;
  kept_.stop_waiting(send);
  switch (message.place) {
    case Place::kStreaming:
      return;
    case Place::kInFlight:  // tried again once it has been accepted or rejected
      SLUICE_MARK("cancel: of a message in flight");
      channel.out.nudge_due = true;
      break;
    case Place::kUnsent:
      remove_from_backlog(channel, message);
      if (message.id == 0) {
        SLUICE_MARK("cancel: of a message unknown to its receiver");
        send.cancelled = true;
        return kept_.finish(channel, message);
      }
      [[fallthrough]];
    case Place::kAwaitingPull:
    case Place::kHandedOver:
      channel.out.withdrawals.push_back(send);
  }
  channels_.note_output(channel);
}

bool Sender::is_cancelling(const Outbound& out) {
  return !out.withdrawals.empty() || out.withdrawing_id != 0 || out.withdrawing_whole ||
         out.in_flight.find([](const OutgoingMessage& message) {
           return message.request && message.request->cancelling;
         });
}

// Nothing is kept of a message that was accepted whole, but its number names it in the pool.
bool Sender::reopen_handed_over(SendRequest& send) {
  OutgoingMessage& message = send.message;
  if (message.envelope_only || message.transmission.era == 0) return false;
  const Outbound& out = channels_.get(send.destination, lane_of(send.context)).out;
  if (message.transmission.era != out.era) {
    SLUICE_MARK("cancel: a rejection has put the message's number in doubt");
    return false;
  }
  message.place = Place::kHandedOver;
  send.done = false;
  return true;
}

bool Sender::send_withdrawal(Channel& channel) {
  Outbound& out = channel.out;
  if (out.withdrawals.empty() || out.withdrawing_id != 0 || out.withdrawing_whole) return true;
  SendRequest& send = *out.withdrawals.front();
  const bool is_whole = send.message.place == Place::kHandedOver;
  const PacketHeader header{.kind = PacketKind::kWithdraw,
                            .urgency = Urgency::kUrgent,
                            .id = is_whole ? 0 : send.message.id,
                            .amount = is_whole ? send.message.transmission.sequence : 0};
  if (!channels_.send(channel, header)) return false;
  out.withdrawals.pop_front();
  out.withdrawing_id = header.id;
  if (is_whole) out.withdrawing_whole = &send;
  return true;
}

void Sender::on_withdrawn(Channel& channel, std::uint32_t id, bool was_in_pool) {
  Outbound& out = channel.out;
  require_of_peer(id == out.withdrawing_id && (id != 0 || out.withdrawing_whole),
                  "answer to no withdrawal");
  out.withdrawing_id = 0;
  channels_.note_output(channel);
  if (SendRequest* send = std::exchange(out.withdrawing_whole, nullptr)) {
    if (!was_in_pool) SLUICE_MARK("cancel: too late for a whole message");
    send->cancelled = was_in_pool;
    mark_done(*send);
    return;
  }
  OutgoingMessage* message = kept_.find(channel, id);
  if (!message || (message->accepted && !was_in_pool)) {
    SLUICE_MARK("cancel: too late");
    return;
  }
  require_of_peer(message->place == Place::kAwaitingPull, "withdrawal of a pulled message");
  SLUICE_MARK("cancel: withdrawn from the receiver");
  message->request->cancelled = true;
  kept_.finish(channel, *message);
}

}  // namespace sluice
