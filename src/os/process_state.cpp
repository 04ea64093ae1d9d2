#include "os/process_state.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <array>
#include <csignal>
#include <fstream>
#include <sstream>
#include <utility>

#include "os/newer_linux.h"

namespace sluice::os {
namespace {

// The kernel's struct pidfd_info, which this C library does not declare.
struct PidfdInfo {
  std::uint64_t mask = 0;
  std::uint64_t cgroup = 0;
  std::uint32_t ids[11] = {};
  std::int32_t wait_status = 0;
};
constexpr std::uint64_t kInfoHasExit = 1 << 3;

std::optional<int> status_from_pidfd(const FileDescriptor& pidfd) {
  PidfdInfo info{.mask = kInfoHasExit};
  if (ioctl(pidfd.get(), _IOWR(0xFF, 11, PidfdInfo), &info) != 0) return std::nullopt;
  return (info.mask & kInfoHasExit) != 0 ? std::optional(info.wait_status) : std::nullopt;
}

// /proc/PID/stat from that field on. Field 2, the name, may itself have spaces.
std::istringstream stat_from_field(pid_t process, int first) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", process)), line, '\0');
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  std::string skipped;
  for (int field = 3; field < first; ++field) fields >> skipped;
  return fields;
}

std::optional<int> status_from_proc(pid_t process) {
  constexpr int kStatusField = 52;
  int status = 0;
  return stat_from_field(process, kStatusField) >> status ? std::optional(status) : std::nullopt;
}

// Calls visit() with the start of each line, which is followed by a zero. False if there was none.
bool for_each_status_line(pid_t process, const auto& visit) {
  std::array<char, 32> path{};
  fmt::format_to_n(path.data(), path.size() - 1, "/proc/{}/status", process);
  const FileDescriptor file(open(path.data(), O_RDONLY | O_CLOEXEC));
  std::array<char, 1024> bytes;
  std::array<char, 320> line;  // enough for an id in each of 32 nested namespaces
  std::size_t length = 0;
  bool has_lines = false;
  for (ssize_t count = 0; file && (count = read(file.get(), bytes.data(), bytes.size())) > 0;) {
    for (const char each : std::string_view(bytes.data(), count)) {
      if (each == '\n') {
        line[length] = '\0';
        visit(std::string_view(line.data(), std::exchange(length, 0)));
        has_lines = true;
      } else if (length < line.size() - 1) {
        line[length++] = each;
      }
    }
  }
  return has_lines;
}

}  // namespace

ProcessState state_of(pid_t process) {
  using Life = ProcessState::Life;
  ProcessState state{Life::kAlive};
  bool is_zombie = false;
  const bool could_be_read = for_each_status_line(process, [&](std::string_view line) {
    if (line.starts_with("State:\tZ")) is_zombie = true;
    // Its parent is collecting it at this moment.
    if (line.starts_with("State:\tX") || line == "Threads:\t0") state.life = Life::kEnded;
    if (line.starts_with("PPid:")) state.parent = std::atoi(line.data() + line.find('\t'));
    if (line.starts_with("TracerPid:")) state.tracer = std::atoi(line.data() + line.find('\t'));
    if (line.starts_with("NSpid:")) state.own_id = std::atoi(line.data() + line.rfind('\t'));
    if (line.starts_with("SigCgt:") || line.starts_with("SigBlk:")) {
      const std::uint64_t signals = std::strtoull(line.data() + line.find('\t'), nullptr, 16);
      state.expects_sigterm |= (signals >> (SIGTERM - 1) & 1) != 0;
      (line.starts_with("SigCgt:") ? state.caught_signals : state.blocked_signals) = signals;
    }
    if (line.starts_with("SigIgn:"))
      state.ignored_signals = std::strtoull(line.data() + line.find('\t'), nullptr, 16);
    if (line.starts_with("ShdPnd:"))
      state.pending_signals = std::strtoull(line.data() + line.find('\t'), nullptr, 16);
    if (line == "CoreDumping:\t1") state.life = Life::kDumpingCore;
    // A first thread that has exited is a zombie too, while the others run on.
    if (line == "Threads:\t1" && is_zombie) state.life = Life::kEnded;
  });
  if (could_be_read) return state;
  // It may have been collected, even since the opening. But we may just be out of descriptors, or
  // /proc may hide the process.
  return {kill(process, 0) != 0 && errno == ESRCH ? Life::kEnded : Life::kAlive};
}

bool waits_for_a_signal(pid_t process) {
  long call = 0;
  return std::ifstream(fmt::format("/proc/{}/syscall", process)) >> call &&
         call == SYS_rt_sigtimedwait;
}

std::string name_of(pid_t process) {
  std::string name;
  std::getline(std::ifstream(fmt::format("/proc/{}/comm", process)), name);
  return name;
}

std::uint64_t pid_namespace_of(const std::string& process) {
  struct stat file {};
  return stat(fmt::format("/proc/{}/ns/pid", process).c_str(), &file) == 0 ? file.st_ino : 0;
}

bool has_a_program_loaded(pid_t process) {
  constexpr int kEndOfCodeField = 27;  // the kernel sets it after the variables; 1 if it is hidden
  std::size_t end = 0;
  return stat_from_field(process, kEndOfCodeField) >> end && end > 1;
}

std::size_t environment_bytes_of(pid_t process) {
  constexpr int kEnvironmentStartField = 50;
  std::size_t start = 0;
  std::size_t end = 0;
  return stat_from_field(process, kEnvironmentStartField) >> start >> end ? end - start : 0;
}

FileDescriptor open_process(pid_t process) {
  return FileDescriptor(static_cast<int>(syscall(kPidfdOpen, process, 0)));
}

std::optional<int> wait_status_of(pid_t process, const FileDescriptor& pidfd) {
  const std::optional<int> uncollected = status_from_proc(process);
  const std::optional<int> collected = status_from_pidfd(pidfd);
  return collected ? collected : uncollected;
}

}  // namespace sluice::os
