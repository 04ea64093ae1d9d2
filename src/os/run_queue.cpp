#include "os/run_queue.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <filesystem>
#include <optional>

#include "os/clock.h"
#include "os/file_descriptor.h"
#include "os/process_state.h"

namespace sluice::os {
namespace {

constexpr Duration kReadingInterval = std::chrono::milliseconds(250);

// The words of a short file in /proc. In a `stat` they begin after the name, which may have spaces.
class Words {
 public:
  static constexpr int kState = 0;
  static constexpr int kBirth = 19;

  explicit Words(const char* path) {
    const FileDescriptor file(open(path, O_RDONLY | O_CLOEXEC));
    const ssize_t length = file ? read(file.get(), bytes_.data(), bytes_.size()) : 0;
    text_ = {bytes_.data(), static_cast<std::size_t>(std::max<ssize_t>(length, 0))};
    if (const std::size_t name_end = text_.rfind(") "); name_end != std::string_view::npos) {
      text_.remove_prefix(name_end + 2);
    }
  }
  Words(const Words&) = delete;

  std::string_view at(int index) const {
    std::string_view rest = text_;
    for (; index > 0; --index) {
      const std::size_t space = rest.find(' ');
      if (space == std::string_view::npos) return {};
      rest.remove_prefix(space + 1);
    }
    return rest.substr(0, rest.find(' '));
  }
  std::optional<std::uint64_t> number_at(int index) const {
    const std::string_view word = at(index);
    std::uint64_t number = 0;
    if (std::from_chars(word.begin(), word.end(), number).ec != std::errc{}) return std::nullopt;
    return number;
  }

 private:
  std::array<char, 512> bytes_{};
  std::string_view text_;
};

thread_local Duration waited_for_locks{};

}  // namespace

std::optional<Duration> total_wait_of_this_thread() {
  const std::optional<std::uint64_t> nanoseconds =
      Words("/proc/thread-self/schedstat").number_at(1);
  if (!nanoseconds) return std::nullopt;
  return std::chrono::nanoseconds(*nanoseconds) + waited_for_locks;
}

bool has_runnable_thread(pid_t process) {
  std::error_code error;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", process), error),
       end;
       !error && thread != end; thread.increment(error)) {
    const Words stat((thread->path() / "stat").c_str());
    if (stat.at(Words::kState) == "R") return true;
    if (stat.at(Words::kState) == "T") return false;
  }
  return false;
}

std::uint64_t birth_of_this_process() {
  return Words("/proc/self/stat").number_at(Words::kBirth).value_or(0);
}

std::uint64_t birth_of(pid_t process) {
  return Words(fmt::format("/proc/{}/stat", process).c_str()).number_at(Words::kBirth).value_or(0);
}

bool is_still_running(pid_t process, std::uint64_t birth) {
  return state_of(process).life != ProcessState::Life::kEnded && birth_of(process) == birth;
}

bool is_first_thread_runnable(pid_t process, std::uint64_t birth) {
  std::array<char, 32> path{};
  fmt::format_to_n(path.data(), path.size() - 1, "/proc/{}/stat", process);
  const Words stat(path.data());
  return stat.at(Words::kState) == "R" && stat.number_at(Words::kBirth) == birth;
}

void count_as_wait_for_processor(Duration time) { waited_for_locks += time; }

void RunQueueLog::update(Time now) {
  if (now < newer_.taken_by + kReadingInterval) return;
  older_ = newer_;
  newer_.total = total_wait_of_this_thread().value_or(newer_.total);
  newer_.taken_by = os::now();
  const bool is_first = older_.taken_by == Time{};  // that has all the thread's waits so far
  if (!is_first && newer_.total - older_.total >= kLongWait) long_wait_ended_ = newer_.taken_by;
}

Duration RunQueueLog::waited_since(Time then) const {
  // A reading that was taken after `then` may have the wait in it already.
  const Duration before = (newer_.taken_by <= then ? newer_ : older_).total;
  const Duration counted = total_wait_of_this_thread().value_or(before) - before;
  const bool is_starved = counted >= kLongWait || then < long_wait_ended_ + kCloselyAfterLongWait;
  return std::max(counted, is_starved ? os::now() - then : Duration{});
}

}  // namespace sluice::os
