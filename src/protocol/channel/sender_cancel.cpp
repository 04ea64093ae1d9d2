// Cancelling a send. Only the receiver decides matches, so once it may know of a message, it has to
// be asked to forget it.
#include "base/mark.h"
#include "protocol/channel/sender.h"

namespace sluice {

void Sender::cancel(SendRequest& send) {
  if (send.done && !kept_.take_back_copy(send)) return;
  if (std::exchange(send.cancelling, true)) return;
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
      channel.out.withdrawals.push_back(send);
  }
  channels_.note_output(channel);
}

bool Sender::send_withdrawal(Channel& channel) {
  Outbound& out = channel.out;
  if (out.withdrawals.empty() || out.withdrawing_id != 0) return true;
  const std::uint32_t id = out.withdrawals.front()->message.id;
  const PacketHeader header{.kind = PacketKind::kWithdraw, .urgency = Urgency::kUrgent, .id = id};
  if (!channels_.send(channel, header)) return false;
  out.withdrawals.pop_front();
  out.withdrawing_id = id;
  return true;
}

void Sender::on_withdrawn(Channel& channel, std::uint32_t id, bool was_in_pool) {
  require_of_peer(id != 0 && id == channel.out.withdrawing_id, "answer to no withdrawal");
  channel.out.withdrawing_id = 0;
  channels_.note_output(channel);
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
