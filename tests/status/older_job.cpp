// older_job ANSWER: plays the front of a job whose release gives every request that answer.
// With a second argument it refuses to drain any host but that.
#include <sodium.h>

#include <cstdio>

#include "launch/join/join.h"
#include "launch/net/door.h"
#include "launch/status/status_socket.h"

int main(int count, char** arguments) {
  using namespace sluice;
  using namespace sluice::launch;
  if (sodium_init() < 0) return 1;
  os::EventLoop loop;
  std::optional<Door> door;
  const auto answer = [&](Door::Caller caller, const Message& request) {
    const std::string host = request.at(kDrainedHostKey);
    if (count > 2 && !host.empty() && host != arguments[2])
      return door->connection(caller).send({{kRefusalKey, "the job has no such host"}});
    door->connection(caller).send({{kStatusTextKey, arguments[1]}});
  };
  door.emplace(loop, listen_for_status("01dca11e", kKeeperOfHost), kLocalKey, 0,
               Door::Handlers{answer, [](Door::Caller) {}});
  std::puts("listening");
  std::fflush(stdout);
  while (true) loop.run_once(kNever);
}
