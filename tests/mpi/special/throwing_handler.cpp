// An exception that a program's error handler throws reaches the program, and the handler runs
// once.
#include <mpi.h>

#include <cstdio>
#include <cstdlib>
#include <stdexcept>

namespace {

struct Thrown : std::runtime_error {
  explicit Thrown(int error_code) : runtime_error("thrown"), code(error_code) {}
  int code;
};

int calls = 0;

template <class Handle>
void throw_code(Handle*, int* code, ...) {
  ++calls;
  throw Thrown(*code);
}

void expect(int error_class, const auto& call) {
  int found = MPI_SUCCESS;
  calls = 0;
  try {
    call();
  } catch (const Thrown& thrown) {
    MPI_Error_class(thrown.code, &found);
  }
  if (found == error_class && calls == 1) return;
  std::fprintf(stderr, "class %d for %d, after %d calls\n", found, error_class, calls);
  std::_Exit(1);
}

}  // namespace

int main() {
  MPI_Errhandler handler;
  MPI_File file;
  MPI_Request request;
  MPI_Init(nullptr, nullptr);
  MPI_Comm_create_errhandler(throw_code<MPI_Comm>, &handler);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
  MPI_Errhandler_free(&handler);
  expect(MPI_ERR_TAG, [] { MPI_Comm_call_errhandler(MPI_COMM_WORLD, MPI_ERR_TAG); });
  expect(MPI_ERR_ROOT, [] { MPI_Bcast(nullptr, 0, MPI_INT, 99, MPI_COMM_WORLD); });

  MPI_File_open(MPI_COMM_SELF, "/dev/full", MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
  MPI_File_create_errhandler(throw_code<MPI_File>, &handler);
  MPI_File_set_errhandler(file, handler);
  MPI_Errhandler_free(&handler);
  expect(MPI_ERR_QUOTA, [&] { MPI_File_call_errhandler(file, MPI_ERR_QUOTA); });
  MPI_File_iwrite(file, "x", 1, MPI_CHAR, &request);
  expect(MPI_ERR_NO_SPACE, [&] { MPI_Wait(&request, MPI_STATUS_IGNORE); });
  MPI_File_close(&file);
  return MPI_Finalize();
}
