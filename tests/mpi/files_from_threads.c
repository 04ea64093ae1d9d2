/* Several threads of each rank use one file at once. */
#include <pthread.h>

#include "file_helpers.h"

enum { kThreads = 4, kWrites = 25, kRecord = 64 };

static MPI_File file;

static void on_all_threads(void* (*body)(void*)) {
  pthread_t threads[kThreads];
  int numbers[kThreads];
  for (int i = 0; i < kThreads; ++i) {
    numbers[i] = rank * kThreads + i;
    CHECK(pthread_create(&threads[i], NULL, body, &numbers[i]) == 0);
  }
  for (int i = 0; i < kThreads; ++i) pthread_join(threads[i], NULL);
  MPI_Barrier(WORLD);
}

static int is_pointer_shared;

static void* append_records(void* number) {
  for (int i = 0; i < kWrites; ++i) {
    int* record = numbered(kRecord, *(int*)number * kWrites + i);
    MPI_Request request = MPI_REQUEST_NULL;
    if (i % 2) {
      SUCCEEDS((is_pointer_shared ? MPI_File_write_shared : MPI_File_write)(
          file, record, kRecord, MPI_INT, MPI_STATUS_IGNORE));
    } else {
      SUCCEEDS((is_pointer_shared ? MPI_File_iwrite_shared : MPI_File_iwrite)(file, record, kRecord,
                                                                              MPI_INT, &request));
    }
    SUCCEEDS(MPI_Wait(&request, MPI_STATUS_IGNORE));
    free(record);
  }
  return NULL;
}

static void a_file_pointer_gives_each_write_a_place_of_its_own(void) {
  const int records = size * kThreads * kWrites;
  for (is_pointer_shared = 0; is_pointer_shared <= 1; ++is_pointer_shared) {
    file = is_pointer_shared ? open_new("data") : open_in_blocks("data", kRecord);
    on_all_threads(append_records);
    SUCCEEDS(MPI_File_set_view(file, 0, MPI_INT, MPI_INT, "native", MPI_INFO_NULL));
    char* seen = calloc(records, 1);
    for (int i = 0, in[kRecord]; i < records; ++i) {
      in[0] = -1;
      SUCCEEDS(MPI_File_read(file, in, kRecord, MPI_INT, MPI_STATUS_IGNORE));
      CHECK(in[0] >= 0 && in[0] < records && is_numbered(in, kRecord, in[0]) && !seen[in[0]]++);
    }
    free(seen);
    MPI_File_close(&file);
  }
}

enum { kSteps = 20000 };

static void* step_forward(void* number) {
  for (int i = 0; i < kSteps; ++i) SUCCEEDS(MPI_File_seek(file, 1, MPI_SEEK_CUR));
  return number;
}

static void no_relative_seek_is_lost(void) {
  MPI_Offset position;
  file = open_new("data");
  on_all_threads(step_forward);
  MPI_File_get_position(file, &position);
  CHECK(position == kThreads * kSteps);
  MPI_File_close(&file);
}

static void* overwrite_and_read(void* number) {
  int* out = numbered(kRecord, *(int*)number);
  for (int i = 0, in[kRecord]; i < kWrites; ++i) {
    MPI_Request request;
    SUCCEEDS(MPI_File_iwrite_at(file, 0, out, kRecord, MPI_INT, &request));
    SUCCEEDS(MPI_Wait(&request, MPI_STATUS_IGNORE));
    SUCCEEDS(MPI_File_read_at(file, 0, in, kRecord, MPI_INT, MPI_STATUS_IGNORE));
    CHECK(is_numbered(in, kRecord, in[0]));
  }
  free(out);
  return NULL;
}

/* The view has gaps, so that a write is many system calls. */
static void atomic_mode_shows_no_thread_a_part_of_a_write(void) {
  MPI_Datatype spaced;
  MPI_Type_create_resized(MPI_INT, 0, 2 * sizeof(int), &spaced);
  MPI_Type_commit(&spaced);
  file = open_new("data");
  SUCCEEDS(MPI_File_set_view(file, 0, MPI_INT, spaced, "native", MPI_INFO_NULL));
  SUCCEEDS(MPI_File_set_atomicity(file, 1));
  on_all_threads(overwrite_and_read);
  MPI_File_close(&file);
  MPI_Type_free(&spaced);
}

int main(void) {
  start_test(MPI_THREAD_MULTIPLE);
  if (!is_sluice()) return MPI_Finalize();
  make_folder();
  RUN(a_file_pointer_gives_each_write_a_place_of_its_own);
  RUN(atomic_mode_shows_no_thread_a_part_of_a_write);
  RUN(no_relative_seek_is_lost);
  if (rank == 0) CHECK(rmdir(folder) == 0);
  return MPI_Finalize();
}
