#include "rank/output_streams.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <map>

namespace sluice {
namespace {

constexpr std::size_t kMostStreams = 4;

struct PipeUse {
  int writing_end = -1;  // the lowest such descriptor, if there is one
};

// By inode. None if the process is hidden from us.
std::map<ino_t, PipeUse> pipes_of(const std::string& process) {
  namespace fs = std::filesystem;
  std::map<ino_t, PipeUse> pipes;
  std::error_code error;
  for (fs::directory_iterator entry(fmt::format("/proc/{}/fd", process), error), end;
       !error && entry != end; entry.increment(error)) {
    const char* path = entry->path().c_str();
    struct stat file {};
    struct stat link {};  // its permissions tell how the file is open
    if (stat(path, &file) != 0 || !S_ISFIFO(file.st_mode) || lstat(path, &link) != 0) continue;
    PipeUse& use = pipes[file.st_ino];
    if ((link.st_mode & S_IWUSR) != 0 && use.writing_end < 0) {
      use.writing_end = std::stoi(entry->path().filename());
    }
  }
  return pipes;
}

}  // namespace

std::vector<int> output_streams(pid_t launcher) {
  std::vector<int> streams{STDOUT_FILENO, STDERR_FILENO};
  std::erase_if(streams, [](int fd) { return fcntl(fd, F_GETFD) != 0; });
  // Not just any pipe: the program may be waiting for one of its own to close.
  const std::map<ino_t, PipeUse> launchers = pipes_of(std::to_string(launcher));
  for (const auto& [pipe, ours] : pipes_of("self")) {
    const auto theirs = launchers.find(pipe);
    const bool launcher_only_reads = theirs != launchers.end() && theirs->second.writing_end < 0;
    if (launcher_only_reads && ours.writing_end > STDERR_FILENO && streams.size() < kMostStreams) {
      streams.push_back(ours.writing_end);
    }
  }
  return streams;
}

}  // namespace sluice
