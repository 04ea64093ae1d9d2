#include "launch/hosted/rank_lines.h"

#include <fmt/format.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <csignal>

#include "base/quantity.h"
#include "launch/net/keys.h"
#include "launch/net/sockets.h"
#include "launch/run_options.h"
#include "os/clock.h"
#include "os/cpu_set.h"
#include "os/host_name.h"
#include "os/local_socket.h"
#include "os/newer_linux.h"
#include "os/process_state.h"
#include "os/unwanted_sockets.h"
#include "pmi/meeting.h"

namespace sluice::launch {

RankLines::RankLines(const JobShape& shape, NodeId self)
    : first_(shape.first_rank(self)),
      count_(shape.ranks_on(self)),
      name_("sluice-" + random_text()),
      listener_(os::listen_locally(name_)) {}

void RankLines::gather(Duration timeout) {
  const Time deadline = os::now() + timeout;
  admit(os::FileDescriptor(pmi::kFirstRankSocket), deadline);
  while (std::ssize(lines_) < count_) {
    if (os::now() >= deadline || !os::wait_for_input(listener_.get(), deadline)) {
      throw LaunchError(fmt::format("only {} of the {} ranks on {} reached their agent within {}",
                                    lines_.size(), count_, os::host_name(),
                                    format_duration(timeout)));
    }
    admit(os::accept_own_user(listener_.get()), deadline);
  }
  os::discard_socket(std::move(listener_));
}

// Any user can call a socket with an abstract name, so the kernel is asked who it is.
void RankLines::admit(os::FileDescriptor socket, Time deadline) {
  const os::Peer peer = os::peer_of(socket.get());
  RankId rank = -1;
  if (!peer.is_own_user || !os::wait_for_input(socket.get(), deadline)) return;
  if (recv(socket.get(), &rank, sizeof rank, 0) != sizeof rank) return;
  if (rank < first_ || rank >= first_ + count_ || !os::wait_for_input(socket.get(), deadline))
    return;
  std::vector<os::FileDescriptor> streams = os::receive_descriptors(socket.get());
  os::FileDescriptor process = os::open_process(peer.pid);
  lines_.try_emplace(rank,
                     Line{std::move(socket), peer.pid, std::move(process), std::move(streams)});
}

std::vector<pid_t> RankLines::pids() const {
  std::vector<pid_t> pids;
  for (const auto& [rank, line] : lines_) pids.push_back(line.pid);
  return pids;
}

void RankLines::share_their_cores() const {
  os::CpuSet all = os::CpuSet::allowed_to();
  for (const auto& [rank, line] : lines_) all.add(os::CpuSet::allowed_to(line.pid));
  all.confine_calling_thread();
}

void RankLines::welcome(std::vector<int> descriptors, os::EventLoop& loop,
                        const std::function<void(RankId, bool has_died)>& on_left) {
  const pid_t self = getpid();
  signal_at_hang_up(tether_.reader, self, SIGCONT);
  const os::FileDescriptor ranks_end = std::move(tether_.writer);
  descriptors.push_back(ranks_end.get());
  for (const auto& [rank, line] : lines_) {
    const int socket = line.socket.get();
    // If this fails the rank is dead, as the loop will find.
    os::send_descriptors(socket, descriptors);
    // In a PID namespace of its own, a rank would take the number for another process's.
    const pid_t known_as = line.pid != 0 && os::shares_our_pids(line.pid) ? self : 0;
    send(socket, &known_as, sizeof known_as, MSG_NOSIGNAL);
    loop.add(socket, EPOLLIN, [this, &loop, on_left, socket, id = rank](std::uint32_t events) {
      loop.remove(socket);
      lines_.at(id).has_left = true;
      ++left_;
      // A rank that has finalized shuts only its own direction, and waits for our farewell.
      on_left(id, (events & EPOLLHUP) != 0);
    });
  }
}

bool RankLines::would_sigterm_kill_any() const {
  return std::ranges::any_of(lines_, [](const auto& each) {
    const Line& line = each.second;
    return !line.has_left && line.pid != 0 && !os::state_of(line.pid).expects_sigterm;
  });
}

void RankLines::signal_the_rest(int signal) const {
  for (const auto& [rank, line] : lines_) {
    if (line.has_left || line.pid == 0 || os::is_dumping_core(line.pid)) continue;
    if (line.process) {
      syscall(os::kPidfdSendSignal, line.process.get(), signal, nullptr, 0);
    } else {
      kill(line.pid, signal);  // before Linux 5.3
    }
  }
}

void RankLines::say_farewell(char word) const {
  for (const auto& [rank, line] : lines_) {
    send(line.socket.get(), &word, 1, MSG_NOSIGNAL | MSG_DONTWAIT);
  }
}

}  // namespace sluice::launch
