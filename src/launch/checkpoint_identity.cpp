#include "launch/checkpoint_identity.h"

#include <fmt/format.h>
#include <unistd.h>

#include <filesystem>
#include <random>

#include "checkpoint/store/checksum.h"
#include "checkpoint/store/desk.h"
#include "checkpoint/store/fingerprint.h"
#include "launch/process/surroundings.h"

namespace sluice::launch {
namespace {

// The ranks compare these with the checkpoint's, whether or not the job has a name.
void describe_inputs(RunOptions& options) {
  constexpr std::size_t kMostWords = 16 * kKiB;  // each job carries them, and a variable is limited
  std::error_code is_gone;
  const std::filesystem::path here = std::filesystem::current_path(is_gone);
  std::vector<std::string> arguments;
  std::vector<std::string> variables;
  const auto add_variables = [&](const std::vector<std::string>& assignments) {
    for (const std::string& each : assignments) {
      if (!each.starts_with("SLUICE_") && !names_temporary_folder(each.substr(0, each.find('='))))
        variables.push_back(each);
    }
    variables.emplace_back();
  };
  add_variables(options.environment);
  for (AppContext& application : options.applications) {
    arguments.insert(arguments.end(), application.command.begin() + 1, application.command.end());
    arguments.emplace_back(":");
    add_variables(application.environment);
    std::string words =
        fmt::format("{}={}{}", checkpoint::kWordsVariable, (here / application.directory).native(),
                    checkpoint::kEndOfWord);
    for (const std::string& word : application.command) {
      if (words.size() + word.size() < kMostWords) (words += word) += checkpoint::kEndOfWord;
    }
    application.environment.push_back(words);
  }
  const std::string& named = options.applications.front().directory;
  const std::string folder = named.starts_with('/') ? "" : here;
  timespec date{};
  clock_gettime(CLOCK_REALTIME, &date);
  options.environment.push_back(fmt::format(
      "{}={} {} {} {} {}", checkpoint::kInputsVariable, checkpoint::fingerprint_of_words(arguments),
      checkpoint::fingerprint_of_words(variables), checkpoint::fingerprint_of_file(STDIN_FILENO),
      folder.empty() ? 0 : checkpoint::fingerprint_of_text(folder),
      date.tv_sec * 1'000'000'000 + date.tv_nsec));
}

}  // namespace

// Inherited variables are left out, since a scheduler gives each run other ones.
void name_launch_for_checkpoints(RunOptions& options) {
  describe_inputs(options);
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
