#include "checkpoint/library/named_files.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <mutex>
#include <numeric>
#include <sstream>

#include "checkpoint/library/first_readings.h"
#include "checkpoint/library/identity.h"
#include "checkpoint/library/settings.h"
#include "checkpoint/store/chore.h"
#include "checkpoint/store/fingerprint.h"

namespace sluice::checkpoint {
namespace {

constexpr std::uint64_t kSmallFile = kMiB;  // it is always read

std::vector<std::string> split(const std::string& text, char end) {
  std::istringstream stream(text);
  std::vector<std::string> parts;
  for (std::string part; std::getline(stream, part, end);) parts.push_back(part);
  return parts;
}

// As in `--model=a`, `in=a,b`, `-fa` and `@a`.
std::vector<std::string> paths_in(const std::string& word) {
  std::vector<std::string> paths = split(word.substr(word.find('=') + 1), ',');
  paths.insert(paths.end(), {word, word.substr(word.find('=') + 1)});
  if (word.starts_with('@')) paths.push_back(word.substr(1));
  if (word.size() > 2 && word[0] == '-' && word[1] != '-') paths.push_back(word.substr(2));
  return paths;
}

std::int64_t in_nanoseconds(const timespec& time) {
  return time.tv_sec % (std::int64_t{1} << 32) * 1'000'000'000 + time.tv_nsec;
}

Path locate(const std::string& program, const Path& folder) {
  if (program.find('/') != std::string::npos) return program;
  for (const Path each : split(variable("PATH"), ':')) {
    if (access((folder / each / program).c_str(), X_OK) == 0) return each / program;
  }
  return program;
}

Command look_at(std::span<const std::string> words, const Path& folder, bool is_launchers) {
  if (words.empty()) return {};
  Command command{fingerprint_of_words(words.subspan(1))};
  const auto add = [&](std::string name, const Path& path, bool is_program) {
    std::error_code has_no_folder;
    command.files.push_back(
        {{std::move(name)}, absolute(folder / path, has_no_folder), is_program});
  };
  if (is_launchers) add(kWrapper, locate(words.front(), folder), true);
  std::set<std::string> paths;
  for (const std::string& word : words.subspan(1))
    std::ranges::copy(paths_in(word), std::inserter(paths, paths.end()));
  paths.erase("");
  for (const std::string& path : paths) {
    const bool is_script = path.ends_with(".py") || path.ends_with(".sh");
    add((is_script ? "the program " : "the file ") + path, path, is_script);
  }
  look_for_states(command.files, kPatienceAtStart);
  std::erase_if(command.files, [](const NamedFile& at) { return at.state && !at.state->exists; });
  return command;
}

// A wrapper may have left the launcher's folder, and may have read the files for its program.
Command look_at_launchers_command() {
  const std::vector<std::string> words = split(variable(kWordsVariable), kEndOfWord);
  if (words.size() < 2) return {};
  std::error_code is_missing;  // this host may have another name for it
  const Path folder = std::filesystem::is_directory(words.front(), is_missing) ? words.front() : "";
  Command command = look_at(std::span(words).subspan(1), folder, true);
  std::uint64_t skipped = 0;
  std::int64_t launched_at = INT64_MAX;
  std::istringstream(variable(kInputsVariable)) >> skipped >> skipped >> skipped >> skipped >>
      launched_at;
  const bool is_first_attempt = variable("SLUICE_ATTEMPT") == "0";  // we read them too
  for (NamedFile& file : command.files) {
    file.was_read = is_first_attempt && file.state &&
                    file.state->read_at > std::max(launched_at, file.state->date);
  }
  return command;
}

// A user has only 128 queues of events on a host, and each gets the events of all processes.
bool is_first_here() {
  for (const char* name : {"MPI_LOCALRANKID", "OMPI_COMM_WORLD_LOCAL_RANK", "SLURM_LOCALID"}) {
    if (!variable(name).empty()) return variable(name) == "0";
  }
  return true;
}

// Before the program can change its folder, its arguments or its outputs.
[[gnu::constructor]] void look_before_main() {
  trouble_of([] { at_start(); });
}

// Reading all that a job names could take as long as the job. The smallest come first.
std::vector<bool> choose_files_to_read(const std::vector<NamedFile>& files,
                                       std::uint64_t most_bytes) {
  std::vector<std::size_t> order(files.size());
  std::iota(order.begin(), order.end(), 0);
  const auto size_of = [&](std::size_t at) {
    return files[at].state.value_or(NamedFile::State{}).size;
  };
  std::ranges::stable_sort(order, {}, size_of);
  std::vector<bool> is_read(files.size());
  std::uint64_t total = 0;
  for (const std::size_t at : order) {
    total += size_of(at);
    is_read[at] = size_of(at) <= kSmallFile || total <= most_bytes;
  }
  return is_read;
}

}  // namespace

// Of a long list, such as `shots/*.sgy image`, the output is most likely the odd one.
Start::Start() : own(look_at(own_command(), "", false)), launchers(look_at_launchers_command()) {
  if (!is_first_here()) return;
  std::map<std::pair<Path, Path>, std::map<std::string, Path>> kinds;
  std::set<std::string> names;
  for (const Command* command : {&own, &launchers}) {
    for (const NamedFile& file : command->files) {
      if (file.state && !file.is_program && names.insert(file.input.name).second)
        kinds[{file.path.parent_path(), file.path.extension()}].emplace(file.input.name, file.path);
    }
  }
  std::multimap<std::size_t, std::pair<std::string, Path>> by_rarity;
  for (const auto& [kind, files] : kinds) {
    for (const auto& file : files) by_rarity.emplace(files.size(), file);
  }
  for (std::size_t count = 0; const auto& [rarity, file] : by_rarity) {
    if (count++ == kMostWatches) break;
    own_writes.watch(file.second, key_of(file.first));
    events.watch(file.second, key_of(file.first));
  }
  const std::vector<std::uint64_t> watched = events.watched();
  std::vector<NamedFile> small;
  for (const Command* command : {&own, &launchers}) {
    std::ranges::copy_if(command->files, std::back_inserter(small), [&](const NamedFile& file) {
      return file.state && file.state->size <= kSmallFile &&
             std::ranges::count(watched, key_of(file.input.name)) != 0;
    });
  }
  start_noting_first_readings(std::move(small));
}

NamedFile::State state_of(const Path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return {};
  return {true, static_cast<std::uint64_t>(status.st_size), in_nanoseconds(status.st_mtim),
          in_nanoseconds(status.st_atim), status.st_ino};
}

Start& at_start() {
  static auto* const start = new Start;
  return *start;
}

std::uint64_t key_of(const std::string& name_of_input) {
  return fingerprint_of_text(name_of_input);
}

std::vector<std::optional<NamedFile::State>> states_of(const std::vector<Path>& paths,
                                                       Duration patience, int most_hangs) {
  struct Answers {
    std::mutex mutex;
    std::vector<NamedFile::State> states;
  };
  std::vector<std::optional<NamedFile::State>> states;
  for (; states.size() < paths.size() && most_hangs > 0; --most_hangs) {
    const auto answers = std::make_shared<Answers>();
    Chore chore(paths[states.size()], patience);
    chore.start([answers, rest = std::vector(paths.begin() + std::ssize(states), paths.end())](
                    Chore::ShowProgress moved) {
      for (const Path& path : rest) {
        const NamedFile::State state = state_of(path);
        const std::scoped_lock lock(answers->mutex);
        answers->states.push_back(state);
        moved();
      }
    });
    chore.wait();
    const std::scoped_lock lock(answers->mutex);
    states.insert(states.end(), answers->states.begin(), answers->states.end());
    states.emplace_back();
  }
  states.resize(paths.size());
  return states;
}

void look_for_states(std::vector<NamedFile>& files, Duration patience) {
  std::vector<Path> paths;
  for (const NamedFile& file : files) {
    if (!file.state) paths.push_back(file.path);
  }
  const auto states = states_of(paths, patience, 2);
  for (std::size_t next = 0; NamedFile & file : files) {
    if (!file.state) file.state = states[next++];
  }
}

// Most files are the same for thousands of ranks, so each part is read by one of those for all.
// Ranks with the same list of files are a group, whose first rank speaks for it.
Group take_fingerprints(const Team& team, std::vector<NamedFile>& files, std::uint64_t most_bytes) {
  struct Claim {
    std::uint64_t file;
    std::uint64_t group;
  };
  struct Reading {
    std::uint64_t file;
    std::uint64_t parts = 0;  // their sum
    std::uint64_t dated = 0;
  };
  const std::vector<bool> is_read = choose_files_to_read(files, most_bytes);
  std::vector<Claim> own;
  std::string list;
  for (const NamedFile& each : files) {
    const NamedFile::State state = each.state.value_or(NamedFile::State{});
    std::error_code is_no_link;  // ranks that run different programs all have /proc/self/exe
    const Path target = each.is_program ? read_symlink(each.path, is_no_link) : "";
    const std::string text = fmt::format("{} {} {} {} {} ", each.path.native(), target.native(),
                                         state.size, state.date, is_read[own.size()]);
    own.push_back({fingerprint_of_text(text)});
    list += text;
  }
  const std::uint64_t group = fingerprint_of_text(list);
  for (Claim& each : own) each.group = group;
  const std::vector<std::uint64_t> groups = team.gather_one(group);
  const std::size_t members = std::ranges::count(groups, group);
  const std::size_t place = std::count(groups.begin(), groups.begin() + team.rank(), group);
  std::map<std::uint64_t, std::uint64_t> readers;
  for (const Claim& each : team.gather(place == 0 ? own : std::vector<Claim>{}))
    readers.emplace(each.file, each.group);

  std::vector<Reading> read;
  const auto read_share = [&] {
    for (std::size_t at = 0; at < files.size(); ++at) {
      const auto found = readers.find(own[at].file);
      if (found->second != group) continue;
      found->second = 0;  // it may have a second name
      const std::uint64_t size = files[at].state.value_or(NamedFile::State{}).size;
      const std::uint64_t first = (place + at) % members;
      Reading reading{own[at].file};
      for (std::uint64_t part = first; is_read[at] && part < parts_of(size); part += members)
        reading.parts += fingerprint_of_part(files[at].path, part);
      if (first == 0 && size > kSmallFile) reading.dated = dated_fingerprint(files[at].path);
      if (reading.parts != 0 || reading.dated != 0) read.push_back(reading);
    }
  };
  if (!with_own_descriptors(read_share)) read_share();
  std::map<std::uint64_t, Reading> sums;
  for (const Reading& each : team.gather(read)) {
    sums[each.file].parts += each.parts;
    sums[each.file].dated += each.dated;
  }
  for (std::size_t at = 0; at < files.size(); ++at) {
    const Reading& sum = sums[own[at].file];
    files[at].input.digest = std::max(sum.parts, Input::kUnread);
    files[at].input.dated = sum.dated;
  }
  return {members, place};
}

}  // namespace sluice::checkpoint
