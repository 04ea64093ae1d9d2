#include "launch/process/inherited_inputs.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/inotify.h>
#include <sys/stat.h>

#include <algorithm>
#include <climits>
#include <cstring>
#include <filesystem>
#include <set>

#include "launch/process/pipe.h"
#include "launch/process/private_offsets.h"

namespace sluice::launch {
namespace {

bool is_open_as(int fd, const struct stat& file) {
  struct stat other {};
  return fstat(fd, &other) == 0 && other.st_dev == file.st_dev && other.st_ino == file.st_ino;
}

bool moves_standard_input(int fd, off_t offset) {
  const off_t before = lseek(STDIN_FILENO, 0, SEEK_CUR);
  lseek(fd, offset + 1, SEEK_SET);
  const bool has_moved = lseek(STDIN_FILENO, 0, SEEK_CUR) != before;
  lseek(fd, offset, SEEK_SET);
  return has_moved;
}

std::array<std::int64_t, 3> version_if_writable(int fd) {
  struct stat file {};
  if ((fcntl(fd, F_GETFL) & O_ACCMODE) == O_RDWR) fstat(fd, &file);
  return {file.st_size, file.st_mtim.tv_sec, file.st_mtim.tv_nsec};
}

std::string head_of(int pipe) {
  const Pipe copy;
  std::string head(PIPE_BUF, '\0');
  const bool has_any = tee(pipe, copy.writer.get(), head.size(), SPLICE_F_NONBLOCK) > 0;
  head.resize(has_any ? read(copy.reader.get(), head.data(), head.size()) : 0);
  return head;
}

std::string cannot_repeat(int fd, std::string_view what) {
  return fmt::format(
      "the input on descriptor {} {}, and cannot be read again (name a file instead)", fd, what);
}

}  // namespace

std::vector<int> inheritable_descriptors() {
  std::vector<int> numbers;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int fd = std::stoi(entry.path().filename());
    if (fd > STDERR_FILENO && fcntl(fd, F_GETFD) == 0) numbers.push_back(fd);
  }
  std::ranges::sort(numbers);
  return numbers;
}

InheritedInputs::InheritedInputs(const std::vector<int>& descriptors) {
  for (const int fd : descriptors) {
    struct stat file {};
    if (fstat(fd, &file) != 0 || (fcntl(fd, F_GETFL) & O_ACCMODE) == O_WRONLY ||
        PrivateOffsets::covers(fd) || is_open_as(STDOUT_FILENO, file) ||
        is_open_as(STDERR_FILENO, file)) {
      continue;
    }
    if (S_ISFIFO(file.st_mode) || S_ISSOCK(file.st_mode)) {
      watch(fd, is_open_as(STDIN_FILENO, file));
    } else if (const off_t start = lseek(fd, 0, SEEK_CUR); start >= 0 && !S_ISCHR(file.st_mode)) {
      add_file(fd, start, file);
    }
  }
}

void InheritedInputs::add_file(int fd, off_t start, const struct stat& status) {
  File file{fd, start, is_open_as(STDIN_FILENO, status) && moves_standard_input(fd, start),
            version_if_writable(fd)};
  // Even an empty one, since the ranks may read back what they write.
  file.watch = add_watch(fd, IN_ACCESS);
  file.may_have_been_read = file.watch < 0;
  files_.push_back(file);
}

int InheritedInputs::add_watch(int fd, std::uint32_t event) {
  if (!reads_) reads_ = os::FileDescriptor(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  const std::string name = fmt::format("/proc/self/fd/{}", fd);
  return reads_ ? inotify_add_watch(reads_.get(), name.c_str(), event | IN_ONESHOT) : -1;
}

void InheritedInputs::watch(int fd, bool is_standard_input) {
  // A writer fills the pipe up again, so its level alone would not tell of a read.
  // Our own look into the standard input would count as one.
  const int watch = add_watch(fd, is_standard_input ? IN_OPEN : IN_ACCESS);
  if (watch < 0) {
    obstacle_ = cannot_repeat(fd, fmt::format("cannot be watched ({})", std::strerror(errno)));
  }
  streams_.push_back({fd, watch, bytes_in_pipe(fd), is_standard_input});
}

std::optional<std::string> InheritedInputs::obstacle() {
  if (obstacle_) return obstacle_;
  std::set<int> fired;
  for (inotify_event event{}; reads_ && read(reads_.get(), &event, sizeof event) > 0;)
    fired.insert(event.wd);
  for (Stream& stream : streams_) {
    // recv makes no event, and nor does splice before Linux 6.5.
    const std::size_t before = std::exchange(stream.waiting, bytes_in_pipe(stream.descriptor));
    const std::string head = stream.is_standard_input ? head_of(stream.descriptor) : "";
    const bool has_lost_head = !head.starts_with(std::exchange(stream.head, head));
    if (fired.contains(stream.watch) || has_lost_head || stream.waiting < before)
      obstacle_ = cannot_repeat(stream.descriptor, "has been read");
  }
  for (File& file : files_) {
    file.may_have_been_read |= fired.contains(file.watch);
    if (lseek(file.descriptor, 0, SEEK_CUR) == file.start) continue;
    // Its one offset cannot both go back for the input and stay behind the results.
    if (file.may_have_been_read && version_if_writable(file.descriptor) != file.version)
      obstacle_ = cannot_repeat(file.descriptor, "has been both read and written");
    if (file.is_standard_input)
      obstacle_ = cannot_repeat(file.descriptor, "is also the standard input");
  }
  return obstacle_;
}

void InheritedInputs::forget_standard_input() {
  std::erase_if(files_, [](const File& file) { return file.is_standard_input; });
  std::erase_if(streams_, [](const Stream& stream) { return stream.is_standard_input; });
}

void InheritedInputs::rewind() const {
  for (const File& file : files_) {
    const bool holds_results = version_if_writable(file.descriptor) != file.version;
    if (!file.is_standard_input && !holds_results) lseek(file.descriptor, file.start, SEEK_SET);
  }
}

}  // namespace sluice::launch
