#include "mpi/files/transfer/note_folders.h"

#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "mpi/files/transfer/hidden_files.h"

namespace sluice::mpi {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kLabelPrefix = "user.sluice.atomic.";
constexpr std::string_view kNotesLabelPrefix = "user.sluice.atomic-notes.";

// Whoever may make files beside the folder may make them in it. And the close of another opening
// removes it whenever it is empty.
void create_with_its_folder(DiskFile& file) {
  constexpr int kMostTries = 100;
  const fs::path folder = fs::path(file.path()).parent_path();
  for (int tries = 1;; ++tries) {
    if (mkdir(folder.c_str(), S_IRWXU) == 0) {
      if (struct stat above{}; stat(folder.parent_path().c_str(), &above) == 0)
        chmod(folder.c_str(), above.st_mode | S_IRWXU);
    } else if (errno != EEXIST) {
      fail_on_file(folder, errno);
    }
    try {
      return file.open(O_CREAT);
    } catch (const Error&) {
      if (tries == kMostTries) throw;
    }
  }
}

// Usually there is no such folder, and finding that out must not take a descriptor.
std::vector<fs::path> entries_of(const fs::path& folder) {
  std::vector<fs::path> entries;
  std::error_code error;
  if (fs::is_directory(folder, error)) {
    for (fs::directory_iterator entry(folder, error); entry != end(entry); entry.increment(error)) {
      entries.push_back(entry->path());
    }
  }
  if (const int code = error.value();
      code == EMFILE || code == ENFILE || code == ENOMEM || code == EIO)
    fail_on_file(folder, code);
  return entries;
}

std::string prefix_of_labels_for_notes(const DiskFile& disk) {
  return fmt::format("{}{}-", kNotesLabelPrefix, disk.shown_inode());
}

// The files whose notes may lie in this folder, which is called .STEM.atomic.
std::vector<fs::path> namesakes_of(const fs::path& folder) {
  const std::string stem = folder.stem().string().erase(0, 1);
  if (stem.size() < HiddenFiles::kLongestStem) return {folder.parent_path() / stem};
  std::vector<fs::path> files = entries_of(folder.parent_path());
  std::erase_if(files, [&](const fs::path& file) { return HiddenFiles::stem_for(file) != stem; });
  return files;
}

bool is_blank(const std::string& notes) {
  std::ifstream bytes(notes);
  while (bytes.get() == 0) continue;
  return bytes.eof();
}

}  // namespace

NoteFolders::NoteFolders(DiskFile& disk, const fs::path& own_notes)
    : disk_(disk),
      own_(own_notes.parent_path()),
      names_(own_.parent_path() / fmt::format(".{}.{}-names",
                                              disk.local_identity().inode + disk.generation(),
                                              kPurpose)),
      label_of_own_notes_(prefix_of_labels_for_notes(disk) + own_notes.filename().string()) {
  if (!disk.is_usable() || disk.local_identity().inode != 0) return;
  for (const DiskFile::Label& label : disk.labels(prefix_of_labels_for_notes(disk))) {
    const fs::path folder = fs::path(label.text).parent_path();
    if (folder != own_ && folder.native().ends_with(kPurpose)) {
      notes_under_earlier_names_.push_back(label);
    }
  }
}

bool NoteFolders::may_mend(const fs::path& notes) const {
  return std::ranges::none_of(notes_under_earlier_names_, [&](const DiskFile::Label& label) {
    if (label.text != notes) return false;
    return std::ranges::any_of(namesakes_of(notes.parent_path()), [&](const fs::path& original) {
      return getxattr(original.c_str(), label.name.c_str(), nullptr, 0) >= 0 &&
             disk_.is_at(original) != true;
    });
  });
}

// Each opening that is killed leaves its label, and a file has room for only a few dozen. Those
// that lead to no note give way, the oldest first, since it is the least likely to be in use.
void NoteFolders::label_with_own_notes(const std::string& path) const {
  while (!disk_.set_label(label_of_own_notes_, path) && disk_.is_usable()) {
    std::vector<std::pair<fs::file_time_type, std::string>> needless;
    for (const DiskFile::Label& label : disk_.labels(kNotesLabelPrefix)) {
      std::error_code error;
      const fs::file_time_type changed = fs::last_write_time(label.text, error);
      if (error == std::errc::no_such_file_or_directory || is_blank(label.text)) {
        needless.emplace_back(changed, label.name);
      }
    }
    if (needless.empty() || !disk_.remove_label(std::ranges::min(needless).second)) return;
  }
}

void NoteFolders::create(DiskFile& notes) const {
  create_with_its_folder(notes);
  if (disk_.local_identity().inode == 0) label_with_own_notes(notes.path());
  put_up_signposts();
}

// A full disk, or one without attributes, is no reason to refuse atomic mode.
void NoteFolders::put_up_signposts() const {
  if (disk_.local_identity().inode == 0) return;
  disk_.set_label(own_label(), own_);
  try {
    DiskFile name(disk_, names_ / own_.filename());
    create_with_its_folder(name);
  } catch (const Error&) {  // the notes are still found under the file's name
  }
}

// Machines may know the folder by different paths.
std::string NoteFolders::own_label() const {
  struct stat folder {};
  stat(own_.c_str(), &folder);
  return fmt::format("{}{}", kLabelPrefix, folder.st_ino);
}

void NoteFolders::remove_own_if_empty() const {
  if (disk_.local_identity().inode == 0) disk_.remove_label(label_of_own_notes_);
  const std::string label = own_label();
  if (rmdir(own_.c_str()) != 0) return;
  disk_.remove_label(label);
  unlink((names_ / own_.filename()).c_str());
  rmdir(names_.c_str());
  // Another opening may have made it again, and found the signposts still there.
  if (access(own_.c_str(), F_OK) == 0) put_up_signposts();
}

std::vector<fs::path> NoteFolders::list_files() const {
  std::vector<fs::path> files = entries_of(own_);
  for (const DiskFile::Label& label : notes_under_earlier_names_) files.emplace_back(label.text);
  if (disk_.local_identity().inode == 0) return files;
  const auto add = [&](const fs::path& folder) {
    if (folder == own_ || !folder.native().ends_with(kPurpose)) return;
    std::ranges::move(entries_of(folder), std::back_inserter(files));
  };
  for (const fs::path& name : entries_of(names_)) add(own_.parent_path() / name.filename());
  for (const DiskFile::Label& label : disk_.labels(kLabelPrefix)) add(label.text);
  return files;
}

}  // namespace sluice::mpi
