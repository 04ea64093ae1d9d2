// A program of one thread may replace operator new with one that has no lock, or that needs its
// constructors to have run. So the library must never call it, on any thread.
#include <mpi.h>

#include <atomic>
#include <cstddef>
#include <cstdio>
#include <cstdlib>
#include <new>

namespace {

std::atomic<int> calls = 0;  // this program makes none itself

void* Allocate(std::size_t bytes, std::size_t alignment) {
  ++calls;
  return std::aligned_alloc(alignment, (bytes / alignment + 1) * alignment);
}

void Release(void* block) {
  ++calls;
  std::free(block);
}

}  // namespace

// The standard library's other forms call these.
void* operator new(std::size_t bytes) { return Allocate(bytes, alignof(std::max_align_t)); }
void* operator new(std::size_t bytes, std::align_val_t alignment) {
  return Allocate(bytes, static_cast<std::size_t>(alignment));
}
void operator delete(void* block) noexcept { Release(block); }
void operator delete(void* block, std::size_t /*bytes*/) noexcept { Release(block); }
void operator delete(void* block, std::align_val_t /*alignment*/) noexcept { Release(block); }

int main(int /*argc*/, char** argv) {
  constexpr int kCount = 50'000;
  static int in[kCount];
  static int out[kCount];
  MPI_Init(nullptr, nullptr);
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Iallreduce(in, out, kCount, MPI_INT, MPI_SUM, MPI_COMM_WORLD, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);

  MPI_File file = MPI_FILE_NULL;
  MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
  MPI_File_iwrite_all(file, out, kCount, MPI_INT, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_File_close(&file);

  // An error is an exception with a text, which code of the standard library makes and frees.
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  const int code = MPI_Send(in, -1, MPI_INT, 0, 0, MPI_COMM_WORLD);
  MPI_Finalize();
  std::printf("%d calls\n", calls.load());
  return code == MPI_SUCCESS ? 1 : 0;
}
