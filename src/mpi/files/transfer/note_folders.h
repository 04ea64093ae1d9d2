// Where the openings of a file keep their notes of atomic writes.
//
// An opening's own folder is named after the file. But the file may get another name, so a folder
// has two signposts that do not depend on that. One lies beside it, and is named after the file's
// inode. The other is an extended attribute, which also follows the file into another folder.
//
// On a file system of an unknown kind, a note does not say which file it is about, so those would
// also lead to the notes of any later file of this name. There an attribute names one opening's
// notes instead. It counts only under the same inode number, since `cp -a` copies it. But
// FUSE may give a copy that number in a later mount. So while a file with the same attribute is
// still under the notes' name, they refuse this one's reads, and its writes do not mend them.
#pragma once

#include <filesystem>
#include <vector>

#include "mpi/files/transfer/disk_file.h"

namespace sluice::mpi {

class NoteFolders {
 public:
  static constexpr std::string_view kPurpose = "atomic";

  // `own_notes` need not exist, and nor need their folder.
  NoteFolders(DiskFile& disk, const std::filesystem::path& own_notes);

  // Creates a file in its own folder, and that if need be.
  void create(DiskFile& notes) const;
  void remove_own_if_empty() const;
  // What is in all of the file's folders. One may be listed twice.
  std::vector<std::filesystem::path> list_files() const;
  bool may_mend(const std::filesystem::path& notes) const;

 private:
  void label_with_own_notes(const std::string& path) const;
  void put_up_signposts() const;
  std::string own_label() const;

  DiskFile& disk_;
  const std::filesystem::path own_;
  const std::filesystem::path names_;  // it has an empty file for each folder beside it
  const std::string label_of_own_notes_;
  std::vector<DiskFile::Label> notes_under_earlier_names_;
};

}  // namespace sluice::mpi
