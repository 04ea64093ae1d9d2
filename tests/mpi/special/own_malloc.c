/* A program of one thread replaces malloc, and counts the calls that other threads make. */
#include <mpi.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/auxv.h>
#include <sys/syscall.h>
#include <unistd.h>

static atomic_int calls;
static atomic_int is_starting_threads;

/* A sanitizer has its own. */
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
void* glibc_malloc(size_t bytes) __asm__("__libc_malloc");

__attribute__((visibility("default"))) void* malloc(size_t size) {
  if (syscall(SYS_gettid) == getpid()) return glibc_malloc(size);
  /* The loader fetches a new thread's variables. That is safe only while the first thread waits. */
  const int is_loaders = (unsigned long)__builtin_return_address(0) - getauxval(AT_BASE) < 1 << 18;
  if (is_loaders) usleep(20000);
  calls += !(is_loaders && is_starting_threads);
  return glibc_malloc(size);
}
#endif

/* The library's own threads then open the paths between the ranks, and move the data. */
static void exchange_while_computing(void) {
  static char out[2 << 20], in[sizeof out];
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 100; ++step) {
    const int bytes = step % 10 == 0 ? sizeof out : 8;
    MPI_Request requests[2];
    MPI_Status statuses[2];
    MPI_Irecv(in, bytes, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD, &requests[0]);
    MPI_Issend(out, bytes, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD, &requests[1]);
    usleep(3000);
    MPI_Waitall(2, requests, statuses);
  }
}

int main(int argc, char** argv) {
  is_starting_threads = 1;
  MPI_Init(&argc, &argv);
  is_starting_threads = 0;
  exchange_while_computing();
  MPI_File file = MPI_FILE_NULL;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
  is_starting_threads = 1;
  MPI_File_iwrite_all(file, &argc, 1, MPI_INT, &request);
  is_starting_threads = 0;
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_File_close(&file);
  MPI_Finalize();
  printf("%d calls\n", calls);
  return 0;
}
