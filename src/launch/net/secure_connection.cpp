#include "launch/net/secure_connection.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sodium.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>

#include "base/check.h"

namespace sluice::launch {
namespace {

// A version that changes this framing cannot tell another that their versions differ.
constexpr std::string_view kCallerMagic = "Sluice2?";
constexpr std::string_view kAnswererMagic = "Sluice2!";
constexpr std::size_t kGreetingBytes = kCallerMagic.size() + KeyExchange::kShareBytes;
constexpr std::size_t kTagBytes = crypto_aead_chacha20poly1305_IETF_ABYTES;

using Length = std::uint32_t;
constexpr Length kWrongKey = ~Length{0};  // in place of a frame
constexpr Length kLongestUnprovenFrame = 4 * kKiB;
constexpr Length kLongestFrame = 64 * kMiB;

std::string_view bytes_of(const auto& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

// Damage to a length would have us wait for bytes that never come, so it is followed by its
// complement. The first frame's is not, since every version must be able to read that one.
std::string header_of(std::uint64_t frame_number, Length length) {
  return std::string(bytes_of(length)).append(frame_number == 0 ? "" : bytes_of(~length));
}

// Follows the library's parser through a message, and stops it at what no message of ours has. The
// parser recurses, so deep nesting would overflow the stack. And the library would cast a
// floating-point number to an integer field without checking its range.
class ShapeCheck {
 public:
  bool start_array(std::size_t) { return ++depth_ <= kDeepest; }
  bool start_object(std::size_t) { return ++depth_ <= kDeepest; }
  bool end_array() { return --depth_ >= 0; }
  bool end_object() { return --depth_ >= 0; }
  static bool number_float(double, const std::string&) { return false; }
  static bool parse_error(std::size_t, const std::string&, const Message::exception&) {
    return false;
  }

  static bool null() { return true; }
  static bool boolean(bool) { return true; }
  static bool number_integer(std::int64_t) { return true; }
  static bool number_unsigned(std::uint64_t) { return true; }
  static bool string(std::string&) { return true; }
  static bool binary(Message::binary_t&) { return true; }
  static bool key(std::string&) { return true; }

 private:
  static constexpr int kDeepest = 16;

  int depth_ = 0;
};

// One frame's cipher: ChaCha20-Poly1305, under a nonce that no other frame of its connection has.
class FrameCipher {
 public:
  FrameCipher(const Key& key, SecureConnection::Role author, std::uint64_t number)
      : key_(reinterpret_cast<const unsigned char*>(key.data())) {
    std::memcpy(nonce_.data(), &number, sizeof number);
    nonce_.back() = static_cast<unsigned char>(author);
  }

  // Both work in place.
  void seal(std::string& body) const {
    const std::size_t length = body.size();
    body.resize(length + kTagBytes);
    auto* bytes = reinterpret_cast<unsigned char*>(body.data());
    crypto_aead_chacha20poly1305_ietf_encrypt(bytes, nullptr, bytes, length, nullptr, 0, nullptr,
                                              nonce_.data(), key_);
  }
  bool open(std::span<char> sealed) const {
    auto* bytes = reinterpret_cast<unsigned char*>(sealed.data());
    return crypto_aead_chacha20poly1305_ietf_decrypt(bytes, nullptr, nullptr, bytes, sealed.size(),
                                                     nullptr, 0, nonce_.data(), key_) == 0;
  }

 private:
  const unsigned char* key_;
  std::array<unsigned char, crypto_aead_chacha20poly1305_IETF_NPUBBYTES> nonce_{};
};

}  // namespace

std::optional<Message> parse_message(std::string_view body) {
  ShapeCheck check;
  if (!Message::sax_parse(body, &check, Message::input_format_t::msgpack)) return std::nullopt;
  return Message::from_msgpack(body);
}

SecureConnection::SecureConnection(os::EventLoop& loop, os::FileDescriptor socket, Role role,
                                   const Key& key, Handlers handlers)
    : loop_(loop),
      socket_(std::move(socket)),
      role_(role),
      exchange_(key),
      handlers_(std::move(handlers)),
      own_greeting_(std::string(role == Role::kCaller ? kCallerMagic : kAnswererMagic) +
                    exchange_.own_share()) {
  loop_.add(socket_.get(), EPOLLIN, [this](std::uint32_t) { on_events(); });
  if (role_ == Role::kAnswerer) {
    outgoing_ = own_greeting_;
    flush();
  }
}

SecureConnection::~SecureConnection() {
  if (socket_) loop_.remove(socket_.get());
}

void SecureConnection::send(const Message& message) {
  SLUICE_CHECK(role_ == Role::kCaller || frames_received_ > 0);
  if (hanging_up_ || !socket_) return;
  Message::to_msgpack(message, unsealed_.emplace_back());
  if (was_greeted()) seal_queued();
}

bool SecureConnection::is_delivered() const {
  int unacknowledged = 0;
  ioctl(socket_.get(), SIOCOUTQ, &unacknowledged);
  return unsealed_.empty() && outgoing_.empty() && unacknowledged == 0;
}

void SecureConnection::hang_up() {
  hanging_up_ = true;
  if (socket_) flush();
}

void SecureConnection::limit_delivery_to(Duration limit) {
  const auto milliseconds = static_cast<unsigned>(limit / std::chrono::milliseconds(1));
  setsockopt(socket_.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, &milliseconds, sizeof milliseconds);
}

void SecureConnection::discard_undelivered() {
  if (is_delivered()) return;
  const linger none{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket_.get(), SOL_SOCKET, SO_LINGER, &none, sizeof none);
}

void SecureConnection::on_events() {
  receive();
  flush();
  if (!closure_ && hanging_up_ && outgoing_.empty()) closure_ = Closure{.reason = "we hung up"};
  if (!closure_) return;
  loop_.remove(socket_.get());
  socket_ = {};
  std::function(handlers_.on_closed)(Closure(*closure_));  // copies, which outlive this object
}

void SecureConnection::receive() {
  char chunk[64 * kKiB];
  const ssize_t count = recv(socket_.get(), chunk, sizeof chunk, 0);
  if (count < 0 && (errno == EAGAIN || errno == EINTR)) return;
  if (count <= 0) {
    const int error = count == 0 ? 0 : errno;
    closure_ = Closure{.reason = error == 0 ? "the connection was closed" : std::strerror(error),
                       .error = error,
                       .peer_hung_up = count == 0 && incoming_.empty()};
    return;
  }
  if (hanging_up_) return;
  incoming_.append(chunk, count);
  while (!closure_ && !hanging_up_ && (was_greeted() ? take_frame() : take_greeting())) continue;
}

bool SecureConnection::take_greeting() {
  const bool is_caller = role_ == Role::kCaller;
  const std::string_view magic = is_caller ? kAnswererMagic : kCallerMagic;
  if (!magic.starts_with(std::string_view(incoming_).substr(0, magic.size()))) {
    closure_ = Closure{.reason = "something other than this version of Sluice answers there"};
  }
  if (closure_ || incoming_.size() < kGreetingBytes) return false;
  const std::string theirs = incoming_.substr(0, kGreetingBytes);
  incoming_.erase(0, kGreetingBytes);
  const std::optional<Key> shared = exchange_.finish(theirs.substr(magic.size()));
  if (!shared) {
    closure_ = Closure{.reason = "a greeting was malformed"};
    return false;
  }
  session_key_ = is_caller ? derive_key(*shared, {theirs, own_greeting_})
                           : derive_key(*shared, {own_greeting_, theirs});
  if (is_caller) outgoing_ = own_greeting_;
  seal_queued();
  return true;
}

bool SecureConnection::take_frame() {
  if (incoming_.size() < sizeof(Length)) return false;
  Length length = 0;
  std::memcpy(&length, incoming_.data(), sizeof length);
  const bool from_stranger = role_ == Role::kAnswerer && frames_received_ == 0;
  if (length > (from_stranger ? kLongestUnprovenFrame : kLongestFrame)) {
    closure_ = Closure{role_ == Role::kCaller && length == kWrongKey, "a frame was refused"};
    return false;
  }
  const std::string header = header_of(frames_received_, length);
  if (incoming_.size() >= header.size() && !incoming_.starts_with(header)) {
    closure_ = Closure{.reason = "a frame's length was damaged"};
    return false;
  }
  const std::size_t frame_bytes = header.size() + length + kTagBytes;
  if (incoming_.size() < frame_bytes) return false;

  const std::string_view body = std::string_view(incoming_).substr(header.size(), length);
  const Role author = role_ == Role::kCaller ? Role::kAnswerer : Role::kCaller;
  const FrameCipher cipher(*session_key_, author, frames_received_);
  if (!cipher.open(std::span(incoming_).subspan(header.size(), length + kTagBytes))) {
    if (from_stranger) outgoing_ += bytes_of(kWrongKey);
    closure_ = Closure{from_stranger, "a frame failed its check"};
    return false;
  }
  ++frames_received_;
  try {
    if (const std::optional<Message> message = parse_message(body)) {
      incoming_.erase(0, frame_bytes);
      handlers_.on_message(*message);
      return true;
    }
  } catch (const Message::exception&) {  // from a handler that missed a field
  }
  closure_ = Closure{.reason = "a message was not understood; check the versions of Sluice"};
  return false;
}

void SecureConnection::seal_queued() {
  for (std::string& body : std::exchange(unsealed_, {})) {
    outgoing_.append(header_of(frames_sent_, static_cast<Length>(body.size())));
    FrameCipher(*session_key_, role_, frames_sent_++).seal(body);
    outgoing_.append(body);
  }
  flush();
}

// An error is left for receive() to find.
void SecureConnection::flush() {
  if (!outgoing_.empty()) {
    const ssize_t sent = ::send(socket_.get(), outgoing_.data(), outgoing_.size(), MSG_NOSIGNAL);
    if (sent > 0) outgoing_.erase(0, sent);
    if (outgoing_.empty()) outgoing_.shrink_to_fit();
  }
  const bool awaits_room = hanging_up_ || !outgoing_.empty();
  if (awaits_room == awaits_room_) return;
  awaits_room_ = awaits_room;
  loop_.change(socket_.get(), awaits_room ? EPOLLIN | EPOLLOUT : EPOLLIN);
}

}  // namespace sluice::launch
