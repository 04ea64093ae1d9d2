// join_cost [MACHINES]: what the join costs machine 0, when all the other machines call at once.
//
// Each of them is a process on loopback. No ranks are started and no links are made.
#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include "launch/join/join.h"
#include "launch/join/join_host.h"
#include "launch/net/sockets.h"
#include "launch/process/pipe.h"
#include "os/clock.h"

using namespace sluice;
using namespace sluice::launch;

namespace {

struct Usage {
  double wall_ms = in_seconds(os::now() - Time{}) * 1e3;
  double cpu_ms = 0;
  double peak_mib = 0;

  Usage() {
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    for (const timeval& time : {usage.ru_utime, usage.ru_stime}) {
      cpu_ms += static_cast<double>(time.tv_sec) * 1e3 + static_cast<double>(time.tv_usec) / 1e3;
    }
    peak_mib = static_cast<double>(usage.ru_maxrss) / 1024;
  }
};

[[noreturn]] void become_guest(const RunOptions& options, Pipe& start) {
  start.writer = {};
  char nothing = 0;
  if (read(start.reader.get(), &nothing, 1) != 0) _exit(1);
  os::EventLoop loop;
  join_as_guest(options, loop);
  _exit(0);
}

}  // namespace

int main(int argc, char** argv) {
  const int machines = argc > 1 ? std::atoi(argv[1]) : 1000;
  if (machines < 2) return kExitBadUsage;
  start_libsodium();
  const std::uint16_t port = port_of(local_address(listen_on(loopback_address()).get()));
  // An invited machine takes any port for its links, so the guests do not search for free ones.
  RunOptions options{
      .job = {.shape = {machines, machines}},
      .join = JoinOptions{
          .host = "127.0.0.1", .port = port, .secret = random_text(), .is_by_invitation = true}};
  Pipe start;
  for (NodeId node = 1; node < machines; ++node) {
    if (os::checked(fork(), "starting a guest") != 0) continue;
    options.join->self = node;
    become_guest(options, start);
  }

  os::EventLoop loop;
  const Usage before;
  JoinHost host(options, loop);
  start.writer = {};
  host.gather();
  const Usage after;

  for (int status = 0; wait(&status) > 0;) {
    if (status != 0) return kExitFailure;
  }
  fmt::print(
      "{} machines joined in {:.0f} ms; machine 0 used {:.0f} ms of CPU and {:.1f} MiB more\n",
      machines, after.wall_ms - before.wall_ms, after.cpu_ms - before.cpu_ms,
      after.peak_mib - before.peak_mib);
}
