#include "launch/process/surroundings.h"

#include <sys/auxv.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <filesystem>

#include "launch/process/errands.h"

namespace sluice::launch {
namespace {

namespace fs = std::filesystem;

std::atomic<bool> is_in_fronts_folder = false;

void do_unless_it_hangs(std::function<void()> errand) {
  Errands work;
  work.add(std::move(errand));
  if (!work.are_done_within(std::chrono::seconds(1))) work.abandon();
}

bool needs_fronts_folder(const RunOptions& options, NodeId machine) {
  for (std::size_t number = 0; number < options.applications.size(); ++number) {
    if (options.runs_application(machine, number) &&
        !options.applications[number].directory.starts_with('/'))
      return true;
  }
  return false;
}

}  // namespace

bool names_temporary_folder(std::string_view name) {
  return name == "TMPDIR" || name == "TMP" || name == "TEMP";
}

bool is_missing_temporary_folder(const std::string& name, const char* value) {
  std::error_code missing;
  return names_temporary_folder(name) && value[0] == '/' && !fs::is_directory(value, missing);
}

void note_folder_and_umask(RunOptions& options) {
  options.directory = options.resolved_directory = fs::current_path();
  const char* const named = std::getenv("PWD");
  if (std::error_code missing; named && named[0] == '/' && fs::equivalent(named, ".", missing))
    options.directory = named;
  options.umask = umask(0);
  umask(options.umask);
}

RunOptions with_folder_as_it_is_now(RunOptions options) {
  if (options.directory.empty()) return options;
  const auto is_same = std::make_shared<std::atomic<bool>>();
  do_unless_it_hangs([is_same, name = options.directory] {
    std::error_code missing;
    *is_same = fs::equivalent(name, ".", missing);
  });
  if (*is_same) return options;
  std::error_code missing;
  const fs::path now = fs::current_path(missing);
  options.directory = options.resolved_directory =
      missing ? options.resolved_directory + " (deleted)" : now.native();
  return options;
}

void hold_fronts_folder(const RunOptions& options) {
  if (options.directory.empty()) return;
  do_unless_it_hangs([names = std::array{options.directory, options.resolved_directory}] {
    for (const std::string& folder : names) {
      is_in_fronts_folder = chdir(folder.c_str()) == 0;
      if (is_in_fronts_folder || errno != ENOENT) return;
    }
  });
}

void take_on_fronts_surroundings(const RunOptions& options, NodeId machine) {
  for (const std::string& entry : options.inherited) {
    const std::string name = entry.substr(0, entry.find('='));
    const char* const value = entry.c_str() + name.size() + 1;
    if (!is_missing_temporary_folder(name, value)) setenv(name.c_str(), value, 1);
  }
  if (options.directory.empty()) return;
  umask(options.umask);
  for (const std::string& folder : {options.directory, options.resolved_directory}) {
    std::error_code missing;
    if (is_in_fronts_folder ? fs::equivalent(folder, ".", missing) : chdir(folder.c_str()) == 0) {
      setenv("PWD", folder.c_str(), 1);
      return;
    }
    if (!is_in_fronts_folder && errno != ENOENT) break;
  }
  if (is_in_fronts_folder) {
    setenv("PWD", fs::current_path().c_str(), 1);  // it has been renamed
    return;
  }
  if (needs_fronts_folder(options, machine))
    throw std::system_error(errno, std::generic_category(), "cannot enter " + options.directory);
}

std::string own_program_as_called() {
  const fs::path real = fs::read_symlink("/proc/self/exe");
  fs::path called = reinterpret_cast<const char*>(getauxval(AT_EXECFN));
  if (const char* const folder = std::getenv("PWD")) called = folder / called;
  called = called.lexically_normal().replace_filename(real.filename());  // it may be mpiexec
  std::error_code missing;
  const bool is_same_folder =
      called.is_absolute() && fs::equivalent(called.parent_path(), real.parent_path(), missing);
  return is_same_folder ? called : real;
}

}  // namespace sluice::launch
