// Cancelling a send. Only the receiver decides matches, so once it may know of a message, it has to
// be asked to forget it.
#include "base/mark.h"
#include "protocol/rank/channel/sending/sender.h"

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
    case Place::kFinished:
      return on_cancel_too_late(message, false);
    case Place::kInFlight:  // tried again once it has been accepted or rejected
      SLUICE_MARK("cancel: of a message in flight");
      channel.out.queue.request_ack();
      break;
    case Place::kUnsent:
      remove_from_backlog(channel, message);
      if (message.id == 0) {
        SLUICE_MARK("cancel: of a message unknown to its receiver");
        send.cancelled = true;
        return kept_.finish(channel, message);
      }
      [[fallthrough]];
    case Place::kAwaitingClearToSend:
    case Place::kHandedOver:
      channel.out.cancels.add(send);
  }
  channels_.note_output(channel);
}

bool Sender::is_cancelling(const Outbound& out) {
  return !out.cancels.is_idle() || out.queue.has_cancelling_in_flight();
}

// Nothing is kept of a message that was accepted eagerly, but its serial names it in the pool.
bool Sender::reopen_handed_over(SendRequest& send) {
  OutgoingMessage& message = send.message;
  if (message.rendezvous || message.serial == 0) return false;
  message.place = Place::kHandedOver;
  send.done = false;
  return true;
}

void Sender::on_cancel_ack(Channel& channel, std::uint32_t id, CancelOutcome outcome) {
  const bool was_in_pool = outcome == CancelOutcome::kWasInPool;
  SendRequest* handed_over = channel.out.cancels.on_cancel_ack(id);
  channels_.note_output(channel);
  if (handed_over) {
    if (!was_in_pool) SLUICE_MARK("cancel: too late for an eager message");
    handed_over->cancelled = was_in_pool;
    mark_done(*handed_over);
    return;
  }
  OutgoingMessage* message = kept_.find(channel, id);
  if (!message || (message->accepted && !was_in_pool)) {
    SLUICE_MARK("cancel: too late");
    if (message) on_cancel_too_late(*message, outcome == CancelOutcome::kClaimed);
    return;
  }
  require_of_peer(message->place == Place::kAwaitingClearToSend,
                  "cancel of a message that was cleared to send");
  SLUICE_MARK("cancel: removed from the receiver");
  message->request->cancelled = true;
  kept_.finish(channel, *message);
}

// A matched probe may have taken the message, and its receive may be long in coming. A wait for a
// cancelled send must not depend on that.
void Sender::on_cancel_too_late(OutgoingMessage& message, bool is_claimed) {
  SendRequest& send = *message.request;
  // This ends the program's request. Only an attached buffer keeps a send alive beyond that.
  send.cancel_came_too_late = send.is_buffered;
  if (message.place != Place::kAwaitingClearToSend) return;
  if (send.displaced_copy) return kept_.copy_taken(send);
  if (send.is_buffered) return;
  // Once its receive has begun, a path may be reading the buffer, and needs no program's help. The
  // clear-to-send of that receive can overtake the answer.
  if (message.rendezvous && (!is_claimed || send.pulled_bytes > 0)) return;
  BulkPaths::conceal(send);
  kept_.copy_taken(send);
  if (!send.done && !kept_.copy_fits(send)) request_acks();
}

}  // namespace sluice
