/* Calls that allocate something of the library's for the first time. The argument names the case.
 */
#include <pthread.h>

#include "../check.h"

static pthread_t main_thread;
static _Atomic enum { NO_THREAD, NEW_THREADS, ALL_THREADS } starved;

/* A sanitizer needs its own allocator, and does not run this. */
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
void* __libc_realloc(void* block, size_t bytes);

__attribute__((visibility("default"))) void* malloc(size_t bytes) {
  if (starved == ALL_THREADS) return NULL;
  if (starved == NEW_THREADS && !pthread_equal(pthread_self(), main_thread)) return NULL;
  return __libc_realloc(NULL, bytes);
}

/* The library's operator new calls it by this name. */
__attribute__((visibility("default"))) void* __libc_malloc(size_t bytes) { return malloc(bytes); }
#endif

static void tools(void) {
  int provided;
  MPI_T_pvar_session session;
  starved = ALL_THREADS;
  const int of_start = MPI_T_init_thread(MPI_THREAD_SINGLE, &provided);
  starved = NO_THREAD;
  CHECK(of_start == MPI_T_ERR_MEMORY);
  CHECK(MPI_T_init_thread(MPI_THREAD_SINGLE, &provided) == MPI_SUCCESS);
  starved = ALL_THREADS;
  const int of_session = MPI_T_pvar_session_create(&session);
  starved = NO_THREAD;
  CHECK(of_session == MPI_T_ERR_MEMORY);
  CHECK(MPI_T_finalize() == MPI_SUCCESS);
}

static void file_worker(void) {
  static char data[1 << 20];
  MPI_File file;
  MPI_Request request;
  CHECK(MPI_File_open(WORLD, "out", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file) ==
        MPI_SUCCESS);
  starved = NEW_THREADS;
  int code = MPI_File_iwrite_at(file, 0, data, sizeof data, MPI_BYTE, &request);
  if (code == MPI_SUCCESS) code = MPI_Wait(&request, MPI_STATUS_IGNORE);
  starved = NO_THREAD;
  MPI_Error_class(code, &code);
  CHECK(code == MPI_SUCCESS || code == MPI_ERR_NO_MEM);
  CHECK(MPI_File_close(&file) == MPI_SUCCESS);
}

int main(int argc, char** argv) {
  main_thread = pthread_self();
  MPI_Init(&argc, &argv);
  if (strcmp(argv[1], "tools") == 0) tools();
  if (strcmp(argv[1], "file-worker") == 0) file_worker();
  return MPI_Finalize();
}
