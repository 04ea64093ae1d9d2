#include "launch/join/success.h"

#include <list>

#include "launch/join/join.h"
#include "launch/net/sockets.h"
#include "launch/process/signals.h"
#include "os/clock.h"
#include "protocol/common/liveness.h"

namespace sluice::launch {

bool is_success_confirmed(const RunOptions& options) try {
  constexpr Duration kPatience = std::chrono::seconds(30);
  const JoinOptions& join = options.join.value();
  os::EventLoop loop;
  bool is_confirmed = false;
  std::size_t open_calls = 0;
  const SecureConnection::Handlers handlers{
      [&](const Message& answer) { is_confirmed = answer.contains(kSuccessKey); },
      [&](const auto&) { --open_calls; }};
  std::list<SecureConnection> calls;
  for (const os::SocketAddress& address : addresses_of(join.host, join.port)) {
    try {
      calls
          .emplace_back(loop, start_connecting(address), SecureConnection::Role::kCaller,
                        join_key(join.secret), handlers)
          .send({{kSuccessKey, join.self}});
      ++open_calls;
    } catch (const std::system_error&) {
      // Another address may do.
    }
  }
  const Time give_up_at = os::now() + kPatience;
  while (!is_confirmed && open_calls > 0 && os::now() < give_up_at && wait_for_interrupt({}) == 0)
    loop.run_once(os::now() + kHeartbeatInterval);
  return is_confirmed;
} catch (const std::runtime_error&) {
  return false;
}

}  // namespace sluice::launch
