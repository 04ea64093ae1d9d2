#include "launch/allocation/backlog.h"

#include <unistd.h>

#include <vector>

#include "os/clock.h"

namespace sluice::launch {

void Backlog::fill_from(int pipe, const std::function<void(std::string_view)>& on_arrival) {
  std::vector<char> chunk(64 * kKiB);
  while (true) {
    const ssize_t count = read(pipe, chunk.data(), chunk.size());
    if (count < 0 && errno == EINTR) continue;
    if (count > 0) on_arrival({chunk.data(), static_cast<std::size_t>(count)});
    std::unique_lock lock(mutex_);
    if (count > 0) {
      chunks_.emplace_back(chunk.data(), count);
      bytes_ += count;
    }
    has_ended_ = count <= 0;
    changed_.notify_all();
    if (has_ended_) return;
    changed_.wait(lock, [this] { return bytes_ < limit_; });
  }
}

std::optional<std::string> Backlog::take(Time deadline) {
  std::unique_lock lock(mutex_);
  const auto has_news = [this] { return !chunks_.empty() || has_ended_; };
  if (deadline == kNever) {
    changed_.wait(lock, has_news);
  } else if (!changed_.wait_for(lock, deadline - os::now(), has_news)) {
    return "";
  }
  if (chunks_.empty()) return std::nullopt;
  std::string chunk = std::move(chunks_.front());
  chunks_.pop_front();
  bytes_ -= chunk.size();
  changed_.notify_all();
  return chunk;
}

bool Backlog::is_full() const {
  const std::lock_guard lock(mutex_);
  return bytes_ >= limit_;
}

void Backlog::allow_more(bool is_allowed) {
  const std::lock_guard lock(mutex_);
  if (limit_ == SIZE_MAX) return;
  limit_ = is_allowed ? kRaisedLimit : kUsualLimit;
  changed_.notify_all();
}

void Backlog::lift_limit() {
  const std::lock_guard lock(mutex_);
  limit_ = SIZE_MAX;
  changed_.notify_all();
}

}  // namespace sluice::launch
