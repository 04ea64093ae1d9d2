/* A program of one thread replaces malloc, and counts the calls that other threads make. */
#include <mpi.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static atomic_int calls;

/* A sanitizer has its own. */
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
void* glibc_malloc(size_t bytes) __asm__("__libc_malloc");

__attribute__((visibility("default"))) void* malloc(size_t size) {
  if (syscall(SYS_gettid) != getpid()) ++calls;
  return glibc_malloc(size);
}
#endif

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_File file = MPI_FILE_NULL;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
  MPI_File_iwrite_all(file, &argc, 1, MPI_INT, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_File_close(&file);
  MPI_Finalize();
  printf("%d calls\n", calls);
  return 0;
}
