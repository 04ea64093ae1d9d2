// A sign that an opening's shared pointer has a count, which outlasts the count's hidden file.
//
// A rank that finds no hidden file must not start a new count if an earlier one has been removed,
// since it would write over the others' data. So the rank that starts one leaves a sign elsewhere.
// That is a label on the real file. But since the open, that file may have become read-only or run
// out of room for labels. Then the label is on the folder of the hidden file. If that refuses too,
// the sign is a read lock on the folder. It comes last, since it is hard to find behind a
// stranger's. It serves only on a machine's own disk, since a cluster's machines may not share a
// folder's locks.
//
// A lock on the real file would hang a program that locks all of that. One on a folder keeps nobody
// waiting, since a folder cannot be locked for writing.
#pragma once

#include <optional>

#include "mpi/files/transfer/disk_file.h"

namespace sluice::mpi {

class CountWitness {
 public:
  // `neighbour` is any path in the hidden file's folder. `opening` tells this opening of the file
  // from any other.
  CountWitness(DiskFile& file, const std::string& neighbour, std::uint64_t opening);

  // For the first rank's open. The folder's inode number, or 0 if signs cannot be relied on.
  std::uint64_t survey();
  // What the first rank's survey gave. A sign in any other folder would be missed.
  void expect_folder(std::uint64_t inode) { folder_inode_ = inode; }

  // Under the lock of an empty hidden file. False if another rank may have started a count. Fails
  // if no sign can be left.
  bool claim_first_count();
  // Once no rank uses the pointer any more.
  void withdraw();

 private:
  enum class Sign : std::uint8_t { kNone, kFilesLabel, kFoldersLabel, kFoldersLock };
  enum class OthersLock : std::uint8_t { kNone, kSign, kStrangers };

  struct flock lock_request(short type) const;
  OthersLock find_others_lock();
  bool has_sign();
  Sign leave_sign();

  DiskFile& file_;
  DiskFile folder_;  // it stays open only for its lock
  std::uint64_t folder_inode_ = 0;
  std::uint64_t opening_;
  std::string label_;
  Sign own_sign_ = Sign::kNone;
};

}  // namespace sluice::mpi
