#include "fortran/scalar_copy.h"

#include <cstring>
#include <new>

#include "fortran/markers.h"

namespace sluice::fortran {
namespace {

struct Value final : mpi::BufferCopies {
  void copy_in() override {}
  void copy_out() override {}

  std::array<std::byte, 32> bytes;  // of the widest complex number
};

// A predefined datatype's handle holds its size. Asking for that would raise the error of a wrong
// handle under another call's name.
std::size_t size_if_predefined(MPI_Datatype type) {
  return type >> 16 == MPI_INTEGER >> 16 ? (type >> 8) & 0xff : 0;
}

}  // namespace

ScalarCopy::ScalarCopy(void*& buffer, bool sends_one_value, MPI_Datatype type) {
  if (!sends_one_value || !buffer || c_buffer(buffer) != buffer) return;
  const std::size_t size = size_if_predefined(type);
  if (size == 0 || size > sizeof Value::bytes) return;
  // Without memory for it, a legal call must still work.
  auto* const value = new (std::nothrow) Value;
  if (!value) return;
  copy_.reset(value);
  buffer = std::memcpy(value->bytes.data(), buffer, size);
}

void ScalarCopy::give_to(MPI_Request request) {
  if (copy_) mpi::MPII_Request_keep_copies(request, copy_.release());
}

}  // namespace sluice::fortran
