#include "rank/attachment.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/eventfd.h>

#include <charconv>
#include <cstring>

#include "os/clock.h"

namespace sluice {
namespace {

int number_in(const char* variable) {
  const char* text = std::getenv(variable);
  int number = 0;
  if (!text || std::from_chars(text, text + std::strlen(text), number).ec != std::errc{}) {
    throw std::runtime_error(fmt::format("{} is not as `sluice run` set it", variable));
  }
  return number;
}

os::FileDescriptor inherited(const char* variable) {
  const int fd = number_in(variable);
  os::checked(fcntl(fd, F_SETFD, FD_CLOEXEC),
              "a descriptor from `sluice run` was closed before MPI_Init; keep it open");
  return os::FileDescriptor(fd);
}

}  // namespace

Attachment Attachment::from_environment() {
  if (std::getenv(shm::kRankVariable)) {
    return {shm::Segment(inherited(shm::kSegmentVariable).get()), number_in(shm::kRankVariable),
            inherited(shm::kAgentBellVariable)};
  }
  const shm::MachineFacts alone{.job = {.recovery = RecoveryScope::kLocal}};
  return {shm::Segment(shm::Segment::create(alone).get()), 0, {}};
}

Attachment::Attachment(shm::Segment segment, RankId rank, os::FileDescriptor agent_bell)
    : segment_(std::move(segment)),
      index_(rank - segment_.first_rank()),
      agent_bell_(std::move(agent_bell)) {
  if (index_ < 0 || index_ >= segment_.rank_count()) {
    throw std::runtime_error(fmt::format("rank {} does not belong on this machine", rank));
  }
  if (board().pid.exchange(getpid()) != 0) {
    throw std::runtime_error(
        "each rank can run one MPI program only; use one `sluice run` for each");
  }
}

void Attachment::wake_agent() const {
  std::atomic<bool>& asleep = machine().agent_asleep;
  if (asleep.load() && asleep.exchange(false)) eventfd_write(agent_bell_.get(), 1);
}

void Attachment::tell_agent() const {
  machine().has_news.store(true);
  wake_agent();
}

void Attachment::beat() const { board().heartbeat.store(os::now(), std::memory_order_relaxed); }

}  // namespace sluice
