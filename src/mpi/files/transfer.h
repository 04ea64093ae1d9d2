// One read or write. ROMIO gets plain bytes and an explicit offset, and never reads past the end of
// the file. Data that has gaps, or needs converting, goes through a packed copy of all of it.
#pragma once

#include <memory>

#include "mpi/files/open_file.h"

namespace sluice::mpi {

enum class Direction : bool { kRead, kWrite };

class Transfer {
 public:
  // Checks the arguments.
  Transfer(OpenFile& file, Direction direction, const void* address, MPI_Count count,
           MPI_Datatype type);

  MPI_Offset units() const { return bytes_ / view_->unit_bytes; }
  void place_at(MPI_Offset offset);

  // Calls ROMIO and returns its code. With no request, the call blocks.
  int start(Party party, MPI_Request* request);
  // Once ROMIO is done. Returns the count for the status, in bytes.
  std::uint64_t finish();

 private:
  int call_romio(Party party, MPI_Offset offset, std::byte* data, MPI_Offset bytes,
                 MPI_Request* request);
  int call_for_each_run(std::byte* data);

  MPI_File handle_;
  Direction direction_;
  std::shared_ptr<const View> view_;
  Ref<Datatype> type_;
  Buffer memory_;
  MPI_Offset position_ = 0;  // in the view's stream
  MPI_Offset bytes_;
  std::unique_ptr<std::byte[]> packed_;
  Ref<Datatype> whole_;  // ROMIO uses it after the start, and keeps no reference
};

}  // namespace sluice::mpi
