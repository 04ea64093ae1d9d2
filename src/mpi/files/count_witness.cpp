#include "mpi/files/count_witness.h"

#include <unistd.h>

#include <filesystem>

namespace sluice::mpi {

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

// Whoever may read the folder may lock all of it, which must not pass for a sign.
bool CountWitness::has_sign() {
  if (file_.has_label(label_)) return true;
  if (!file_.identity().is_on_own_disk) return folder_.has_label(label_);
  struct flock found = lock_request(F_WRLCK);
  return folder_.control_lock(F_OFD_GETLK, found) == 0 && found.l_type != F_UNLCK &&
         found.l_len == 1;
}

CountWitness::Sign CountWitness::leave_sign() {
  int error = file_.add_label(label_);
  if (error == 0) return Sign::kFilesLabel;
  if (error == EEXIST) return Sign::kNone;
  const bool locks = file_.identity().is_on_own_disk;
  struct flock lock = lock_request(F_RDLCK);
  error = locks ? folder_.control_lock(F_OFD_SETLK, lock) : folder_.add_label(label_);
  if (error == 0) return locks ? Sign::kFoldersLock : Sign::kFoldersLabel;
  if (error == EEXIST) return Sign::kNone;
  fail(MPI_ERR_IO,
       "there is no shared file pointer, since neither {} nor its folder can be marked: {}",
       file_.path(), std::generic_category().message(error));
}

}  // namespace sluice::mpi
