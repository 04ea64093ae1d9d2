#include "launch/process/filters.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>
#include <map>

#include "launch/process/signals.h"
#include "os/clock.h"
#include "os/process_state.h"
#include "os/process_tree.h"

namespace sluice::launch {
namespace {

namespace fs = std::filesystem;

constexpr Duration kLookEvery = std::chrono::milliseconds(20);
// One look can miss a process whose parent exits just then, or catch one between two steps.
constexpr int kQuietLooks = 3;

fs::path folder_of(pid_t process) { return fmt::format("/proc/{}", process); }

bool are_same_file(const fs::path& one, const fs::path& other) {
  struct stat first {};
  struct stat second {};
  return stat(one.c_str(), &first) == 0 && stat(other.c_str(), &second) == 0 &&
         first.st_dev == second.st_dev && first.st_ino == second.st_ino;
}

template <typename Condition>
bool any_descriptor(const fs::path& process, Condition condition) {
  std::error_code gone;
  for (fs::directory_iterator each(process / "fd", gone); each != fs::end(each);
       each.increment(gone)) {
    if (condition(each->path())) return true;
  }
  return false;
}

// Some shells and languages make their pipelines of sockets. Rank 0 and its children inherit our
// own input, which may well be a pipe.
bool is_piped_stream(const fs::path& descriptor) {
  struct stat file {};
  return stat(descriptor.c_str(), &file) == 0 &&
         (S_ISFIFO(file.st_mode) || S_ISSOCK(file.st_mode)) &&
         !are_same_file(descriptor, "/proc/self/fd/0");
}

// Other pipes and sockets prove nothing, since daemons have them too. Nor does a named pipe that
// all have inherited from us. The mode of the link in /proc tells how the file was opened.
bool reads_named_pipe(const fs::path& descriptor) {
  struct stat link {};
  std::error_code gone;
  return lstat(descriptor.c_str(), &link) == 0 && (link.st_mode & S_IRWXU) == (S_IRUSR | S_IXUSR) &&
         fs::read_symlink(descriptor, gone).is_absolute() && is_piped_stream(descriptor) &&
         !are_same_file(descriptor, "/proc/self/fd" / descriptor.filename());
}

bool is_filter(const fs::path& process) {
  return std::ranges::any_of(
             std::array{"fd/0", "fd/1", "fd/2"},
             [&](const char* stream) { return is_piped_stream(process / stream); }) ||
         any_descriptor(process, reads_named_pipe);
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

// Adds what is unfinished from this child down. False if nothing is.
bool look_below(pid_t child, Leftovers& found) {
  bool is_unfinished = false;
  for (const pid_t pid : os::family_of(child)) {
    const fs::path process = folder_of(pid);
    const bool filters = is_filter(process);
    if (filters && found.filter == 0) found.filter = pid;
    is_unfinished |= filters;
    std::error_code gone;
    for (fs::directory_iterator thread(process / "task", gone); thread != fs::end(thread);
         thread.increment(gone)) {
      if (!is_at_work(thread->path())) continue;
      found.worker = pid;
      found.has_filter_at_work |= filters;
      is_unfinished = true;
    }
  }
  return is_unfinished;
}

// Each child is judged alone and for good, because many monitors are never all asleep at once.
Leftovers look_at(const std::vector<pid_t>& children, std::map<pid_t, int>& quiet_looks_of,
                  std::set<pid_t>& awaited) {
  Leftovers found;
  for (const pid_t child : children) {
    int& quiet_looks = quiet_looks_of[child];
    if (quiet_looks == kQuietLooks) continue;
    quiet_looks = look_below(child, found) ? 0 : quiet_looks + 1;
    if (quiet_looks == 0) awaited.insert(child);
  }
  return found;
}

std::string describe(pid_t process) {
  return fmt::format("{} (process {})", os::name_of(process), process);
}

}  // namespace

std::vector<pid_t> filters_of(pid_t program, pid_t child) {
  const auto carries_its_output = [streams = folder_of(program) / "fd"](const fs::path& input) {
    return are_same_file(input, streams / "1") || are_same_file(input, streams / "2");
  };
  const auto is_its_named_pipe = [&](const fs::path& input) {
    return reads_named_pipe(input) && carries_its_output(input);
  };
  std::vector<pid_t> filters = os::family_of(child);
  std::erase_if(filters, [&](pid_t process) {
    const fs::path input = folder_of(process) / "fd/0";
    return process == program || !((is_piped_stream(input) && carries_its_output(input)) ||
                                   any_descriptor(folder_of(process), is_its_named_pipe));
  });
  return filters;
}

std::set<pid_t> unfinished_children(const Descendants& descendants) {
  std::set<pid_t> unfinished;
  Leftovers found;
  for (const pid_t child : descendants.of_first_generation()) {
    if (look_below(child, found)) unfinished.insert(child);
  }
  return unfinished;
}

FilterWait wait_for_filters(const Descendants& descendants, Console& console, Duration patience,
                            Time deadline, std::set<pid_t>& awaited) {
  Time say_at = os::now() + 2 * kLeastFilterPatience;
  int quiet_looks = 0;
  std::map<pid_t, int> quiet_looks_of;
  for (int interrupted_by = 0;; interrupted_by = wait_for_interrupt(kLookEvery)) {
    const std::vector<pid_t> children = descendants.of_first_generation();
    const Leftovers left = look_at(children, quiet_looks_of, awaited);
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
