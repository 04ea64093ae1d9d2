#include "launch/net/knock.h"

#include <gtest/gtest.h>

#include "launch/net/sockets.h"
#include "os/clock.h"
#include "os/local_socket.h"

namespace sluice::launch {
namespace {

using namespace std::chrono_literals;

os::SocketAddress address_of_listener(const os::FileDescriptor& listener) {
  os::SocketAddress address{};
  socklen_t length = sizeof address;
  getsockname(listener.get(), &address.any, &length);
  return address;
}

Knock::Answer await_answer(Knock& knock) {
  while (knock.answer() == Knock::Answer::kNone) continue;
  return knock.answer();
}

TEST(Knock, FindsAnOpenPortWhoseOwnerSeesNoCall) {
  const os::FileDescriptor listener = listen_on(loopback_address());
  const Time began = os::now();
  Knock knock(address_of_listener(listener));
  EXPECT_EQ(await_answer(knock), Knock::Answer::kOpen);
  EXPECT_EQ(knock.next_look(), kNever);
  if (os::now() - began > 100ms) GTEST_SKIP() << "this host was too busy to hang up in time";
  EXPECT_FALSE(os::wait_for_input(listener.get(), os::now() + 400ms));
}

TEST(Knock, IsRefusedByAClosedPortUnlessAnotherWayIsOpen) {
  const os::FileDescriptor listener = listen_on(loopback_address());
  const os::SocketAddress closed = with_port(loopback_address(), 1);
  Knock one(closed);
  EXPECT_EQ(await_answer(one), Knock::Answer::kRefused);
  Knock both(Ways{{.to = closed}, {.to = address_of_listener(listener)}});
  while (both.next_look() != kNever) both.answer();
  EXPECT_EQ(both.answer(), Knock::Answer::kOpen);
}

}  // namespace
}  // namespace sluice::launch
