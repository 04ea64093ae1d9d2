// The ranks of an open file keep what they must share in hidden files beside it. Each rank may know
// the file by another name, through a link or another mount point, and all must find the same ones.
#pragma once

#include <filesystem>

#include "mpi/files/transfer/disk_file.h"

namespace sluice::mpi {

// The path of the file that its hidden files go beside: the one with no symbolic links, unless
// nothing can be created there.
std::string path_to_hide_beside(const DiskFile& file);

class HiddenFiles {
 public:
  // So much of the file's name is in theirs, which must not be too long for a file system.
  static constexpr std::size_t kLongestStem = 200;
  // A longer name ends in its hash, so that two files never share what is found by the stem.
  static std::string stem_for(const std::filesystem::path& file);

  // The ranks give the first rank's path_to_hide_beside(), and the same number, which tells this
  // opening of the file from any other.
  HiddenFiles(DiskFile& file, const std::string& first_ranks_path, std::uint64_t opening);

  std::string path_for(std::string_view purpose) const;
  // The same, but in a folder where other openings of the file can find it.
  std::filesystem::path findable_path_for(std::string_view purpose) const;
  std::uint64_t opening() const { return opening_; }
  // Once no rank uses it any more. Another may have removed it already.
  static void remove(DiskFile& hidden);

 private:
  std::filesystem::path beside_;
  std::uint64_t opening_;
};

}  // namespace sluice::mpi
