#include "rank/output_streams.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <map>

#include "os/kept_descriptor.h"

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

// 0 for anything but a pipe or a socket.
ino_t pipe_behind(int fd) {
  struct stat file {};
  return fstat(fd, &file) == 0 && (S_ISFIFO(file.st_mode) || S_ISSOCK(file.st_mode)) ? file.st_ino
                                                                                     : 0;
}

struct FirstStreams {
  ino_t output_pipe = pipe_behind(STDOUT_FILENO);
  ino_t error_pipe = pipe_behind(STDERR_FILENO);
  os::KeptDescriptor error{os::FileDescriptor(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, 0))};
};
constinit const FirstStreams* first_streams = nullptr;

}  // namespace

void keep_first_streams() { first_streams = new FirstStreams; }

void release_first_streams() { delete std::exchange(first_streams, nullptr); }

int stream_to_lend(int stream) {
  const ino_t pipe = pipe_behind(stream);
  const bool is_programs = pipe != 0 && first_streams && pipe != first_streams->output_pipe &&
                           pipe != first_streams->error_pipe;
  return is_programs && first_streams->error.is_intact() ? first_streams->error.get() : stream;
}

std::vector<int> output_streams(pid_t launcher) {
  std::vector<int> streams;
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(stream, F_GETFD) == 0) streams.push_back(stream_to_lend(stream));
  }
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
