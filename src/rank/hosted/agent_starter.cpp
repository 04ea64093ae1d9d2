#include "rank/hosted/agent_starter.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <link.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <climits>
#include <cstring>
#include <filesystem>
#include <vector>

#include "os/argument_list.h"
#include "pmi/meeting.h"

namespace sluice {
namespace {

namespace fs = std::filesystem;

// The loader's origin is absolute, so the program may have changed its directory since.
fs::path own_executable() {
  Dl_info symbol{};
  void* library = nullptr;
  char directory[PATH_MAX] = {};
  if (dladdr1(reinterpret_cast<void*>(&own_executable), &symbol, &library, RTLD_DL_LINKMAP) == 0 ||
      dlinfo(library, RTLD_DI_ORIGIN, directory) != 0) {
    throw std::runtime_error("the library cannot tell where it is installed");
  }
  const fs::path file = fs::canonical(directory / fs::path(symbol.dli_fname).filename());
  return file.parent_path().parent_path() / "bin" / "sluice";
}

// What is preloaded, such as a profiler, is meant for the program.
std::vector<std::string> agent_environment(const std::string& mapping) {
  std::vector<std::string> entries{
      fmt::format("{}={}", pmi::kSocketVariable, pmi::kLentLauncherSocket),
      fmt::format("{}={}", pmi::kMappingVariable, mapping),
      fmt::format("{}={}", pmi::kProgramVariable, program_invocation_name)};
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view name(*entry, std::strcspn(*entry, "="));
    if (name != "LD_PRELOAD" && name != pmi::kSocketVariable) entries.emplace_back(*entry);
  }
  return entries;
}

os::FileDescriptor out_of_the_way(int fd) {
  return os::FileDescriptor(
      os::checked(fcntl(fd, F_DUPFD_CLOEXEC, pmi::kLentLauncherSocket + 1), "starting the agent"));
}

}  // namespace

os::FileDescriptor start_agent(int launcher_socket, const std::string& mapping) {
  int ends[2];
  os::checked(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends), "starting the agent");
  os::FileDescriptor ours(ends[0]);
  const os::FileDescriptor theirs = out_of_the_way(os::FileDescriptor(ends[1]).get());
  const os::FileDescriptor lent = out_of_the_way(launcher_socket);
  const std::string path = own_executable();
  const std::vector<std::string> arguments{path, pmi::kAgentCommand};
  const std::vector<std::string> environment = agent_environment(mapping);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_adddup2(&actions, theirs.get(), pmi::kFirstRankSocket);
  posix_spawn_file_actions_adddup2(&actions, lent.get(), pmi::kLentLauncherSocket);
  posix_spawn_file_actions_addclosefrom_np(&actions, pmi::kLentLauncherSocket + 1);
  pid_t child = 0;
  const int error =
      posix_spawn(&child, path.c_str(), &actions, nullptr, os::pointers_to(arguments).data(),
                  os::pointers_to(environment).data());
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) throw std::system_error(error, std::generic_category(), "cannot run " + path);
  // It forks and exits at once, so that the program has no child that it does not know of.
  TEMP_FAILURE_RETRY(waitpid(child, nullptr, 0));
  return ours;
}

}  // namespace sluice
