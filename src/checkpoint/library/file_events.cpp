#include "checkpoint/library/file_events.h"

#include <poll.h>
#include <sys/inotify.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace sluice::checkpoint {
namespace {

// A file that is replaced loses a link, which is one of its attributes.
constexpr std::uint32_t kRemovals = IN_MOVE_SELF | IN_DELETE_SELF;
constexpr std::uint32_t kWrites = IN_MODIFY | IN_ATTRIB | kRemovals;

}  // namespace

void FileEvents::watch(const Path& path, std::uint64_t key) {
  if (queue_.number() < 0)
    queue_ = os::KeptDescriptor(os::FileDescriptor(inotify_init1(IN_NONBLOCK | IN_CLOEXEC)));
  const int watch =
      inotify_add_watch(queue_.get(), path.c_str(), IN_ACCESS | IN_CLOSE_WRITE | kWrites);
  if (watch >= 0) keys_.emplace(watch, key);
}

void FileEvents::stop_watching(std::uint64_t key) {
  const auto found = std::ranges::find(keys_, key, &decltype(keys_)::value_type::second);
  if (found == keys_.end()) return;
  if (keys_.count(found->first) == 1) inotify_rm_watch(queue_.get(), found->first);
  keys_.erase(found);
}

std::vector<std::uint64_t> FileEvents::watched() const {
  std::vector<std::uint64_t> keys;
  keys.reserve(keys_.size());
  for (const auto& [watch, key] : keys_) keys.push_back(key);
  return keys;
}

bool FileEvents::wait() const {
  pollfd queue{.fd = queue_.number(), .events = POLLIN};
  return TEMP_FAILURE_RETRY(poll(&queue, 1, -1)) > 0 && queue_.is_intact();
}

bool FileEvents::catch_up() {
  if (queue_.number() < 0) return false;
  has_missed_some_ |= !queue_.is_intact();
  bool has_writes = false;
  std::array<char, 4096> buffer{};
  for (ssize_t got = 0; (got = read(queue_.get(), buffer.data(), buffer.size())) > 0;) {
    // The events of a file have no name, and so all have one size.
    for (ssize_t at = 0; at < got; at += sizeof(inotify_event)) {
      int watch = 0;
      std::uint32_t mask = 0;
      std::memcpy(&watch, &buffer[at + offsetof(inotify_event, wd)], sizeof watch);
      std::memcpy(&mask, &buffer[at + offsetof(inotify_event, mask)], sizeof mask);
      has_missed_some_ |= (mask & IN_Q_OVERFLOW) != 0;
      has_writes |= (mask & kWrites) != 0;
      for (auto [key, end] = keys_.equal_range(watch); key != end; ++key) {
        if ((mask & IN_ACCESS) != 0) read_.insert(key->second);
        if ((mask & IN_ACCESS) != 0 && !written_.contains(key->second))
          read_first_.insert(key->second);
        if ((mask & kWrites) != 0) written_.insert(key->second);
        if ((mask & (IN_MODIFY | kRemovals)) != 0) modified_.insert(key->second);
        if ((mask & (IN_CLOSE_WRITE | kRemovals)) != 0 && modified_.contains(key->second))
          has_writes |= closed_.insert(key->second).second;
      }
    }
  }
  return has_writes;
}

void FileEvents::skip_reads() {
  const auto before = std::pair(read_, read_first_);
  catch_up();
  std::tie(read_, read_first_) = before;
}

bool FileEvents::was_only_touched(std::uint64_t key) const {
  return !has_missed_some_ && written_.contains(key) && !modified_.contains(key);
}

bool FileEvents::is_being_written(std::uint64_t key) const {
  return modified_.contains(key) && !closed_.contains(key);
}

bool FileEvents::may_have_been_written(std::uint64_t key) const {
  return has_missed_some_ || written_.contains(key);
}

}  // namespace sluice::checkpoint
