#include "checkpoint/library/input_watch.h"

#include <fcntl.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "checkpoint/library/settings.h"
#include "checkpoint/store/chore.h"
#include "checkpoint/store/fingerprint.h"
#include "os/blocked_signals.h"
#include "os/thread.h"

namespace sluice::checkpoint {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kMostBytesToRead = 16 * 1024 * kMiB;
constexpr std::uint64_t kMostInARestart = 256 * kMiB;  // which resumes in any case

// With their modes.
std::map<std::string, int> files_open_for_writing() {
  std::map<std::string, int> files;
  for (const std::string& number : names_in("/proc/self/fd")) {
    const int flags = fcntl(std::stoi(number), F_GETFL);
    if (flags < 0 || (flags & O_ACCMODE) == O_RDONLY) continue;
    std::error_code is_closed;
    files[std::filesystem::read_symlink("/proc/self/fd/" + number, is_closed)] =
        (flags & O_APPEND) != 0 ? O_WRONLY : flags & O_ACCMODE;
  }
  return files;
}

std::vector<NamedFile> named_files(bool is_under_sluice_run, Duration patience) {
  std::vector<NamedFile> files = at_start().own.files;
  std::map<std::string, std::size_t> places;
  for (const NamedFile& each : files) places.emplace(each.input.name, places.size());
  const auto program = states_of({"/proc/self/exe"}, patience, 1).front();
  for (const NamedFile& each : at_start().launchers.files) {
    if (!is_under_sluice_run) break;
    if (const auto same = places.find(each.input.name); same != places.end()) {
      files[same->second].was_read = each.was_read;
    } else if (each.input.name != kWrapper || !program || !each.state ||
               !each.state->is_same(*program)) {
      files.push_back(each);
    }
  }
  files.push_back({{"the program"}, "/proc/self/exe", true, program});
  return files;
}

bool was_read_first(const NamedFile& file) {
  return !file.is_program && !file.is_watched_by_another &&
         (file.was_read || at_start().events.was_read_before_any_write(key_of(file.input.name)));
}

}  // namespace

InputWatch::InputWatch(const Team& team, const Identity& identity, bool is_under_sluice_run,
                       NodeId machine, bool is_resuming_in_a_restart)
    : team_(team),
      present_(identity.launch),
      files_(named_files(is_under_sluice_run, patience_for(team.size()))) {
  present_.push_back({"the arguments", at_start().own.arguments});
  // A wrapper's `<`. What the launcher was given counts already, and may reach the rank as a pipe.
  if (const std::uint64_t own = fingerprint_of_file(STDIN_FILENO);
      own != kNoFile && own != identity.launch.back().digest)
    present_.push_back({"the program's standard input", own});

  look_for_states(files_, patience_for(team.size()));
  std::string silent;
  for (const NamedFile& file : files_) {
    if (!file.state) silent = file.path;
  }
  if (silent = team.first_trouble(silent); !silent.empty())
    team.say(silent + " does not answer, and so cannot be compared with another run's");
  std::erase_if(files_, [](const NamedFile& file) { return !file.state || !file.state->exists; });

  for (NamedFile& file : files_) file.plain_path = file.path.lexically_normal();
  const std::vector<NamedFile> all = files_;
  const std::set<std::uint64_t> edited = agree_on_edits_since_reading();
  agree_on_outputs();  // a rank may have written before its machine's watch began
  for (const NamedFile& file : all) {
    if (outputs_.contains(key_of(file.input.name))) present_.push_back(file.input);
  }
  share_watches(machine);
  group_ = take_fingerprints(team, files_,
                             is_resuming_in_a_restart ? kMostInARestart : kMostBytesToRead);
  if (files_.size() <= kMostWatches) group_ = {};  // or a machine without a watch would be missed
  at_start().events.skip_reads();
  for (const NamedFile& file : files_) {
    present_.push_back(file.input);
    // The program has read other bytes than we have, so no other run is known to have the same.
    if (edited.contains(key_of(file.input.name)))
      present_.back() = {file.input.name, draw_number() | 2};
  }
  record_ = present_;
}

void InputWatch::share_watches(NodeId machine) {
  struct Watch {
    std::uint64_t key;
    std::int64_t machine;
  };
  std::vector<Watch> own;
  for (const std::uint64_t key : at_start().events.watched()) own.push_back({key, machine});
  std::set<std::uint64_t> here;
  for (const Watch& each : team_.gather(own)) {
    if (each.machine == machine) here.insert(each.key);
  }
  for (const Watch& each : own) here.erase(each.key);
  for (NamedFile& file : files_)
    file.is_watched_by_another = here.contains(key_of(file.input.name));
}

std::vector<std::uint64_t> InputWatch::find_changed(const std::vector<NamedFile*>& files) {
  std::vector<std::uint64_t> keys;
  if (is_server_silent_) return keys;
  std::vector<Path> paths(files.size());
  std::ranges::transform(files, paths.begin(), &NamedFile::path);
  for (std::size_t at = 0; const auto& now : states_of(paths, patience_for(team_.size()), 1)) {
    NamedFile& file = *files[at++];
    is_server_silent_ |= !now;
    if (!now || !file.state || now->is_same(*file.state)) continue;
    // A sync or a checkout may write the same bytes again.
    bool is_same = false;
    if (now->exists && now->size == file.state->size && now->size <= kPartBytes)
      with_own_descriptors(
          [&] { is_same = fingerprint_of_part(file.path, 0) == file.input.digest; });
    if (is_same) {
      file.state = now;
    } else {
      keys.push_back(key_of(file.input.name));
    }
  }
  return keys;
}

std::set<std::uint64_t> InputWatch::agree_on_edits_since_reading() {
  FileEvents& events = at_start().events;
  events.catch_up();
  std::vector<NamedFile*> suspects;
  for (NamedFile& file : files_) {
    if (was_read_first(file) && events.may_have_been_written(key_of(file.input.name)))
      suspects.push_back(&file);
  }
  const std::vector<std::uint64_t> all = team_.gather(find_changed(suspects));
  std::set<std::uint64_t> edited(all.begin(), all.end());
  for (NamedFile& file : files_) file.was_read |= edited.contains(key_of(file.input.name));
  return edited;
}

std::vector<std::uint64_t> InputWatch::find_outputs(Group group) {
  std::vector<std::uint64_t> keys;
  if (std::ranges::all_of(files_, &NamedFile::is_program)) return keys;
  FileEvents& events = at_start().events;
  events.catch_up();
  const std::vector<std::uint64_t> watched = events.watched();
  const std::set<std::uint64_t>& own_writes = at_start().own_writes.catch_up();
  std::map<std::string, int> open;
  trouble_of([&] { open = files_open_for_writing(); });
  std::vector<NamedFile*> suspects;
  for (NamedFile& file : files_) {
    if (file.is_program) continue;
    const std::uint64_t key = key_of(file.input.name);
    const auto mode = open.find(file.plain_path);
    const bool may_have_changed_here =
        std::ranges::count(watched, key) != 0
            ? events.may_have_been_written(key)
            : !file.is_watched_by_another && key % group.members == group.place;
    const bool may_be_ours =
        own_writes.contains(key) || (may_have_changed_here && !was_read_first(file));
    // Fortran opens even its inputs for both. And a write through a mapping is no event.
    if (mode != open.end() && mode->second == O_WRONLY) {
      keys.push_back(key);
    } else if (mode != open.end() || (may_be_ours && !file.is_input)) {
      suspects.push_back(&file);
    }
  }
  std::ranges::copy(find_changed(suspects), std::back_inserter(keys));
  return keys;
}

void InputWatch::agree_on_outputs() {
  for (const std::uint64_t key : team_.gather(find_outputs(group_))) {
    if (outputs_.insert(key).second) at_start().events.stop_watching(key);
    marked_.erase(key);  // and so its mark stays
  }
  std::erase_if(files_,
                [&](const NamedFile& file) { return outputs_.contains(key_of(file.input.name)); });
}

void InputWatch::agree_on_inputs() {
  FileEvents& events = at_start().events;
  std::vector<std::uint64_t> own;
  for (const NamedFile& file : files_) {
    const std::uint64_t key = key_of(file.input.name);
    if (!file.is_program && !file.is_watched_by_another && (file.was_read || events.was_read(key)))
      own.push_back(key);
  }
  const std::vector<std::uint64_t> all = team_.gather(own);
  const std::set<std::uint64_t> read(all.begin(), all.end());
  for (NamedFile& file : files_) file.is_input |= read.contains(key_of(file.input.name));
  for (Input& each : record_) each.was_read |= read.contains(key_of(each.name));
}

// A run that resumes need not read its inputs again.
void InputWatch::go_on_from(Inputs recorded) {
  const std::scoped_lock lock(mutex_);
  record_ = std::move(recorded);
  std::set<std::string_view> read;
  for (const Input& each : record_) {
    if (each.was_read) read.insert(each.name);
  }
  for (NamedFile& file : files_) file.is_input |= read.contains(file.input.name);
}

const Inputs& InputWatch::record() {
  const std::scoped_lock lock(mutex_);
  agree_on_outputs();
  if (!std::exchange(has_recorded_, true)) agree_on_inputs();
  for (Input& each : record_) {
    if (outputs_.contains(key_of(each.name))) each.digest = Input::kOutput;
  }
  return record_;
}

void InputWatch::keep_marks_with(Marker marker) {
  const std::scoped_lock lock(mutex_);
  marked_.clear();
  if (std::exchange(marker_, std::move(marker)) || at_start().events.watched().empty()) return;
  const os::BlockedSignals blocked({SIGSEGV, SIGBUS});
  trouble_of([&] { os::Thread([this] { trouble_of([this] { follow_events(); }); }).detach(); });
}

void InputWatch::follow_events() {
  FileEvents& events = at_start().events;
  while (events.wait()) {
    std::unique_lock lock(mutex_);
    const bool has_writes = events.catch_up();
    lock.unlock();
    if (has_writes) update_marks();
    std::this_thread::sleep_for(has_writes ? 200ms : 1ms);  // a busy file must not take a core
  }
}

void InputWatch::update_marks() {
  const std::scoped_lock lock(mutex_);
  if (!marker_) return;
  const std::vector<std::uint64_t> found = find_outputs(group_.place == 0 ? Group{} : group_);
  const std::set<std::uint64_t> before = std::exchange(marked_, {found.begin(), found.end()});
  for (const std::uint64_t key : marked_) {
    if (!before.contains(key)) marker_(key, true);
  }
  for (const std::uint64_t key : before) {
    if (!marked_.contains(key)) marker_(key, false);
  }
}

}  // namespace sluice::checkpoint
