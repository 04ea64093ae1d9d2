#include "mpi/files/count_witness.h"

#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace sluice::mpi {

namespace {

// Whether the kernel lists a lock on just that byte, of whatever file: the byte is a random one.
// The list comes in pieces, and skips a line if another lock goes between two. So read it often.
bool is_any_lock_listed_on(off_t byte) {
  constexpr int kReadings = 8;
  const std::string range = fmt::format(" {0} {0}", byte);
  for (int reading = 0; reading < kReadings; ++reading) {
    std::ifstream locks("/proc/locks");
    for (std::string line; std::getline(locks, line);) {
      if (line.ends_with(range)) return true;
    }
    if (!locks.eof())
      fail(MPI_ERR_IO, "there is no shared file pointer, since /proc/locks cannot be read");
  }
  return false;
}

}  // namespace

CountWitness::CountWitness(DiskFile& file, const std::string& neighbour, std::uint64_t opening)
    : file_(file),
      folder_(std::filesystem::path(neighbour).parent_path().string(), O_RDONLY | O_DIRECTORY),
      opening_(opening),
      label_(fmt::format("user.sluice.shared_pointer.{:016x}", opening)) {}

std::uint64_t CountWitness::survey() {
  if (!file_.can_bear_label(label_) || access(folder_.path().c_str(), R_OK) != 0) return 0;
  return file_.inode_on_same_disk(folder_.path());
}

bool CountWitness::claim_first_count() {
  if (own_sign_ != Sign::kNone) return true;
  if (!folder_.was_opened()) folder_.open();
  if (file_.inode_on_same_disk(folder_.path()) != folder_inode_ || has_sign()) return false;
  own_sign_ = leave_sign();
  if (own_sign_ != Sign::kFoldersLock) folder_.close();
  return own_sign_ != Sign::kNone;
}

void CountWitness::withdraw() {
  if (own_sign_ == Sign::kFilesLabel) file_.remove_label(label_);
  if (own_sign_ == Sign::kFoldersLabel) folder_.remove_label(label_);
}

struct flock CountWitness::lock_request(short type) const {
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = off_t(opening_ / 4), .l_len = 1};
}

// Whoever may read the folder may lock all of it. The kernel tells of only one lock on a byte.
CountWitness::OthersLock CountWitness::find_others_lock() {
  struct flock found = lock_request(F_WRLCK);
  if (folder_.control_lock(F_OFD_GETLK, found) != 0 || found.l_type == F_UNLCK) {
    return OthersLock::kNone;
  }
  return found.l_len == 1 ? OthersLock::kSign : OthersLock::kStrangers;
}

bool CountWitness::has_sign() {
  if (file_.has_label(label_) || folder_.has_label(label_)) return true;
  if (!file_.identity().is_on_own_disk) return false;
  const OthersLock other = find_others_lock();
  if (other == OthersLock::kStrangers) return is_any_lock_listed_on(lock_request(F_RDLCK).l_start);
  return other == OthersLock::kSign;
}

CountWitness::Sign CountWitness::leave_sign() {
  int error = file_.add_label(label_);
  if (error == 0) return Sign::kFilesLabel;
  if (error != EEXIST) error = folder_.add_label(label_);
  if (error == 0) return Sign::kFoldersLabel;
  if (error == EEXIST) return Sign::kNone;
  struct flock lock = lock_request(F_RDLCK);
  if (file_.identity().is_on_own_disk && folder_.control_lock(F_OFD_SETLK, lock) == 0) {
    const OthersLock other = find_others_lock();
    if (other == OthersLock::kNone) return Sign::kFoldersLock;
    if (other == OthersLock::kSign) return Sign::kNone;
  }
  folder_.close();  // or our lock would pass for a sign once the stranger's has gone
  fail(MPI_ERR_IO,
       "there is no shared file pointer, since neither {} nor its folder can be marked: {}",
       file_.path(), std::generic_category().message(error));
}

}  // namespace sluice::mpi
