// Sending a message's data right behind its envelope. See bulk/pusher.h.
#include "protocol/rank/channel/sending/sender.h"

namespace sluice {

bool Sender::push(Channel& channel, SendRequest& send) {
  Outbound& out = channel.out;
  Pusher* const pusher = paths_.pusher();
  if (!pusher || out.hold.is_held() || out.queue.oldest_unsent()) return false;
  const std::size_t bytes = pusher->room_for(send);
  // With a copy the send is done at once, and its receiver need not answer at once either.
  const bool copies = bytes == send.data.bytes && send.mode != SendMode::kSynchronous &&
                      !send.is_buffered && kept_.spare_copy_fits(send);
  OutgoingMessage& message = send.message;
  if (bytes == 0 || (!copies && !message.rendezvous)) return false;

  message.rendezvous = true;
  if (!copies) paths_.expose(send);
  send.bulk_key = Pusher::kPushedKey;
  kept_.give_id(channel, message);
  out.queue.add(message);
  out.flush.note_message();
  if (!Channels::OutputQueue::is_listed(channel) && !emit(channel)) channels_.note_output(channel);
  const ConstBytes pushed = pusher->push(send);
  if (copies) kept_.copy(send, {const_cast<std::byte*>(pushed.data()), pushed.size()});
  return true;
}

}  // namespace sluice
