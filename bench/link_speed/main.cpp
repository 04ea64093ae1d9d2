// link_speed RECORD_BYTES RECORDS_IN_FLIGHT
// One link between two polling processes on loopback. Each record is answered by one of 8 bytes.
// With one small record in flight that gives the latency; with many large ones, the bandwidth.
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>

#include "agent/network.h"
#include "os/clock.h"

namespace sluice {
namespace {

constexpr std::size_t kAnswerBytes = 8;
constexpr Duration kRunTime = std::chrono::seconds(1);

class Side : LinkListener {
 public:
  Side(NodeId self, os::FileDescriptor listener, std::vector<os::SocketAddress> addresses,
       std::size_t bytes_out, std::size_t bytes_in)
      : peer_(1 - self),
        bytes_in_(bytes_in),
        payload_(bytes_out),
        network_(loop_, std::move(listener), std::move(addresses)),
        links_({.self = self, .nodes = 2}, network_, *this, os::now()) {
    network_.serve(links_);
    links_.open(peer_, LinkWatch::kAlways);
  }

  void send() {
    std::memcpy(links_.append(peer_, payload_.size()).data(), payload_.data(), payload_.size());
  }

  // Returns how many records arrived.
  std::size_t run(Duration length) {
    arrived_ = 0;
    for (Time now = os::now(), end = now + length; now < end; now = os::now()) {
      links_.advance(now);
      loop_.run_once(Time{});
    }
    return arrived_;
  }

 private:
  void on_records(NodeId, ConstBytes records, Time) override {
    for (std::size_t left = records.size(); left > 0; left -= bytes_in_, ++arrived_) send();
  }
  void on_link_up(NodeId) override {}
  void on_link_lost(NodeId, std::string_view, Time) override { std::exit(1); }

  NodeId peer_;
  std::size_t bytes_in_;
  std::vector<std::byte> payload_;
  std::size_t arrived_ = 0;
  os::EventLoop loop_;
  Network network_;
  LinkSet links_;
};

os::FileDescriptor listen_on_loopback(os::SocketAddress& address) {
  address.v4 = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  os::FileDescriptor fd(socket(AF_INET, SOCK_STREAM, 0));
  socklen_t length = address.length();
  os::checked(bind(fd.get(), &address.any, length), "bind");
  os::checked(listen(fd.get(), SOMAXCONN), "listen");
  os::checked(getsockname(fd.get(), &address.any, &length), "getsockname");
  return fd;
}

void measure(std::size_t record_bytes, std::size_t in_flight) {
  std::vector<os::SocketAddress> addresses(2);
  os::FileDescriptor first = listen_on_loopback(addresses[0]);
  os::FileDescriptor second = listen_on_loopback(addresses[1]);
  const pid_t child = os::checked(fork(), "fork");
  if (child == 0) {
    Side(1, std::move(second), addresses, kAnswerBytes, record_bytes).run(10 * kRunTime);
    return;
  }
  Side side(0, std::move(first), addresses, record_bytes, kAnswerBytes);
  for (std::size_t i = 0; i < in_flight; ++i) side.send();
  side.run(kRunTime / 10);
  const double per_second = side.run(kRunTime) / std::chrono::duration<double>(kRunTime).count();
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
  fmt::print("{} x {} B: half a round trip {:.2f} us, {:.0f} MB/s\n", in_flight, record_bytes,
             0.5e6 * in_flight / per_second, per_second * record_bytes / 1e6);
}

}  // namespace
}  // namespace sluice

int main(int argc, char** argv) {
  if (argc != 3) {
    fmt::print(stderr, "usage: link_speed RECORD_BYTES RECORDS_IN_FLIGHT\n");
    return 2;
  }
  sluice::measure(std::stoul(argv[1]), std::stoul(argv[2]));
}
