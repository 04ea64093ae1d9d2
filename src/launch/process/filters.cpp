#include "launch/process/filters.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>
#include <iterator>

#include "launch/process/signals.h"
#include "os/clock.h"

namespace sluice::launch {
namespace {

namespace fs = std::filesystem;

constexpr Duration kLookEvery = std::chrono::milliseconds(20);

// Rank 0 and its children inherit our own input, which may well be a pipe.
bool has_a_piped_stream(const fs::path& process) {
  struct stat our_input {};
  fstat(STDIN_FILENO, &our_input);
  return std::ranges::any_of(std::array{"fd/0", "fd/1", "fd/2"}, [&](const char* stream) {
    struct stat file {};
    return stat((process / stream).c_str(), &file) == 0 && S_ISFIFO(file.st_mode) &&
           (file.st_dev != our_input.st_dev || file.st_ino != our_input.st_ino);
  });
}

// Running, waiting for a processor, or waiting for a disk.
bool is_at_work(const fs::path& thread) {
  std::string line;
  std::getline(std::ifstream(thread / "stat"), line, '\0');
  const std::string_view after_name = std::string_view(line).substr(line.rfind(')') + 1);
  return after_name.starts_with(" R") || after_name.starts_with(" D");
}

struct Filters {
  pid_t first = 0;
  bool are_at_work = false;
};

Filters find_filters(const Descendants& descendants) {
  Filters filters;
  std::vector<pid_t> unseen = descendants.of_first_generation();
  while (!unseen.empty()) {
    const pid_t pid = unseen.back();
    unseen.pop_back();
    const fs::path process = fmt::format("/proc/{}", pid);
    const bool is_filter = has_a_piped_stream(process);
    if (is_filter && filters.first == 0) filters.first = pid;
    std::error_code gone;
    for (fs::directory_iterator thread(process / "task", gone); thread != fs::end(thread);
         thread.increment(gone)) {
      filters.are_at_work |= is_filter && is_at_work(thread->path());
      std::ifstream children(thread->path() / "children");
      unseen.insert(unseen.end(), std::istream_iterator<pid_t>(children), {});
    }
  }
  return filters;
}

std::string name_of(pid_t process) {
  std::string name;
  std::getline(std::ifstream(fmt::format("/proc/{}/comm", process)), name);
  return fmt::format("{} (process {})", name, process);
}

}  // namespace

FilterWait wait_for_filters(const Descendants& descendants, Console& console, Duration patience,
                            Time deadline) {
  Time say_at = os::now() + 2 * kLeastFilterPatience;
  for (int interrupted_by = 0;; interrupted_by = wait_for_interrupt(kLookEvery)) {
    Filters filters = find_filters(descendants);
    // One look can miss a process whose parent exits just then.
    if (filters.first == 0) filters = find_filters(descendants);
    if (filters.first == 0) return {.interrupted_by = interrupted_by};
    if (interrupted_by != 0 || patience <= Duration{} || os::now() >= deadline) {
      return {name_of(filters.first), interrupted_by};
    }
    if (console.is_writing()) continue;
    if (!filters.are_at_work) patience -= kLookEvery;
    if (os::now() >= say_at) {
      say_at = kNever;
      console.say(fmt::format("the ranks have ended; waiting for {}, which may hold their output",
                              name_of(filters.first)));
    }
  }
}

}  // namespace sluice::launch
