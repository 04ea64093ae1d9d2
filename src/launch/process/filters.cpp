#include "launch/process/filters.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>
#include <iterator>

#include "launch/process/signals.h"
#include "os/clock.h"
#include "os/process_state.h"

namespace sluice::launch {
namespace {

namespace fs = std::filesystem;

constexpr Duration kLookEvery = std::chrono::milliseconds(20);
// One look can miss a process whose parent exits just then, or catch one between two steps.
constexpr int kQuietLooks = 3;

// Rank 0 and its children inherit our own input, which may well be a pipe.
bool is_our_input(const struct stat& file) {
  struct stat input {};
  return fstat(STDIN_FILENO, &input) == 0 && file.st_dev == input.st_dev &&
         file.st_ino == input.st_ino;
}

// Some shells and languages make their pipelines of sockets.
bool is_piped_stream(const fs::path& descriptor) {
  struct stat file {};
  return stat(descriptor.c_str(), &file) == 0 &&
         (S_ISFIFO(file.st_mode) || S_ISSOCK(file.st_mode)) && !is_our_input(file);
}

// Other pipes and sockets prove nothing, since daemons have them too. The mode of the link in /proc
// tells how the file was opened.
bool reads_named_pipe(const fs::path& descriptor) {
  struct stat link {};
  std::error_code gone;
  return lstat(descriptor.c_str(), &link) == 0 && (link.st_mode & S_IRWXU) == (S_IRUSR | S_IXUSR) &&
         fs::read_symlink(descriptor, gone).is_absolute() && is_piped_stream(descriptor);
}

bool is_filter(const fs::path& process) {
  if (std::ranges::any_of(std::array{"fd/0", "fd/1", "fd/2"},
                          [&](const char* stream) { return is_piped_stream(process / stream); })) {
    return true;
  }
  std::error_code gone;
  for (fs::directory_iterator each(process / "fd", gone); each != fs::end(each);
       each.increment(gone)) {
    if (reads_named_pipe(each->path())) return true;
  }
  return false;
}

// Running, waiting for a processor, or waiting for a disk.
bool is_at_work(const fs::path& thread) {
  std::string line;
  std::getline(std::ifstream(thread / "stat"), line, '\0');
  const std::string_view after_name = std::string_view(line).substr(line.rfind(')') + 1);
  return after_name.starts_with(" R") || after_name.starts_with(" D");
}

struct Leftovers {
  pid_t filter = 0;
  bool has_filter_at_work = false;
  pid_t worker = 0;  // any process that is at work

  pid_t unfinished() const { return filter != 0 ? filter : worker; }
};

Leftovers look_at(std::vector<pid_t> unseen) {
  Leftovers found;
  while (!unseen.empty()) {
    const pid_t pid = unseen.back();
    unseen.pop_back();
    const fs::path process = fmt::format("/proc/{}", pid);
    const bool filters = is_filter(process);
    if (filters && found.filter == 0) found.filter = pid;
    std::error_code gone;
    for (fs::directory_iterator thread(process / "task", gone); thread != fs::end(thread);
         thread.increment(gone)) {
      if (is_at_work(thread->path())) {
        found.worker = pid;
        found.has_filter_at_work |= filters;
      }
      std::ifstream children(thread->path() / "children");
      unseen.insert(unseen.end(), std::istream_iterator<pid_t>(children), {});
    }
  }
  return found;
}

std::string describe(pid_t process) {
  return fmt::format("{} (process {})", os::name_of(process), process);
}

}  // namespace

FilterWait wait_for_filters(const Descendants& descendants, Console& console, Duration patience,
                            Time deadline) {
  Time say_at = os::now() + 2 * kLeastFilterPatience;
  int quiet_looks = 0;
  for (int interrupted_by = 0;; interrupted_by = wait_for_interrupt(kLookEvery)) {
    const std::vector<pid_t> children = descendants.of_first_generation();
    const Leftovers left = look_at(children);
    if (left.unfinished() == 0) {
      if (children.empty() || interrupted_by != 0 || ++quiet_looks == kQuietLooks) {
        return {.interrupted_by = interrupted_by};
      }
      continue;
    }
    quiet_looks = 0;
    if (interrupted_by != 0 || patience <= Duration{} || os::now() >= deadline) {
      return {describe(left.unfinished()), interrupted_by};
    }
    if (left.filter != 0 && console.is_writing()) continue;
    if (!left.has_filter_at_work) patience -= kLookEvery;
    if (os::now() >= say_at) {
      say_at = kNever;
      console.say(fmt::format("the ranks have ended; waiting for {}, which may hold their output",
                              describe(left.unfinished())));
    }
  }
}

}  // namespace sluice::launch
