#include "checkpoint/library/identity.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <fstream>
#include <set>
#include <sstream>

#include "checkpoint/library/other_launcher.h"
#include "checkpoint/library/settings.h"
#include "checkpoint/store/checksum.h"
#include "checkpoint/store/desk.h"
#include "checkpoint/store/fingerprint.h"
#include "checkpoint/store/shelf.h"

namespace sluice::checkpoint {
namespace {

constexpr std::array kTaskVariablesOfFormat1{"SLURM_ARRAY_TASK_ID", "PBS_ARRAY_INDEX",
                                             "LSB_JOBINDEX"};
constexpr std::array kOtherTaskVariables{"SGE_TASK_ID",          "PBS_ARRAYID",
                                         "FLUX_JOB_CC",          "AWS_BATCH_JOB_ARRAY_INDEX",
                                         "JOB_COMPLETION_INDEX", "BATCH_TASK_INDEX"};

// Fingerprints of what the launcher was started with.
struct Surroundings {
  std::uint64_t name_of_input = 0;
  std::uint64_t input = kNoFile;
  std::uint64_t folder = 0;
};

std::uint64_t working_directory() {
  std::error_code is_gone;
  return fingerprint_of_text(std::filesystem::current_path(is_gone).native());
}

const std::uint64_t kFolderAtStart = working_directory();

std::uint64_t number_of_job(std::uint64_t kin, std::string_view words) {
  return (kin & kKinBits) | (digest_of(words)[0] & ~kKinBits);
}

// A wrapper may turn one command into many, so the program's own counts as well as the launcher's.
std::uint64_t number_of_command() {
  const std::vector<std::string> command = own_command();
  std::string words;
  for (const std::string& word : command) (words += word) += '\0';
  words.resize(std::min(words.size(), 256 * kKiB));
  words += std::filesystem::current_path().native();
  const std::string launch = variable(kLaunchVariable);
  words += launch.substr(0, launch.find(':'));
  for (const char* name : kTaskVariablesOfFormat1) (words += '\0') += variable(name);
  const Path program = command.empty() ? "" : command.front();
  const Path kin = std::filesystem::current_path() / program.filename();
  return number_of_job(digest_of(kin.native())[0], words);
}

// Outside an array, LSF and Grid Engine set theirs all the same. And where the ranks have different
// ones, the tasks are the machines of one job.
std::string array_task(const Team& team, std::span<const char* const> names) {
  std::string task;
  for (const std::string name : names) {
    const std::string index = variable(name.c_str());
    if (!index.empty() && index != "undefined" && (name != "LSB_JOBINDEX" || index != "0"))
      task += index + ",";
  }
  return team.any(task != team.broadcast(task)) ? "" : task;
}

BatchJob own_batch_job() {
  constexpr std::pair<const char*, const char*> kSchedulers[] = {
      {"SLURM_JOB_ID", "SLURM_RESTART_COUNT"},
      {"LSB_JOBID", "LSB_JOBPID"},
      {"PBS_JOBID", "PBS_JOBCOOKIE"},
      {"AWS_BATCH_JOB_ID", "AWS_BATCH_JOB_ATTEMPT"},
      {"JOB_ID", "RESTARTED"}};
  for (const auto& [id, turn] : kSchedulers) {
    if (variable(id).empty()) continue;
    // Grid Engine does not count, but the name of this folder has the job's first host.
    return {fingerprint_of_text(id + variable(id)),
            fingerprint_of_text(variable(turn) + variable("SGE_JOB_SPOOL_DIR"))};
  }
  return {};
}

// The ranks get only a pipe from it, so it is seen on the machine where the launcher runs.
std::vector<Surroundings> look_at_other_launcher() {
  const pid_t launcher = find_other_launcher();
  if (launcher == 0) return {};
  const Path process = fmt::format("/proc/{}", launcher);
  Surroundings found{.input = fingerprint_of_file(process / "fd/0")};
  std::error_code has_no_name;  // as the file of the shell's `<<` has not
  if (found.input != kNoFile)
    found.name_of_input = fingerprint_of_text(canonical(process / "fd/0", has_no_name).native());
  if (const Path folder = canonical(process / "cwd", has_no_name); !folder.empty())
    found.folder = fingerprint_of_text(folder.native());
  return {found};
}

// What `sluice run` would have put into its own digest. It is empty for most jobs.
std::string describe_other_launch(const Team& team, const Surroundings& launcher) {
  const std::vector<std::uint64_t> all = team.gather_one(fingerprint_of_words(own_command()));
  const std::set<std::uint64_t> commands(all.begin(), all.end());
  if (commands.size() == 1 && launcher.name_of_input == 0) return "";
  return fmt::format("{} < {}", fmt::join(commands, ":"), launcher.name_of_input);
}

// Jobs from different folders may all have moved to one scratch folder.
std::string describe_moves(const Surroundings& launcher) {
  std::set<std::uint64_t> folders{launcher.folder, kFolderAtStart};
  folders.erase(0);
  folders.erase(working_directory());
  return fmt::format("{}", fmt::join(folders, " "));
}

}  // namespace

std::vector<std::string> own_command() {
  std::ifstream file("/proc/self/cmdline");
  std::vector<std::string> words;
  for (std::string word; std::getline(file, word, '\0');) words.push_back(word);
  return words;
}

Identity Identity::find(const Team& team, bool is_under_sluice_run, bool is_first_on_machine) {
  Identity identity;
  const std::string other_task = array_task(team, kOtherTaskVariables);
  const std::string task = array_task(team, kTaskVariablesOfFormat1) + other_task;
  std::string unknown_to_format_1 = other_task;
  std::uint64_t arguments = kNoFile;
  std::uint64_t variables = kNoFile;
  Surroundings launcher;
  if (is_under_sluice_run) {
    std::istringstream(team.broadcast(variable(kInputsVariable))) >> arguments >> variables >>
        launcher.input >> launcher.folder;
    const std::string launch = variable(kLaunchVariable);
    identity.run = number_in(launch.substr(launch.find(':') + 1)).value_or(0);
    identity.attempt = static_cast<std::int32_t>(
        team.broadcast(number_in(variable("SLUICE_ATTEMPT")).value_or(0)));
  } else {
    const std::vector<Surroundings> seen =
        team.gather(is_first_on_machine ? look_at_other_launcher() : std::vector<Surroundings>{});
    if (!seen.empty()) launcher = seen.front();
    unknown_to_format_1 += describe_other_launch(team, launcher);
  }
  unknown_to_format_1 += team.broadcast(describe_moves(launcher));
  identity.launch = {{"the launcher's arguments", arguments},
                     {"--env", variables},
                     {"the array task", fingerprint_of_text(task)},
                     {"the standard input", launcher.input}};
  identity.run = team.broadcast(identity.run != 0 ? identity.run : draw_number());
  const BatchJob batch_job = own_batch_job();
  identity.batch_job = {team.broadcast(batch_job.id), team.broadcast(batch_job.turn)};

  const std::string name = team.broadcast(variable("SLUICE_CHECKPOINT_NAME"));
  identity.is_named = !name.empty();
  std::uint64_t job = 0;
  team.do_together([&] {
    if (team.rank() == 0) job = identity.is_named ? number_of_name(name) : number_of_command();
  });
  identity.job = identity.job_in_format_1 = job = team.broadcast(job);
  if (!identity.is_named && !unknown_to_format_1.empty())
    identity.job = number_of_job(job, fmt::format("{} {}", job, unknown_to_format_1));
  return identity;
}

}  // namespace sluice::checkpoint
