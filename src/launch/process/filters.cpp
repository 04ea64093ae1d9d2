#include "launch/process/filters.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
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

struct File {
  std::uint32_t type;
  std::array<std::uint64_t, 3> identity;
  auto operator<=>(const File&) const = default;
};

// It asks no file server, which could keep an agent silent for too long.
std::optional<File> file_at(const fs::path& path) {
  struct statx file {};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, &file) != 0) {
    return std::nullopt;
  }
  return File{file.stx_mode & std::uint32_t{S_IFMT},
              {file.stx_dev_major, file.stx_dev_minor, file.stx_ino}};
}

bool are_same_file(const fs::path& one, const fs::path& other) {
  const std::optional<File> first = file_at(one);
  return first && first == file_at(other);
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
  const std::optional<File> file = file_at(descriptor);
  return file && (file->type == S_IFIFO || file->type == S_IFSOCK) &&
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

bool is_open_for_writing_across_exec(const fs::path& descriptor) {
  std::ifstream facts(descriptor.parent_path().parent_path() / "fdinfo" / descriptor.filename());
  std::string word;
  while (facts >> word && word != "flags:") continue;
  int flags = 0;
  facts >> std::oct >> flags;
  return (flags & O_ACCMODE) != O_RDONLY && (flags & O_CLOEXEC) == 0;
}

bool writes_into(pid_t process, const File& pipe) {
  return any_descriptor(folder_of(process), [&](const fs::path& descriptor) {
    return file_at(descriptor) == pipe && is_open_for_writing_across_exec(descriptor);
  });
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
  const auto is_filter_of_the_rank = [&](pid_t process) {
    return any_descriptor(folder_of(process), [&](const fs::path& input) {
      if (input.filename() == "0" ? !is_piped_stream(input) : !reads_named_pipe(input))
        return false;
      const std::optional<File> pipe = file_at(input);
      return pipe && pipe->type == S_IFIFO &&
             std::ranges::any_of(std::set{child, program, os::state_of(process).parent},
                                 [&](pid_t writer) { return writes_into(writer, *pipe); });
    });
  };
  std::vector<pid_t> filters = os::family_of(child);
  std::erase_if(filters, [&](pid_t process) {
    return process == child || process == program || !is_filter_of_the_rank(process);
  });
  return filters;
}

bool is_background_filter_of(pid_t program, pid_t filter) {
  const pid_t parent = os::state_of(filter).parent;
  const fs::path parents_input = folder_of(parent) / "fd/0";
  return any_descriptor(folder_of(filter), [&](const fs::path& input) {
    const bool is_named = reads_named_pipe(input);
    if (!is_named && input.filename() != "0") return false;
    const std::optional<File> pipe = file_at(input);
    if (!pipe || pipe->type != S_IFIFO || !writes_into(program, *pipe)) return false;
    // The commands of a script share its input, and are its own to judge.
    return is_named ? pipe != file_at(parents_input) : writes_into(parent, *pipe);
  });
}

std::optional<ino_t> unnamed_pipe_of(pid_t process, int descriptor) {
  constexpr std::string_view kPrefix = "pipe:[";
  std::error_code gone;
  const std::string target =
      fs::read_symlink(folder_of(process) / "fd" / std::to_string(descriptor), gone);
  if (!target.starts_with(kPrefix)) return std::nullopt;
  return std::stoull(target.substr(kPrefix.size()));
}

// Only a writing end can tell. We open it in two steps, so that it cannot be a file of the user's.
bool has_no_reader(pid_t process, int descriptor, ino_t pipe) {
  const fs::path theirs = folder_of(process) / "fd" / std::to_string(descriptor);
  const os::FileDescriptor place(open(theirs.c_str(), O_PATH | O_CLOEXEC));
  if (!place || unnamed_pipe_of(getpid(), place.get()) != pipe) return false;
  const std::string ours = fmt::format("/proc/self/fd/{}", place.get());
  const os::FileDescriptor end(open(ours.c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC));
  pollfd state{.fd = end.get()};
  return poll(&state, 1, 0) == 1 && unnamed_pipe_of(process, descriptor) == pipe;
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
