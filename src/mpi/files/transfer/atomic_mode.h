// In atomic mode an access sees all of another rank's write or none of it. So each holds a lock.
//
// That is not enough if a rank dies in a write, since the kernel drops its lock before the others
// hear of the death. So a writer also notes its range in a hidden file until it is done. A reader
// that has the lock and still finds such a note waits for the job-fatal error.
#pragma once

#include "mpi/files/transfer/collective_file_call.h"
#include "mpi/files/transfer/hidden_files.h"
#include "mpi/files/transfer/range_lock.h"

namespace sluice::mpi {

class AtomicMode {
 public:
  AtomicMode(DiskFile& disk, const Communicator& ranks)
      : disk_(disk), rank_(ranks.rank()), ranks_(ranks.size()) {}

  bool is_on() const { return is_on_; }
  // Collective.
  void set(CollectiveFileCall& call, bool is_on, const HiddenFiles& hidden);

  // Runs one access to the range, with what the mode and the file system need around it.
  void run(const char* call, FileRange range, Direction direction, FunctionRef<void()> access);
  // It counts as a read of the whole file.
  std::uint64_t file_size(const char* call);

  // Once no rank uses the file any more.
  void remove_hidden_file();

 private:
  void open_notes(CollectiveFileCall& call, const HiddenFiles& hidden);
  void create_notes(const char* call);
  void write_under_note(const char* call, FileRange range, FunctionRef<void()> write);
  void note(const char* call, FileRange range);
  void wait_if_half_written(const char* call, FileRange range);

  DiskFile& disk_;
  std::size_t rank_;
  std::size_t ranks_;
  std::atomic<bool> is_on_ = false;
  // A FileRange for each rank. Only there if another rank can leave a write half done.
  std::optional<DiskFile> notes_;
};

}  // namespace sluice::mpi
