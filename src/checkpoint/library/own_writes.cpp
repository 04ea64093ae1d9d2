#include "checkpoint/library/own_writes.h"

#include <fcntl.h>
#include <sys/fanotify.h>
#include <sys/inotify.h>
#include <unistd.h>

#include <array>
#include <cstring>

namespace sluice::checkpoint {
namespace {

// The headers of Linux 4 lack these. The kinds of event have inotify's numbers.
constexpr unsigned kReportHandles = 0x200;
constexpr std::uint64_t kWrites = IN_MODIFY | IN_ATTRIB | IN_MOVE_SELF | IN_DELETE_SELF;
constexpr std::size_t kBytesBeforeHandle = sizeof(fanotify_event_metadata) + 12;

// Empty if the file system has none.
std::string handle_of(const Path& path) {
  alignas(file_handle) std::array<char, sizeof(file_handle) + MAX_HANDLE_SZ> bytes{};
  auto* const handle = reinterpret_cast<file_handle*>(bytes.data());
  handle->handle_bytes = MAX_HANDLE_SZ;
  int mount = 0;
  if (name_to_handle_at(AT_FDCWD, path.c_str(), handle, &mount, AT_SYMLINK_FOLLOW) != 0) return "";
  return {bytes.data(), sizeof(file_handle) + handle->handle_bytes};
}

}  // namespace

void OwnWrites::watch(const Path& path, std::uint64_t key) {
  if (queue_.number() < 0) {
    queue_ = os::KeptDescriptor(
        os::FileDescriptor(fanotify_init(kReportHandles | FAN_NONBLOCK | FAN_CLOEXEC, O_RDONLY)));
  }
  if (fanotify_mark(queue_.get(), FAN_MARK_ADD, kWrites, AT_FDCWD, path.c_str()) != 0) return;
  if (std::string handle = handle_of(path); !handle.empty()) keys_.emplace(std::move(handle), key);
}

// A mark can be removed only by its path, whose server may hang. So all go with the last.
void OwnWrites::stop_watching(std::uint64_t key) {
  std::erase_if(keys_, [key](const auto& each) { return each.second == key; });
  if (keys_.empty()) queue_ = {};
}

const std::set<std::uint64_t>& OwnWrites::catch_up() {
  std::array<char, 4096> buffer{};
  for (ssize_t got = 0; (got = read(queue_.get(), buffer.data(), buffer.size())) > 0;) {
    fanotify_event_metadata event{};
    for (ssize_t at = 0; at < got; at += event.event_len) {
      std::memcpy(&event, &buffer[at], sizeof event);
      if (event.pid != getpid() || event.event_len <= kBytesBeforeHandle) continue;
      const std::string_view padded(&buffer[at + kBytesBeforeHandle],
                                    event.event_len - kBytesBeforeHandle);
      for (const auto& [handle, key] : keys_) {
        if (padded.starts_with(handle)) written_.insert(key);
      }
    }
  }
  return written_;
}

}  // namespace sluice::checkpoint
