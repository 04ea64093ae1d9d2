// Calls machine 0 at the join's port, as strangers and as holders of the secret that talk nonsense.
// Strangers must learn nothing, and machine 0 must answer or hang up without throwing. Once the
// callers have gone, it must be waiting for the same machines as before they came.
#include <fuzzer/FuzzedDataProvider.h>
#include <sys/socket.h>

#include <list>

#include "base/check.h"
#include "launch/join/join_host.h"
#include "launch/status/status_socket.h"
#include "os/clock.h"

namespace sluice::launch {
namespace {

constexpr std::string_view kCallerMagic = "Sluice2?";
constexpr std::size_t kGreetingBytes = kCallerMagic.size() + KeyExchange::kShareBytes;
constexpr std::size_t kWrongKeyBytes = 4;

class Callers {
 public:
  explicit Callers(FuzzedDataProvider& input) : input_(input) {}

  void step() {
    switch (byte() % 4) {
      case 0:
        return call_as_stranger();
      case 1:
        return call_with(nonsense());
      default:
        return call_with(damaged_application());
    }
  }

  // A hang-up may reach machine 0 after our question. If it never does, libFuzzer times out.
  void leave_and_check() {
    connections_.clear();
    do {
      call_with({{kStatusKey, StatusDetail::kBrief}});
      while (!answer_) loop_.run_once(kNever);
    } while (!answer_->at(kRefusalKey).get<std::string>().ends_with("waits for machines 1-3"));
  }

 private:
  std::uint8_t byte() { return input_.ConsumeIntegral<std::uint8_t>(); }
  std::string bytes() { return input_.ConsumeBytesAsString(byte()); }

  Message nonsense() {
    const std::string packed = bytes();
    const Message parsed = Message::from_msgpack(packed, false, false);
    return parsed.is_discarded() ? Message(packed) : parsed;
  }

  Message damaged_application() {
    Message message = guest_.application;
    message["node"] = byte() % 6 - 1;
    message["attempt"] = std::to_string(byte() % 2);
    if (byte() % 2 == 0) return message;
    Message& object = byte() % 2 == 0 ? message : message["terms"];
    const auto field = std::next(object.begin(), byte() % std::ssize(object));
    if (byte() % 2 == 0) {
      *field = nonsense();
    } else {
      object.erase(field);
    }
    return message;
  }

  // The socket closes with a reset, so that millions of calls leave no ports in TIME_WAIT.
  os::FileDescriptor dial() const {
    os::FileDescriptor socket = start_connecting(with_port(guest_.join_address, host_.port()));
    const linger reset{.l_onoff = 1, .l_linger = 0};
    setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &reset, sizeof reset);
    return socket;
  }

  void run_until_idle() {
    while (loop_.run_once(Time{}) > 0) continue;
  }

  void call_as_stranger() {
    const std::string greeting = std::string(kCallerMagic) + KeyExchange(Key{}).own_share();
    std::string said = greeting.substr(0, byte());
    said += bytes();
    const os::FileDescriptor socket = dial();
    send(socket.get(), said.data(), said.size(), MSG_NOSIGNAL);
    run_until_idle();
    std::array<char, 256> heard{};
    const ssize_t count = recv(socket.get(), heard.data(), heard.size(), 0);
    SLUICE_CHECK(count <= static_cast<ssize_t>(kGreetingBytes + kWrongKeyBytes));
  }

  // Nobody calls gather(), so no answer can be a roster.
  void call_with(const Message& message) {
    answer_.reset();
    const auto on_message = [this](const Message& answer) {
      if (answer.contains(kSeatedKey)) return;
      SLUICE_CHECK(answer.at(kRefusalKey).is_string());
      answer_ = answer;
    };
    const auto on_closed = [](const auto& closure) { SLUICE_CHECK(!closure.wrong_key); };
    SecureConnection& connection =
        connections_.emplace_back(loop_, dial(), SecureConnection::Role::kCaller, guest_.key,
                                  SecureConnection::Handlers{on_message, on_closed});
    connection.send(message);
    if (message.contains("node") && byte() % 4 == 0) connection.send(damaged_application());
    run_until_idle();
  }

  FuzzedDataProvider& input_;
  const RunOptions options_{
      .job = {.shape = {4, 4}},
      .join = JoinOptions{.host = "127.0.0.1", .secret = "secret", .is_by_invitation = true}};
  os::EventLoop loop_;
  JoinHost host_{options_, loop_};
  const Applicant guest_{options_};
  std::list<SecureConnection> connections_;
  std::optional<Message> answer_;
};

}  // namespace
}  // namespace sluice::launch

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  sluice::launch::start_libsodium();
  FuzzedDataProvider input(data, size);
  sluice::launch::Callers callers(input);
  for (int steps = 0; steps < 6 && input.remaining_bytes() > 0; ++steps) callers.step();
  callers.leave_and_check();
  return 0;
}
