// A connection that carries small structured messages between two holders of one key.
//
// Each side first sends a greeting with its share of a key exchange, the answerer before the
// caller. A frame is a length and a MessagePack body, encrypted and authenticated under the
// exchanged key, with its direction and number as the nonce. So the first frame each way proves the
// key, and nothing can be replayed or reflected.
#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "launch/net/keys.h"
#include "os/event_loop.h"

namespace sluice::launch {

using Message = nlohmann::json;

// Nothing if the MessagePack is malformed, or has a shape that no message of ours has.
std::optional<Message> parse_message(std::string_view body);

// One end of such a connection. It owns the socket, and is driven by the loop, which must outlive
// it. Use it only on the thread that runs the loop. No call blocks.
//
// The caller may send at once, even while its socket is still connecting. The answerer may send
// only after it has received a message, since until then it does not know that the caller has the
// key. Messages arrive in order, and on_closed runs once, last. Destroying the object closes the
// socket without calling a handler, and loses whatever has not been written.
class SecureConnection {
 public:
  enum class Role : char { kCaller = 'c', kAnswerer = 'a' };
  struct Closure {
    bool wrong_key = false;
    std::string reason;
    int error = 0;              // the socket's, if that was the reason
    bool peer_hung_up = false;  // between messages, so all that it had written has arrived
  };
  // These run from the loop, never from within a call here. Only on_closed may destroy this object.
  // If on_message throws Message::exception, the message counts as malformed and the connection
  // closes.
  struct Handlers {
    std::function<void(const Message&)> on_message;
    std::function<void(const Closure&)> on_closed;
  };

  SecureConnection(os::EventLoop& loop, os::FileDescriptor socket, Role role, const Key& key,
                   Handlers handlers);
  ~SecureConnection();

  int socket() const { return socket_.get(); }
  // True once the other end has answered in our protocol. That does not yet prove its key.
  bool was_greeted() const { return session_key_.has_value(); }

  // Queues a copy of the message, without limit. It must hold no floating-point number. Once the
  // connection has closed, this does nothing.
  void send(const Message& message);
  // Whether the other end's kernel has acknowledged all that was sent.
  bool is_delivered() const;
  // Nothing more is sent or handed up. The connection closes once all before has been written.
  void hang_up();
  // TCP drops the connection once it has repeated something in vain for this long, even after a
  // hang-up.
  void limit_delivery_to(Duration limit);
  // What has not been delivered when this is destroyed never will be.
  void discard_undelivered();

 private:
  void on_events();
  void receive();
  bool take_greeting();
  bool take_frame();
  void seal_queued();
  void flush();

  os::EventLoop& loop_;
  os::FileDescriptor socket_;
  const Role role_;
  const KeyExchange exchange_;
  const Handlers handlers_;
  const std::string own_greeting_;
  std::optional<Key> session_key_;
  std::uint64_t frames_sent_ = 0;
  std::uint64_t frames_received_ = 0;

  std::vector<std::string> unsealed_;  // bodies that wait for the greeting
  std::string outgoing_;
  std::string incoming_;
  bool awaits_room_ = false;
  bool hanging_up_ = false;
  std::optional<Closure> closure_;
};

}  // namespace sluice::launch
