// Links over real sockets on loopback.
#include "agent/network.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include "os/clock.h"
#include "record_stream.h"

namespace sluice::testing {
namespace {

using namespace std::chrono_literals;

os::FileDescriptor listen_on_loopback(int family, os::SocketAddress& address) {
  if (family == AF_INET) {
    address.v4 = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  } else {
    address.v6 = {.sin6_family = AF_INET6, .sin6_addr = IN6ADDR_LOOPBACK_INIT};
  }
  os::FileDescriptor fd(socket(family, SOCK_STREAM, 0));
  socklen_t length = address.length();
  if (bind(fd.get(), &address.any, length) < 0) return {};
  os::checked(listen(fd.get(), SOMAXCONN), "listen");
  os::checked(getsockname(fd.get(), &address.any, &length), "getsockname");
  return fd;
}

// Takes every descriptor that the process may still open.
class DescriptorFamine {
 public:
  DescriptorFamine() {
    getrlimit(RLIMIT_NOFILE, &original_);
    const rlimit lowered{256, original_.rlim_max};
    setrlimit(RLIMIT_NOFILE, &lowered);
    for (int fd; (fd = dup(STDERR_FILENO)) >= 0;) taken_.emplace_back(fd);
  }
  ~DescriptorFamine() { setrlimit(RLIMIT_NOFILE, &original_); }

 private:
  rlimit original_{};
  std::vector<os::FileDescriptor> taken_;
};

class LinkNetwork : public ::testing::Test {
 protected:
  struct Host {
    Host(LinkNetwork& test, NodeId self, os::FileDescriptor listener)
        : network(test.loop, std::move(listener), test.addresses),
          links({.self = self, .nodes = 2}, network, records, os::now()) {
      network.serve(links);
    }
    RecordStream records;
    Network network;
    LinkSet links;
  };

  bool start(int family) {
    os::FileDescriptor first = listen_on_loopback(family, addresses[0]);
    os::FileDescriptor second = listen_on_loopback(family, addresses[1]);
    if (!first || !second) return false;
    a = std::make_unique<Host>(*this, 0, std::move(first));
    b = std::make_unique<Host>(*this, 1, std::move(second));
    return true;
  }

  int turn() {
    Time deadline = os::now() + 10ms;
    for (Host* host : {a.get(), b.get()}) {
      if (!host) continue;
      host->links.advance(os::now());
      deadline = std::min(deadline, host->links.deadline());
    }
    return loop.run_once(deadline);
  }

  template <class Condition>
  bool run_until(Condition condition) {
    const Time give_up = os::now() + 30s;
    while (!condition() && os::now() < give_up) turn();
    return condition();
  }

  void send_from_a(std::size_t bytes) {
    a->links.open(1, LinkWatch::kAlways);
    a->records.send(a->links, 1, bytes);
  }
  bool b_gets_everything() {
    return run_until([&] { return b->records.received[0] == a->records.sent[1]; });
  }

  os::FileDescriptor call_b(std::string_view words) {
    os::FileDescriptor fd(socket(AF_INET, SOCK_STREAM, 0));
    os::checked(connect(fd.get(), &addresses[1].any, addresses[1].length()), "connect");
    send(fd.get(), words.data(), words.size(), MSG_NOSIGNAL);
    return fd;
  }

  void break_connections_to_b() {
    for (int fd = 0; fd < 256; ++fd) {
      os::SocketAddress peer;
      socklen_t length = sizeof peer;
      if (getpeername(fd, &peer.any, &length) < 0) continue;
      if (peer.v4.sin_port == addresses[1].v4.sin_port) shutdown(fd, SHUT_RDWR);
    }
  }

  os::EventLoop loop;
  std::vector<os::SocketAddress> addresses{2};
  std::unique_ptr<Host> a;
  std::unique_ptr<Host> b;
};

TEST_F(LinkNetwork, StreamsBothWaysThroughBrokenConnections) {
  ASSERT_TRUE(start(AF_INET));
  b->links.open(0, LinkWatch::kAlways);
  for (int round = 0; round < 12; ++round) {
    for (int i = 0; i < 150; ++i) {  // more than the sockets hold
      send_from_a(kMaxRecordBytes - i * 101);
      b->records.send(b->links, 0, 8 + i * 53);
    }
    turn();
    if (round % 2) break_connections_to_b();
    ASSERT_TRUE(b_gets_everything());
  }
  ASSERT_TRUE(run_until([&] { return a->links.is_delivered(1) && b->links.is_delivered(0); }));
  EXPECT_EQ(a->records.received[1], b->records.sent[0]);
  EXPECT_GT(a->links.counters().reconnects, 0u);
  EXPECT_EQ(b->links.counters().corrupt_frames, 0u);
}

TEST_F(LinkNetwork, WorksOverIpv6) {
  if (!start(AF_INET6)) GTEST_SKIP() << "this machine has no IPv6 loopback";
  send_from_a(100);
  EXPECT_TRUE(b_gets_everything());
}

TEST_F(LinkNetwork, LastWordsArriveThoughTheSenderLeavesInputUnread) {
  ASSERT_TRUE(start(AF_INET));
  send_from_a(8);
  ASSERT_TRUE(b_gets_everything());
  b->records.send(b->links, 0, 1000);
  b->links.advance(os::now());
  send_from_a(8000);
  a->links.advance(os::now());
  a.reset();
  b->records.send(b->links, 0, 1000);
  EXPECT_TRUE(run_until([&] { return b->records.received[0] == 2; }));
}

TEST_F(LinkNetwork, APeerGetsInThroughACrowdOfStrangers) {
  ASSERT_TRUE(start(AF_INET));
  std::vector<os::FileDescriptor> crowd;
  const std::string garbage(500, 'x');
  for (int i = 0; i < 100; ++i) {
    call_b("");
    call_b(garbage);
    for (int j = 0; j < 4; ++j) crowd.push_back(call_b("s"));
    turn();
  }
  send_from_a(100);
  EXPECT_TRUE(b_gets_everything());
  crowd.clear();
  EXPECT_TRUE(run_until([&] { return b->links.counters().strangers_dropped >= 600; }));
}

TEST_F(LinkNetwork, StrangersGiveUpTheirDescriptorsToPeers) {
  ASSERT_TRUE(start(AF_INET));
  std::vector<os::FileDescriptor> crowd;
  for (int i = 0; i < 10; ++i) crowd.push_back(call_b("s"));
  while (turn() > 0) {
  }
  {
    const DescriptorFamine famine;
    b->links.open(0, LinkWatch::kAlways);
    run_until([&] { return b->links.is_up(0); });
  }
  EXPECT_TRUE(b->links.is_up(0));
}

TEST_F(LinkNetwork, DoesNotSpinWhenOutOfDescriptors) {
  ASSERT_TRUE(start(AF_INET));
  const os::FileDescriptor callers[] = {call_b("s"), call_b("s"), call_b("s")};
  int events = 0;
  {
    const DescriptorFamine famine;
    for (int i = 0; i < 20; ++i) events += turn();
  }
  EXPECT_LE(events, 3);
  send_from_a(100);
  EXPECT_TRUE(b_gets_everything());
}

}  // namespace
}  // namespace sluice::testing
