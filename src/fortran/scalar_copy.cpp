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

// A basic datatype's handle holds its size. MPI_Type_size would raise the error of a wrong handle
// under another call's name.
std::size_t size_if_dense(MPI_Datatype type) {
  return type >> 16 == MPI_INTEGER >> 16 ? (type >> 8) & 0xff : mpi::MPII_Type_dense_size(type);
}

}  // namespace

ScalarCopy::ScalarCopy(void*& buffer, MPI_Count count, MPI_Datatype type) {
  if (count <= 0 || !buffer) return;
  const auto items = static_cast<std::size_t>(count);
  const std::size_t size = size_if_dense(type);
  if (size == 0 || size > sizeof Value::bytes / items || c_buffer(buffer) != buffer) return;
  // Without memory for it, a legal call must still work.
  auto* const value = new (std::nothrow) Value;
  if (!value) return;
  copy_.reset(value);
  buffer = std::memcpy(value->bytes.data(), buffer, items * size);
}

void ScalarCopy::give_to(MPI_Request request) {
  if (copy_) mpi::MPII_Request_keep_copies(request, copy_.release());
}

}  // namespace sluice::fortran
