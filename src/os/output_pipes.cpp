#include "os/output_pipes.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>

namespace sluice::os {
namespace {

constexpr const char* kVariable = "SLUICE_OUTPUT_PIPES";

std::string identity_of(int fd) {
  struct stat file {};
  fstat(fd, &file);
  return fmt::format("[{}:{}]", file.st_dev, file.st_ino);
}

bool leads_to_a_filter(int stream) {
  struct stat file {};
  return fstat(stream, &file) == 0 && (S_ISFIFO(file.st_mode) || S_ISSOCK(file.st_mode)) &&
         !is_launchers_pipe(stream);
}

bool is_open_in(pid_t process, int stream) {
  std::error_code error;
  const auto ours = std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", stream), error);
  std::filesystem::directory_iterator each(fmt::format("/proc/{}/fd", process), error);
  for (; each != std::filesystem::directory_iterator(); each.increment(error)) {
    if (!ours.empty() && std::filesystem::read_symlink(*each, error) == ours) return true;
  }
  return false;
}

KeptDescriptor hold(int stream) {
  if (!is_launchers_pipe(stream)) return {};
  const std::string path = fmt::format("/proc/self/fd/{}", stream);
  return KeptDescriptor(FileDescriptor(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)));
}

}  // namespace

std::string name_output_pipes(int output, int error) {
  return fmt::format("{}={}{}", kVariable, identity_of(output), identity_of(error));
}

bool is_launchers_pipe(int stream) {
  const char* const pipes = std::getenv(kVariable);
  return pipes && std::string_view(pipes).find(identity_of(stream)) != std::string_view::npos;
}

std::array<KeptDescriptor, 2> hold_output_pipes() {
  return {hold(STDOUT_FILENO), hold(STDERR_FILENO)};
}

bool prints_through_a_filter() {
  return leads_to_a_filter(STDOUT_FILENO) || leads_to_a_filter(STDERR_FILENO);
}

bool may_print_through_a_filter_of(pid_t launcher) {
  return std::ranges::any_of(std::array{STDOUT_FILENO, STDERR_FILENO}, [&](int stream) {
    return leads_to_a_filter(stream) && !is_open_in(launcher, stream);
  });
}

bool has_no_reader(int stream) {
  pollfd state{.fd = stream};
  poll(&state, 1, 0);
  return (state.revents & (POLLERR | POLLHUP)) != 0;
}

}  // namespace sluice::os
