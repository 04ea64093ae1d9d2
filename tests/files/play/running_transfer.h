// A transfer on its way through the library, and the check of its result.
#pragma once

#include <optional>

#include "files/model/transfer.h"
#include "files/play/handles.h"

namespace files {

class RunningTransfer {
 public:
  RunningTransfer(MPI_File file, const Transfer& transfer);

  // These return the library's code.
  int start();
  int finish();

  MPI_Request& request() { return request_; }
  MPI_Status* status() { return transfer_.ignores_status ? MPI_STATUS_IGNORE : &status_; }
  void check() const;
  void check_buffer_is_untouched() const;

 private:
  void* address() { return transfer_.from_bottom ? MPI_BOTTOM : &bytes_[transfer_.buffer.origin]; }
  void make_type(std::optional<Datatype>& type) const;
  void check_status(const Outcome& outcome) const;
  void check_buffer(const Outcome& outcome) const;

  MPI_File file_;
  const Transfer& transfer_;
  Bytes bytes_;
  std::optional<Datatype> type_;
  MPI_Request request_ = MPI_REQUEST_NULL;
  MPI_Status status_;
};

}  // namespace files
