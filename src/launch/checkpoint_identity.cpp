#include "launch/checkpoint_identity.h"

#include <fmt/format.h>

#include <filesystem>
#include <random>

#include "checkpoint/store/checksum.h"
#include "checkpoint/store/desk.h"

namespace sluice::launch {

// Inherited variables are left out, since a scheduler gives each run other ones.
void name_launch_for_checkpoints(RunOptions& options) {
  std::string words = options.is_named_by_scheduler ? "" : options.job_name;
  const auto add = [&](const std::string& word) { (words += '\0') += word; };
  const auto add_variables = [&](const std::vector<std::string>& assignments) {
    for (const std::string& each : assignments) {
      if (!each.starts_with("SLUICE_") && !each.starts_with("TMPDIR=")) add(each);
    }
  };
  add_variables(options.environment);
  for (const AppContext& application : options.applications) {
    for (const std::string& word : application.command) add(word);
    add_variables(application.environment);
    add(application.directory);
  }
  std::error_code is_no_file;  // the shell's `<<` gives one that has been deleted
  const std::filesystem::path input = std::filesystem::canonical("/proc/self/fd/0", is_no_file);
  if (std::filesystem::is_regular_file(input, is_no_file)) add(input);
  options.environment.push_back(fmt::format("{}={:x}:{}", checkpoint::kLaunchVariable,
                                            checkpoint::digest_of(words)[0],
                                            std::random_device()() | 1));
}

void share_run_for_checkpoints(RunOptions& options, const std::string& origin) {
  const auto run = static_cast<std::uint32_t>(checkpoint::digest_of(origin)[0]) | 1;
  for (std::string& each : options.environment) {
    if (each.starts_with(fmt::format("{}=", checkpoint::kLaunchVariable)))
      each = fmt::format("{}:{}", each.substr(0, each.find(':')), run);
  }
}

}  // namespace sluice::launch
