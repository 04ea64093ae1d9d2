#include "checkpoint/library/input_watch.h"

#include <fcntl.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <thread>

#include "checkpoint/library/first_readings.h"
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

// A write through a mapping is no event.
std::set<std::string> files_mapped_for_writing() {
  std::set<std::string> paths;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    const std::size_t path_at = line.find('/');
    if (path_at != std::string::npos && line.find(" rw-s ") < path_at)
      paths.insert(line.substr(path_at));
  }
  return paths;
}

bool was_read_first(const NamedFile& file) {
  return !file.is_program && !file.is_watched_by_another &&
         (file.was_read || at_start().events.was_read_before_any_write(key_of(file.input.name)));
}

}  // namespace

InputWatch::InputWatch(const Team& team, const Identity& identity, bool is_under_sluice_run,
                       NodeId machine, bool is_resuming_in_a_restart)
    : team_(team),
      machine_(machine),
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

  for (NamedFile& file : files_) {
    std::error_code is_gone;  // and a long list would take too many calls
    if (files_.size() <= kMostWatches) file.plain_path = canonical(file.path, is_gone);
    if (file.plain_path.empty()) file.plain_path = file.path.lexically_normal();
  }
  const std::vector<NamedFile> all = files_;
  agree_on_outputs();  // a rank may have written before its machine's watch began
  for (const NamedFile& file : all) {
    if (outputs_.contains(key_of(file.input.name))) present_.push_back(file.input);
  }
  share_watches();
  std::map<std::uint64_t, std::uint64_t> first_readings = take_first_readings();
  const std::set<std::uint64_t> edited = find_edits_since_reading();
  group_ = take_fingerprints(team, files_,
                             is_resuming_in_a_restart ? kMostInARestart : kMostBytesToRead);
  if (files_.size() <= kMostWatches) group_ = {};  // or a machine without a watch would be missed
  at_start().events.skip_reads();
  std::string changed;
  for (const NamedFile& file : files_) {
    present_.push_back(file.input);
    // The program may have read other bytes than we have, so no other run is known to have the
    // same.
    const std::uint64_t key = key_of(file.input.name);
    if (!edited.contains(key) || first_readings[key] == file.input.digest) continue;
    present_.back() = {file.input.name, draw_number() | 2};
    changed = file.input.name;
  }
  if (changed = team.first_trouble(changed); !changed.empty())
    team.say(changed +
             " has changed since the job read it, so a rerun will need SLUICE_CHECKPOINT_RESUME");
  record_ = present_;
}

void InputWatch::share_watches() {
  struct Watch {
    std::uint64_t key;
    std::int64_t machine;
  };
  std::vector<Watch> own;
  for (const std::uint64_t key : at_start().events.watched()) own.push_back({key, machine_});
  std::set<std::uint64_t> here;
  for (const Watch& each : team_.gather(own)) {
    if (each.machine == machine_) here.insert(each.key);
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

std::set<std::uint64_t> InputWatch::find_edits_since_reading() const {
  std::set<std::uint64_t> edited;
  for (const NamedFile& file : files_) {
    if (!was_read_first(file)) continue;
    const std::uint64_t key = key_of(file.input.name);
    const auto now = states_of({file.path}, patience_for(team_.size()), 1).front();
    if (!now) break;
    const NamedFile::State& then = file.state.value();
    if (now->inode != then.inode ||
        !(now->is_same(then) || at_start().events.was_only_touched(key)))
      edited.insert(key);
  }
  return edited;
}

std::vector<InputWatch::Claim> InputWatch::find_outputs(Group group) {
  std::vector<Claim> claims;
  if (std::ranges::all_of(files_, &NamedFile::is_program)) return claims;
  FileEvents& events = at_start().events;
  events.catch_up();
  const std::vector<std::uint64_t> watched = events.watched();
  const std::set<std::uint64_t>& own_writes = at_start().own_writes.catch_up();
  std::map<std::string, int> open;
  trouble_of([&] { open = files_open_for_writing(); });
  const std::set<std::string> mapped = files_mapped_for_writing();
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
    // Fortran opens even its inputs for both.
    if (mode != open.end() && mode->second == O_WRONLY) {
      claims.push_back({key, machine_, false});
    } else if (mode != open.end() || mapped.contains(file.plain_path) ||
               (may_be_ours && !file.is_input)) {
      suspects.push_back(&file);
    }
  }
  const std::vector<std::uint64_t> changed = find_changed(suspects);
  for (const NamedFile* file : suspects) {
    const std::uint64_t key = key_of(file->input.name);
    if (std::ranges::count(changed, key) == 0) continue;
    const bool is_proven = own_writes.contains(key) || mapped.contains(file->plain_path);
    claims.push_back({key, machine_, !is_proven});
  }
  return claims;
}

// A rank that has a file open writes to it without closing it. An editor closes or replaces it, and
// another host gives no event.
bool InputWatch::can_refute(const Claim& claim) const {
  const FileEvents& events = at_start().events;
  if (claim.is_presumed == 0 || claim.machine != machine_ ||
      std::ranges::count(events.watched(), claim.key) == 0 || events.is_being_written(claim.key))
    return false;
  return std::ranges::any_of(files_, [&](const NamedFile& file) {
    return (file.is_input || was_read_first(file)) && key_of(file.input.name) == claim.key;
  });
}

void InputWatch::agree_on_outputs() {
  constexpr NodeId kRefuted = -1;
  std::vector<Claim> claims = team_.gather(find_outputs(group_));
  if (std::ranges::any_of(claims, &Claim::is_presumed)) {
    at_start().events.catch_up();
    std::vector<std::size_t> own;
    for (std::size_t at = 0; at < claims.size(); ++at) {
      if (can_refute(claims[at])) own.push_back(at);
    }
    for (const std::size_t at : team_.gather(own)) claims[at].machine = kRefuted;
    std::erase_if(claims, [](const Claim& each) { return each.machine == kRefuted; });
  }
  for (const Claim& each : claims) {
    if (outputs_.insert(each.key).second) {
      at_start().events.stop_watching(each.key);
      at_start().own_writes.stop_watching(each.key);
    }
    marked_.erase(each.key);  // and so its mark stays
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
  for (const std::uint64_t key : read) at_start().own_writes.stop_watching(key);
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
  std::unique_lock lock(mutex_);
  agree_on_outputs();
  if (!std::exchange(has_recorded_, true)) agree_on_inputs();
  const bool has_marks_in_doubt = !marked_.empty();  // as of an edit that was then under way
  for (Input& each : record_) {
    if (outputs_.contains(key_of(each.name))) each.digest = Input::kOutput;
  }
  lock.unlock();
  if (has_marks_in_doubt) update_marks();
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
  std::set<std::uint64_t> found;
  for (const Claim& each : find_outputs(group_.place == 0 ? Group{} : group_)) {
    // We cannot ask the watcher here.
    const auto is_in_doubt = [&](const NamedFile& file) {
      return file.is_watched_by_another && file.is_input && key_of(file.input.name) == each.key;
    };
    if (each.is_presumed == 0 || (!can_refute(each) && std::ranges::none_of(files_, is_in_doubt)))
      found.insert(each.key);
  }
  const std::set<std::uint64_t> before = std::exchange(marked_, std::move(found));
  for (const std::uint64_t key : marked_) {
    if (!before.contains(key)) marker_(key, true);
  }
  for (const std::uint64_t key : before) {
    if (!marked_.contains(key)) marker_(key, false);
  }
}

}  // namespace sluice::checkpoint
