// A rendezvous costs a message several trips across the network. A *push* saves them: right behind
// the envelope, the sender writes the start of the data, often all of it, without being asked.
//
// A pushed message is still a rendezvous message of its channel. Its envelope is an ordinary
// packet, and its sender keeps it until the receiver has all of it. So a push has no part in
// matching or order, and may be lost or dropped at any point.
#pragma once

#include "protocol/rank/base/requests.h"

namespace sluice {

class Pusher {
 public:
  // What an envelope says of a message that can be had on a connection.
  static constexpr std::uint64_t kKey = 1;
  static constexpr std::uint64_t kPushedKey = 4;  // and whose data is on its way already

  virtual ~Pusher() = default;

  // At the sender. How many of its bytes a push would carry now, or 0 if it cannot be pushed.
  virtual std::size_t room_for(const SendRequest& send) = 0;
  // Right after that, once the message has its id. The send's buffer is not read again unless the
  // send is exposed. Returns the pushed bytes, which stay in place until the next call.
  virtual ConstBytes push(const SendRequest& send) = 0;

  // At the receiver. A message has come in a packet, which with a connection might have been
  // pushed.
  virtual void on_eager_message(const Envelope& envelope) = 0;
};

}  // namespace sluice
