#include "launch/net/door.h"

#include <gtest/gtest.h>
#include <sodium.h>

#include <deque>

namespace sluice::launch {

// A real caller that is a round trip away: it has connected, and speaks only after the flood.
TEST(Door, AFloodFromElsewhereDoesNotPushOutASlowCaller) {
  ASSERT_GE(sodium_init(), 0);
  os::EventLoop loop;
  bool has_come_in = false;
  Door door(loop, listen_on(loopback_address()), Key{}, 1,
            {[&](Door::Caller, const Message&) { has_come_in = true; }, [](Door::Caller) {}});
  const os::SocketAddress address = with_port(loopback_address(), door.port());
  const auto run_until_idle = [&] {
    while (loop.run_once(Time{}) > 0) continue;
  };

  os::FileDescriptor slow = start_connecting(address);
  loop.run_once(kNever);
  const os::SocketAddress elsewhere = resolve("127.0.0.66", 0);
  std::deque<os::FileDescriptor> flood;
  for (int calls = 0; calls < 600; ++calls) {
    const int fd = flood.emplace_back(socket(AF_INET, SOCK_STREAM, 0)).get();
    ASSERT_EQ(bind(fd, &elsewhere.any, elsewhere.length()), 0);
    ASSERT_EQ(connect(fd, &address.any, address.length()), 0);
    run_until_idle();
  }

  bool is_closed = false;
  SecureConnection connection(loop, std::move(slow), SecureConnection::Role::kCaller, Key{},
                              {[](const Message&) {}, [&](auto) { is_closed = true; }});
  connection.send("hello");
  while (!has_come_in && !is_closed) loop.run_once(kNever);
  EXPECT_TRUE(has_come_in);
}

}  // namespace sluice::launch
