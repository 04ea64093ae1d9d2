#include "rank/hosted/helper_processes.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <link.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <climits>
#include <cstring>
#include <filesystem>
#include <vector>

#include "os/argument_list.h"
#include "os/resource_limits.h"
#include "pmi/meeting.h"
#include "rank/hosted/sentinel_line.h"
#include "rank/output_streams.h"

namespace sluice {
namespace {

namespace fs = std::filesystem;

// The loader's origin is absolute, so the program may have changed its directory since.
bool find_own_library(std::span<char> path) {
  Dl_info symbol{};
  void* library = nullptr;
  char directory[PATH_MAX] = {};
  if (dladdr1(reinterpret_cast<void*>(&find_own_library), &symbol, &library, RTLD_DL_LINKMAP) ==
          0 ||
      *static_cast<link_map*>(library)->l_name == '\0' ||  // a program has no origin
      dlinfo(library, RTLD_DI_ORIGIN, directory) != 0) {
    return false;
  }
  return std::snprintf(path.data(), path.size(), "%s/%s", directory, basename(symbol.dli_fname)) <
         std::ssize(path);
}

// At once, since in MPI_Init the loader's lock may be with a constructor that waits for that call.
char own_library[PATH_MAX];
const bool kKnowsOwnLibrary = find_own_library(own_library);

fs::path own_executable() {
  // A constructor that runs before ours may call MPI_Init.
  if (!kKnowsOwnLibrary && !find_own_library(own_library)) {
    throw std::runtime_error("the library cannot tell where it is installed");
  }
  const fs::path file = fs::canonical(own_library);
  return file.parent_path().parent_path() / "bin" / "sluice";
}

// What is preloaded, such as a profiler, is meant for the program. So is its socket to a
// launcher, which may be an outer one.
std::vector<std::string> environment_with(const std::vector<std::string>& own) {
  std::vector<std::string> entries = own;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string prefix = std::string(*entry, std::strcspn(*entry, "=")) + "=";
    const auto replaces_it = [&](const std::string& each) { return each.starts_with(prefix); };
    if (prefix != "LD_PRELOAD=" && prefix != "PMI_FD=" && std::ranges::none_of(own, replaces_it)) {
      entries.emplace_back(*entry);
    }
  }
  return entries;
}

os::FileDescriptor out_of_the_way(int fd) {
  return os::FileDescriptor(
      os::checked(fcntl(fd, F_DUPFD_CLOEXEC, pmi::kLentLauncherSocket + 1), "starting a helper"));
}

// Runs `sluice COMMAND`, and returns a socket to it. It also gets `launcher_socket`, if there is
// one.
os::FileDescriptor start_helper(const char* command, int socket_type,
                                const std::vector<std::string>& variables,
                                std::optional<int> launcher_socket) {
  static_assert(pmi::kBridgeSocket == pmi::kFirstRankSocket);
  int ends[2];
  os::checked(socketpair(AF_UNIX, socket_type | SOCK_CLOEXEC, 0, ends), "starting a helper");
  os::FileDescriptor ours(ends[0]);
  const os::FileDescriptor theirs = out_of_the_way(os::FileDescriptor(ends[1]).get());
  const os::FileDescriptor lent =
      launcher_socket ? out_of_the_way(*launcher_socket) : os::FileDescriptor();
  const std::string path = own_executable();
  const std::vector<std::string> arguments{path, command};
  const std::vector<std::string> environment = environment_with(variables);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) {
    if (const int source = stream_to_lend(stream); source != stream)
      posix_spawn_file_actions_adddup2(&actions, source, stream);
  }
  posix_spawn_file_actions_adddup2(&actions, theirs.get(), pmi::kFirstRankSocket);
  // The helper itself closes all higher descriptors.
  if (lent) {
    posix_spawn_file_actions_adddup2(&actions, lent.get(), pmi::kLentLauncherSocket);
  } else {
    posix_spawn_file_actions_addclose(&actions, pmi::kLentLauncherSocket);
  }
  pid_t child = 0;
  const int error =
      posix_spawn(&child, path.c_str(), &actions, nullptr, os::pointers_to(arguments).data(),
                  os::pointers_to(environment).data());
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) os::fail_to_make_process(error, "cannot run " + path);
  // It forks and exits at once, so that the program has no child that it does not know of.
  TEMP_FAILURE_RETRY(waitpid(child, nullptr, 0));
  return ours;
}

}  // namespace

os::FileDescriptor start_agent(const pmi::Client& launcher, const std::string& mapping) {
  std::vector<std::string> variables = launcher.environment();
  variables.insert(variables.end(),
                   {fmt::format("{}={}", pmi::kSocketVariable, pmi::kLentLauncherSocket),
                    fmt::format("{}={}", pmi::kMappingVariable, mapping),
                    fmt::format("{}={}", pmi::kProgramVariable, program_invocation_name),
                    fmt::format("{}={:d}", pmi::kWasStoppedVariable, has_sentinel_had_sigterm())});
  return start_helper(pmi::kAgentCommand, SOCK_SEQPACKET, variables, launcher.socket());
}

os::FileDescriptor start_sentinel(pid_t launcher, std::optional<int> launcher_socket) {
  std::vector<std::string> variables{fmt::format("{}={}", pmi::kLauncherVariable, launcher)};
  if (launcher_socket) {
    variables.push_back(fmt::format("{}={}", pmi::kSocketVariable, pmi::kLentLauncherSocket));
  }
  return start_helper(pmi::kSentinelCommand, SOCK_STREAM, variables, launcher_socket);
}

GuardCommand::GuardCommand(pid_t launcher, bool may_stop_wrapper)
    : arguments_{own_executable(), pmi::kGuardCommand},
      environment_(
          environment_with({fmt::format("{}={}", pmi::kLauncherVariable, launcher),
                            fmt::format("{}={:d}", pmi::kMayStopVariable, may_stop_wrapper)})),
      argument_list_(os::pointers_to(arguments_)),
      environment_list_(os::pointers_to(environment_)) {}

void GuardCommand::run_once() {
  if (std::exchange(has_run_, true)) return;
  pid_t child = 0;
  if (posix_spawn(&child, argument_list_[0], nullptr, nullptr, argument_list_.data(),
                  environment_list_.data()) == 0) {
    TEMP_FAILURE_RETRY(waitpid(child, nullptr, 0));
  }
}

os::FileDescriptor start_pmix_bridge() {
  return start_helper(pmi::kBridgeCommand, SOCK_STREAM, {}, std::nullopt);
}

}  // namespace sluice
