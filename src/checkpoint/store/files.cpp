#include "checkpoint/store/files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>

namespace sluice::checkpoint {
namespace {

Path draft_of(const Path& path) { return path.native() + ".draft"; }

}  // namespace

void check_call(long result, const char* doing, const Path& path) {
  if (result >= 0) return;
  const int error = errno;
  throw std::system_error(error, std::generic_category(),
                          fmt::format("cannot {} {}", doing, path.native()));
}

// O_NONBLOCK, since a pipe in a file's place would make us wait for ever. Only a regular file then
// gives EWOULDBLOCK: a file server has a lease on it, which the kernel takes back in time.
os::FileDescriptor open_file(const Path& path, int flags, unsigned mode) {
  os::FileDescriptor file(open(path.c_str(), flags | O_CLOEXEC | O_NONBLOCK, mode));
  if (!file && errno == EWOULDBLOCK)
    file = os::FileDescriptor(TEMP_FAILURE_RETRY(open(path.c_str(), flags | O_CLOEXEC, mode)));
  check_call(file.get(), "open", path);
  return file;
}

void write_fully(int file, ConstBytes bytes, const Path& path) {
  while (!bytes.empty()) {
    const ssize_t written = TEMP_FAILURE_RETRY(write(file, bytes.data(), bytes.size()));
    check_call(written, "write", path);
    bytes = bytes.subspan(written);
  }
}

std::size_t read_fully(int file, Bytes bytes, const Path& path) {
  std::size_t done = 0;
  for (ssize_t got = 1; got > 0 && done < bytes.size(); done += got) {
    got = TEMP_FAILURE_RETRY(read(file, &bytes[done], bytes.size() - done));
    check_call(got, "read", path);
  }
  return done;
}

std::string read_record(const Path& path) {
  constexpr off_t kLongest = 1024 * kMiB;  // what is cut off then fails its checksum
  const os::FileDescriptor file = open_file(path, O_RDONLY);
  struct stat status {};
  check_call(fstat(file.get(), &status), "read", path);
  std::string record(std::min(status.st_size, kLongest), '\0');
  record.resize(read_fully(file.get(), std::as_writable_bytes(std::span(record)), path));
  return record;
}

void draft_record(const Path& path, std::string_view record, Sync sync) {
  expect_size_allowed(record.size(), path);
  const os::FileDescriptor file = open_file(draft_of(path), O_WRONLY | O_CREAT | O_TRUNC);
  write_fully(file.get(), std::as_bytes(std::span(record)), path);
  if (sync == Sync::kYes) check_call(fsync(file.get()), "write", path);
}

void publish_record(const Path& path, Sync sync) {
  check_call(rename(draft_of(path).c_str(), path.c_str()), "write", path);
  if (sync == Sync::kYes) sync_folder(path.parent_path());
}

void make_folder(const Path& path) {
  if (mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST) check_call(-1, "make", path);
}

std::uint64_t longest_file() {
  struct rlimit limit {};
  getrlimit(RLIMIT_FSIZE, &limit);
  return limit.rlim_cur;
}

void expect_size_allowed(std::uint64_t bytes, const Path& path) {
  if (bytes <= longest_file()) return;
  throw std::runtime_error(fmt::format("{} needs more than the {} bytes that `ulimit -f` allows",
                                       path.native(), longest_file()));
}

void sync_file(const Path& path) {
  check_call(fsync(open_file(path, O_RDONLY).get()), "write", path);
}

// Some file systems cannot, and need not.
void sync_folder(const Path& path) {
  const os::FileDescriptor folder = open_file(path, O_RDONLY | O_DIRECTORY);
  if (fsync(folder.get()) != 0 && errno != EINVAL) check_call(-1, "write", path);
}

std::vector<std::string> names_in(const Path& folder) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error))
    names.push_back(entry->path().filename());
  if (error && error != std::errc::no_such_file_or_directory)
    throw std::system_error(error, "cannot read " + folder.native());
  return names;
}

std::vector<std::string> paths_below(const Path& folder) {
  std::vector<std::string> paths;
  for (const auto& each : std::filesystem::recursive_directory_iterator(folder))
    paths.push_back(each.path().lexically_relative(folder));
  std::ranges::sort(paths);
  return paths;
}

// Not remove_all(), which gives up at a folder that the program has made read-only, and at a file
// that another rank has just removed.
void remove_tree(const Path& path) try {
  if (unlink(path.c_str()) == 0 || errno != EISDIR) return;
  chmod(path.c_str(), S_IRWXU);
  for (const std::string& name : names_in(path)) remove_tree(path / name);
  rmdir(path.c_str());
} catch (const std::system_error&) {
  // What is left only takes room, and the next restore tries again.
}

}  // namespace sluice::checkpoint
