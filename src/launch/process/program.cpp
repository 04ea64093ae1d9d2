#include "launch/process/program.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <sstream>

namespace sluice::launch {
namespace {

namespace fs = std::filesystem;

std::string value_of(const std::vector<std::string>& environment, const std::string& name) {
  const auto found = std::ranges::find_if(
      environment, [&](const std::string& entry) { return entry.starts_with(name + "="); });
  return found == environment.end() ? "" : found->substr(name.size() + 1);
}

bool is_executable(const fs::path& file) {
  std::error_code ignored;
  return fs::is_regular_file(file, ignored) && access(file.c_str(), X_OK) == 0;
}

// Like a shell, and then in the working directory, as other MPI launchers do.
std::string locate(const std::string& name, const std::string& search_path) {
  if (name.find('/') == std::string::npos) {
    std::istringstream directories(search_path.empty() ? "/usr/bin:/bin" : search_path);
    for (std::string directory; std::getline(directories, directory, ':');) {
      if (is_executable(fs::path(directory) / name)) return fs::path(directory) / name;
    }
  }
  if (is_executable(name)) return name;
  const bool exists = access(name.c_str(), F_OK) == 0;
  throw LaunchError(
      exists ? fmt::format("cannot run {}: it is not an executable file; check its mode", name)
             : fmt::format("cannot run {}: program not found; check its path", name),
      kExitNoProgram);
}

}  // namespace

std::string own_library_directory() {
  return fs::read_symlink("/proc/self/exe").parent_path().parent_path() / "lib";
}

Program find_program(const RunOptions& options) {
  std::vector<std::string> environment;
  for (char** entry = environ; *entry != nullptr; ++entry) environment.emplace_back(*entry);
  // This would lead an MPICH in the ranks to the launcher that started us, past our OtherMpiTrap.
  std::erase_if(environment, [](const std::string& entry) { return entry.starts_with("PMI_FD="); });
  for (const std::string& assignment : options.environment) set_variable(environment, assignment);
  if (options.library == Library::kSluice) {
    const std::string rest = value_of(environment, "LD_LIBRARY_PATH");
    set_variable(environment, fmt::format("LD_LIBRARY_PATH={}{}{}", own_library_directory(),
                                          rest.empty() ? "" : ":", rest));
  }
  return {locate(options.command.front(), value_of(environment, "PATH")), options.command,
          environment};
}

void set_variable(std::vector<std::string>& environment, const std::string& assignment) {
  const std::string_view prefix = std::string_view(assignment).substr(0, assignment.find('=') + 1);
  std::erase_if(environment, [&](const std::string& entry) { return entry.starts_with(prefix); });
  environment.push_back(assignment);
}

}  // namespace sluice::launch
