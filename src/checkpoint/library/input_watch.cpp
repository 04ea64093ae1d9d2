#include "checkpoint/library/input_watch.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>
#include <sstream>

#include "checkpoint/library/file_events.h"
#include "checkpoint/library/settings.h"
#include "checkpoint/store/chore.h"
#include "checkpoint/store/fingerprint.h"

namespace sluice::checkpoint {
namespace {

constexpr const char* kLaunchersProgram = "the wrapper";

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

// An argument may lead to a file server that hangs.
std::optional<NamedFile::State> state_of(const Path& path, Duration patience) {
  std::optional<NamedFile::State> state;
  trouble_of([&] {
    state = Chore(path, patience).run([path]() -> NamedFile::State {
      struct stat status {};
      if (stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return {};
      return {
          true, static_cast<std::uint64_t>(status.st_size),
          status.st_mtim.tv_sec % (std::int64_t{1} << 32) * 1'000'000'000 + status.st_mtim.tv_nsec};
    });
  });
  return state;
}

Path locate(const std::string& program) {
  if (program.find('/') != std::string::npos) return program;
  for (const Path folder : split(variable("PATH"), ':')) {
    if (access((folder / program).c_str(), X_OK) == 0) return folder / program;
  }
  return program;
}

struct Command {
  std::uint64_t arguments = 0;
  std::vector<NamedFile> files;
};

Command look_at(const std::vector<std::string>& words, bool is_launchers) {
  if (words.empty()) return {};
  const auto arguments = std::span(words).subspan(1);
  Command command{fingerprint_of_words(arguments)};
  const auto add = [&](std::string name, const Path& path, bool is_program) {
    std::error_code has_no_folder;
    NamedFile file{std::move(name), absolute(path, has_no_folder), is_program, is_program};
    file.state = state_of(file.path, std::chrono::seconds(2));
    if (!file.state || file.state->exists) command.files.push_back(std::move(file));
  };
  if (is_launchers) add(kLaunchersProgram, locate(words.front()), true);
  std::set<std::string> paths;
  for (const std::string& word : arguments)
    std::ranges::copy(paths_in(word), std::inserter(paths, paths.end()));
  paths.erase("");
  for (const std::string& path : paths) {
    const bool is_script = path.ends_with(".py") || path.ends_with(".sh");
    add((is_script ? "the program " : "the file ") + path, path, is_script);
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

struct Start {
  Start() {
    constexpr std::size_t kMostWatches = 64;
    std::set<std::string> names;
    for (const Command* command : {&own, &launchers}) {
      for (const NamedFile& file : command->files) {
        if (is_first_here() && file.state && !file.is_program && names.size() < kMostWatches &&
            names.insert(file.name).second)
          events.watch(file.path, key_of(file.name));
      }
    }
  }

  const Command own = look_at(own_command(), false);
  const Command launchers = look_at(split(variable(kWordsVariable), kEndOfWord), true);
  FileEvents events;
};

// Before the program can change its folder, its arguments or its outputs.
Start& start() {
  static auto* const start = new Start;
  return *start;
}

[[gnu::constructor]] void look_before_main() {
  trouble_of([] { start(); });
}

// With their modes.
std::map<Path, int> files_open_for_writing() {
  std::map<Path, int> files;
  for (const std::string& number : names_in("/proc/self/fd")) {
    const int flags = fcntl(std::stoi(number), F_GETFL);
    if (flags < 0 || (flags & O_ACCMODE) == O_RDONLY) continue;
    std::error_code is_closed;
    files[std::filesystem::read_symlink("/proc/self/fd/" + number, is_closed)] =
        (flags & O_APPEND) != 0 ? O_WRONLY : flags & O_ACCMODE;
  }
  return files;
}

void note_outputs(Inputs& inputs, const std::set<std::uint64_t>& outputs) {
  for (Input& each : inputs) {
    if (outputs.contains(key_of(each.name))) each.digest = Input::kOutput;
  }
}

}  // namespace

std::uint64_t key_of(const std::string& name_of_input) {
  return fingerprint_of_text(name_of_input);
}

InputWatch::InputWatch(const Team& team, const Identity& identity, bool is_under_sluice_run,
                       NodeId machine)
    : team_(team), files_(start().own.files) {
  const Duration patience = patience_for(team.size());
  std::set<std::string> names;
  for (const NamedFile& each : files_) names.insert(each.name);
  for (const NamedFile& each : start().launchers.files) {
    if (is_under_sluice_run && !names.contains(each.name)) files_.push_back(each);
  }
  const NamedFile program{
      "the program", "/proc/self/exe", true, true, false, state_of("/proc/self/exe", patience)};
  std::erase_if(files_, [&](const NamedFile& each) {
    return each.name == kLaunchersProgram && each.state == program.state;
  });
  files_.push_back(program);
  // A wrapper's `<`. What the launcher was given counts already, and may reach the rank as a pipe.
  if (const std::uint64_t own = fingerprint_of_file(STDIN_FILENO);
      own != kNoFile && own != identity.launch.back().digest)
    present_.push_back({"the program's standard input", own});

  std::string silent;
  for (NamedFile& file : files_) {
    if (!file.state) file.state = state_of(file.path, patience);
    if (!file.state) silent = file.path;
  }
  if (silent = team.first_trouble(silent); !silent.empty())
    team.say(silent + " does not answer, and so cannot be compared with another run's");
  std::erase_if(files_, [](const NamedFile& file) { return !file.state || !file.state->exists; });

  std::ranges::copy(identity.launch, std::back_inserter(present_));
  present_.push_back({"the arguments", start().own.arguments});
  const std::size_t first_file = present_.size();
  for (const NamedFile& file : files_) present_.push_back({file.name});
  agree_on_outputs();  // a rank may have written before its machine's watch began
  share_watches(machine);
  const std::vector<std::uint64_t> found = fingerprints();
  start().events.skip_reads();
  for (std::size_t at = first_file, next = 0; at < present_.size(); ++at) {
    if (!outputs_.contains(key_of(present_[at].name))) present_[at].digest = found.at(next++);
  }
  record_ = present_;
}

void InputWatch::share_watches(NodeId machine) {
  struct Watch {
    std::uint64_t key;
    std::int64_t machine;
  };
  std::vector<Watch> own;
  for (const std::uint64_t key : start().events.watched()) own.push_back({key, machine});
  std::set<std::uint64_t> here;
  for (const Watch& each : team_.gather(own)) {
    if (each.machine == machine) here.insert(each.key);
  }
  for (const Watch& each : own) here.erase(each.key);
  for (NamedFile& file : files_) file.is_watched_by_another = here.contains(key_of(file.name));
}

// Most files are the same for thousands of ranks, so one of those reads each for all. Ranks with
// the same list of files are a group, whose first rank speaks for it.
std::vector<std::uint64_t> InputWatch::fingerprints() const {
  struct Pair {
    std::uint64_t file;
    std::uint64_t value;
  };
  std::vector<Pair> own;
  std::string list;
  for (const NamedFile& each : files_) {
    const NamedFile::State state = each.state.value_or(NamedFile::State{});
    std::error_code is_no_link;  // ranks that run different programs all have /proc/self/exe
    const Path target = each.is_program ? read_symlink(each.path, is_no_link) : "";
    const std::string text =
        fmt::format("{} {} {} {} ", each.path.native(), target.native(), state.size, state.date);
    own.push_back({fingerprint_of_text(text)});
    list += text;
  }
  const std::uint64_t group = fingerprint_of_text(list);
  for (Pair& each : own) each.value = group;
  std::vector<RankId> members;
  for (RankId rank = 0; const std::uint64_t each : team_.gather_one(group)) {
    if (each == group) members.push_back(rank);
    ++rank;
  }
  const auto first_values = [&](const std::vector<Pair>& pairs) {
    std::map<std::uint64_t, std::uint64_t> values;
    for (const Pair& each : team_.gather(pairs)) values.emplace(each.file, each.value);
    return values;
  };
  const auto groups = first_values(members.front() == team_.rank() ? own : std::vector<Pair>{});
  std::vector<Pair> read;
  for (std::size_t at = 0; at < own.size(); ++at) {
    const std::uint64_t file = own[at].file;
    if (groups.at(file) != group || members[at % members.size()] != team_.rank()) continue;
    // Each machine may have its own copy of a program, with its own date.
    const std::uint64_t largest = files_[at].is_program ? UINT64_MAX : kLargestFileToRead;
    read.push_back({file, fingerprint_of_file(files_[at].path, largest)});
  }
  const auto digests = first_values(read);
  std::vector<std::uint64_t> found;
  found.reserve(own.size());
  for (const Pair& each : own) found.push_back(digests.at(each.file));
  return found;
}

bool InputWatch::may_have_new_outputs() { return start().events.catch_up(); }

std::vector<std::uint64_t> InputWatch::find_new_outputs() {
  std::vector<std::uint64_t> keys;
  if (std::ranges::all_of(files_, &NamedFile::is_program)) return keys;
  FileEvents& events = start().events;
  events.catch_up();
  const std::vector<std::uint64_t> watched = events.watched();
  std::map<Path, int> open;
  trouble_of([&] { open = files_open_for_writing(); });
  bool is_server_silent = false;
  for (NamedFile& file : files_) {
    if (file.is_program || !file.state) continue;
    const std::uint64_t key = key_of(file.name);
    const auto mode = open.find(file.path.lexically_normal());
    // Fortran opens even its inputs for both. And a write through a mapping is no event.
    const bool is_open = mode != open.end();
    bool is_output = is_open && mode->second == O_WRONLY;
    const bool may_be_ours = std::ranges::count(watched, key) != 0
                                 ? events.may_have_been_written(key)
                                 : !file.is_watched_by_another;
    if (!is_output && (is_open || (may_be_ours && !file.is_input))) {
      const auto now =
          is_server_silent ? std::nullopt : state_of(file.path, patience_for(team_.size()));
      is_server_silent = !now;
      is_output = now && now != file.state;
    }
    if (is_output) keys.push_back(key);
    if (is_output) events.stop_watching(key);
    if (is_output || is_server_silent) file.state.reset();
  }
  untold_outputs_.insert(untold_outputs_.end(), keys.begin(), keys.end());
  return keys;
}

void InputWatch::agree_on_outputs() {
  find_new_outputs();
  for (const std::uint64_t key : team_.gather(std::exchange(untold_outputs_, {}))) {
    if (outputs_.insert(key).second) start().events.stop_watching(key);
  }
  std::erase_if(files_,
                [&](const NamedFile& file) { return outputs_.contains(key_of(file.name)); });
}

void InputWatch::agree_on_inputs() {
  FileEvents& events = start().events;
  std::vector<std::uint64_t> own = events.watched();
  std::erase_if(own, [&](std::uint64_t key) { return !events.was_read(key); });
  const std::vector<std::uint64_t> all = team_.gather(own);
  const std::set<std::uint64_t> read(all.begin(), all.end());
  for (NamedFile& file : files_) file.is_input |= read.contains(key_of(file.name));
  for (const std::uint64_t key : read) events.stop_watching(key);
}

const Inputs& InputWatch::record() {
  agree_on_outputs();
  if (!std::exchange(has_recorded_, true)) agree_on_inputs();
  note_outputs(record_, outputs_);
  return record_;
}

void InputWatch::go_on_from(Inputs recorded) { record_ = std::move(recorded); }

}  // namespace sluice::checkpoint
