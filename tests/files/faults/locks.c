/* Atomic mode shows no half of a write, and no lock keeps a rank waiting for ever. */
#define _GNU_SOURCE
#include <limits.h>
#include <pthread.h>
#include <signal.h>

#include "fault_case.h"

static int read_at(MPI_Offset offset, char* text, int bytes) {
  return MPI_File_read_at(file, offset, text, bytes, MPI_CHAR, MPI_STATUS_IGNORE);
}

static FileHook in_the_middle;
static void after_first_piece(int descriptor) {
  (void)descriptor;
  faults.before_write = in_the_middle;
}

static void write_with_a_break(FileHook hook) {
  in_the_middle = hook;
  faults.before_write = after_first_piece;
  SUCCEEDS(write_at(0, "bb"));
}

static void let_the_others_look(int descriptor) {
  (void)descriptor;
  for (int other = 0; other < 3; ++other) tell(other);
  usleep(300000);
}

static void the_size_is_not_from_the_middle_of_a_write(void) {
  MPI_Offset bytes;
  open_atomic("data");
  view_every(2, 0);
  if (rank == 3) {
    write_with_a_break(let_the_others_look);
  } else {
    hear_from(3);
    if (rank != 0) SUCCEEDS(MPI_File_get_size(file, &bytes));
    if (rank == 0) SUCCEEDS(MPI_File_seek(file, 0, MPI_SEEK_END));
    if (rank == 0) SUCCEEDS(MPI_File_get_position(file, &bytes));
    CHECK(bytes == (rank == 0 ? 2 : 3));
  }
  SUCCEEDS(MPI_File_close(&file));
}

/* A death frees the locks before anyone hears of it. This draws that moment out. */
static void die_slowly(int descriptor) {
  close(descriptor);
  for (int other = 0; other < 3; ++other) tell(other);
  for (int other = 0; other < 3; ++other) hear_from(other);
  usleep(300000);
  raise(SIGKILL);
}

static void a_dead_ranks_half_write_is_not_read(void) {
  char text[2];
  MPI_Offset bytes;
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  if (rank == 0) make_file("data", "a.a.a");
  open_atomic("data");
  view_every(2, 0);
  if (rank == 3) write_with_a_break(die_slowly);
  hear_from(3);
  SUCCEEDS(read_at(2, text, 1)); /* the write does not reach this */
  tell(3);
  const int code = rank == 0 ? MPI_File_get_size(file, &bytes) : read_at(0, text, 2);
  CHECK(text_has(code, "job-fatal error: "));
  puts("the read failed with the job");
  fflush(stdout);
  _exit(1);
}

static void be_slow(int descriptor) {
  (void)descriptor;
  usleep(10000);
}

/* They hold a lock nearly all the time, and go on until the file says "done". */
static void keep_busy(int is_writer) {
  *(is_writer ? &faults.before_write : &faults.before_read) = be_slow;
  for (int turns = 0; strncmp(text_of("data") + 1, "done", 4) != 0; ++turns) {
    char text[5];
    CHECK(turns < 1500);
    SUCCEEDS(is_writer ? write_at(0, "x") : read_at(0, text, sizeof text));
    if (turns == 3) tell(0);
  }
}

static void write_beside_busy_ranks(int are_writers) {
  if (rank == 0) make_file("data", ".....");
  open_atomic("data");
  if (rank != 0) keep_busy(are_writers);
  for (int other = 1; rank == 0 && other < size; ++other) hear_from(other);
  if (rank == 0) SUCCEEDS(write_at(0, "-done"));
  SUCCEEDS(MPI_File_close(&file));
}

static void readers_do_not_starve_a_writer(void) { write_beside_busy_ranks(0); }
static void writers_do_not_starve_each_other(void) { write_beside_busy_ranks(1); }

static void be_very_slow(int descriptor) {
  (void)descriptor;
  sleep(3);
}

/* Each read lasts longer than a newcomer stays back at first, and they start at different times. */
static void long_reads_do_not_starve_a_writer(void) {
  if (rank == 0) make_file("data", ".");
  open_atomic("data");
  usleep(rank == 0 ? 2800000 : (rank - 1) * 1300000);
  if (rank == 0) SUCCEEDS(write_at(0, "!"));
  for (int turns = 0; !holds("data", "!"); ++turns) {
    char letter;
    CHECK(turns < 6);
    faults.before_read = be_very_slow;
    SUCCEEDS(read_at(0, &letter, 1));
  }
  SUCCEEDS(MPI_File_close(&file));
}

/* Among many ranks, some part of a wide range always has another waiter. Here that one's claim to
   its turn never ends; see range_lock.h. */
static void other_waiters_do_not_starve_a_wide_write(void) {
  struct flock claim = {.l_type = F_WRLCK, .l_start = (1LL << 62) + 5, .l_len = 1};
  if (rank == 0) make_file("data", ".....");
  open_atomic("data");
  const int descriptor = open("data", O_RDWR);
  if (rank != 0) keep_busy(0);
  for (int other = 1; rank == 0 && other < size; ++other) hear_from(other);
  if (rank == 0) CHECK(fcntl(descriptor, F_OFD_SETLK, &claim) == 0);
  if (rank == 0) SUCCEEDS(write_at(0, "-done at last"));
  SUCCEEDS(MPI_File_close(&file));
}

static atomic_int has_written;

static void* keep_reading(void* unused) {
  faults.before_read = be_slow;
  for (int turns = 0; !has_written; ++turns) {
    char text[5];
    CHECK(turns < 1500);
    SUCCEEDS(read_at(0, text, sizeof text));
    if (turns == 3) tell(0);
  }
  return unused;
}

static void a_reading_thread_does_not_starve_a_writing_one(void) {
  pthread_t thread;
  if (rank == 0) make_file("data", ".....");
  open_atomic("data");
  if (rank == 0) {
    CHECK(pthread_create(&thread, NULL, keep_reading, NULL) == 0);
    hear_from(0);
    SUCCEEDS(write_at(0, "-done"));
    has_written = 1;
    pthread_join(thread, NULL);
  }
  SUCCEEDS(MPI_File_close(&file));
}

static void a_failed_unlock_is_tried_again(void) {
  open_atomic("data");
  faults.failing_unlocks = 2;
  for (int turn = 0; turn < size; ++turn) {
    if (rank == turn) SUCCEEDS(write_at(0, own_letter()));
    MPI_Barrier(WORLD);
  }
  SUCCEEDS(MPI_File_close(&file));
  CHECK(holds("data", "d"));
}

static void a_lock_that_cannot_be_freed_is_an_error_and_stops_nobody_else(void) {
  open_atomic("data");
  if (rank == 0) {
    faults.failing_unlocks = INT_MAX;
    CHECK(text_has(write_at(0, "a"), "cannot be unlocked"));
    CHECK(text_has(write_at(1, "a"), "cannot be unlocked"));
  }
  MPI_Barrier(WORLD);
  if (rank == 1) SUCCEEDS(write_at(0, "b"));
  CHECK_CLASS(MPI_ERR_IO, MPI_File_close(&file));
  CHECK(holds("data", "b"));
}

/* With no length, it has no end. */
static int lock_as_program(short type, off_t start, off_t bytes) {
  const int descriptor = open("data", O_RDWR);
  struct flock lock = {.l_type = type, .l_start = start, .l_len = bytes};
  CHECK(fcntl(descriptor, F_SETLKW, &lock) == 0);
  return descriptor;
}

static void the_programs_own_lock_is_no_obstacle(void) {
  for (int is_atomic = 0; is_atomic <= 1; ++is_atomic) {
    char text[5] = "";
    is_atomic ? open_atomic("data") : open_file("nfs:data");
    if (rank == 0) {
      const int descriptor = lock_as_program(F_WRLCK, 0, 0);
      SUCCEEDS(write_at(0, "data"));
      SUCCEEDS(read_at(0, text, 4));
      CHECK(strcmp(text, "data") == 0 && close(descriptor) == 0);
    }
    SUCCEEDS(MPI_File_close(&file));
  }
}

static void the_rest_of_a_range_is_still_locked(void) {
  open_atomic("data");
  const int descriptor = lock_as_program(F_WRLCK, rank < 2 ? 1 + 2 * rank : 10 * rank, 1);
  MPI_Barrier(WORLD);
  if (rank == 0) SUCCEEDS(write_at(0, "data"));
  if (rank == 1) {
    usleep(200000);
    CHECK(lseek(descriptor, 0, SEEK_END) == 0);
  }
  close(descriptor);
  SUCCEEDS(MPI_File_close(&file));
  CHECK(holds("data", "data"));
}

/* Other ranks could read beside it, and see half of the write. */
static void the_programs_read_lock_fails_an_atomic_write(void) {
  open_atomic("data");
  const int descriptor = lock_as_program(F_RDLCK, rank, 1);
  CHECK_CLASS(MPI_ERR_FILE_IN_USE, write_at(rank, "x"));
  close(descriptor);
  SUCCEEDS(MPI_File_close(&file));
  CHECK(holds("data", ""));
}

/* Rank 0 waits for rank 1's lock, so its turn comes only after rank 1 has written. */
static void a_waiters_turn_does_not_block_the_rank_that_it_waits_for(void) {
  open_atomic("data");
  const int descriptor = rank == 1 ? lock_as_program(F_WRLCK, 0, 1) : -1;
  MPI_Barrier(WORLD);
  if (rank == 0) SUCCEEDS(write_at(0, "aa"));
  if (rank == 1) {
    usleep(200000);
    SUCCEEDS(write_at(1, "b"));
    close(descriptor);
  }
  SUCCEEDS(MPI_File_close(&file));
  CHECK(holds("data", "aa"));
}

int main(int count, char** arguments) {
  const char* chosen = start_case(count, arguments);
  CASE(the_size_is_not_from_the_middle_of_a_write);
  CASE(a_dead_ranks_half_write_is_not_read);
  CASE(readers_do_not_starve_a_writer);
  CASE(long_reads_do_not_starve_a_writer);
  CASE(other_waiters_do_not_starve_a_wide_write);
  CASE(writers_do_not_starve_each_other);
  CASE(a_reading_thread_does_not_starve_a_writing_one);
  CASE(a_failed_unlock_is_tried_again);
  CASE(a_lock_that_cannot_be_freed_is_an_error_and_stops_nobody_else);
  CASE(the_programs_own_lock_is_no_obstacle);
  CASE(the_rest_of_a_range_is_still_locked);
  CASE(the_programs_read_lock_fails_an_atomic_write);
  CASE(a_waiters_turn_does_not_block_the_rank_that_it_waits_for);
  return 2;
}
