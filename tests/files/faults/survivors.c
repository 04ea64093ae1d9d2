/* The survivors of a failed job save their data through the shared file pointer. */
#define _GNU_SOURCE
#include <signal.h>

#include "fault_case.h"

enum { SURVIVORS = 3, RECORDS = 40, FUSE = 0x65735546 };

static int append(void) {
  return MPI_File_write_shared(file, own_letter(), 1, MPI_CHAR, MPI_STATUS_IGNORE);
}

static void wait_for_file(const char* name) {
  while (access(name, F_OK) != 0) usleep(1000);
}

static void lose_the_last_rank(void) {
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  for (int other = 0; rank == SURVIVORS && other < SURVIVORS; ++other) hear_from(other);
  if (rank == SURVIVORS) raise(SIGKILL);
  tell(SURVIVORS);
}

static void end_together(int records_each) {
  make_file(own_letter(), "");
  if (rank != 0) _exit(1);
  wait_for_file("b");
  wait_for_file("c");
  int found[SURVIVORS] = {0};
  for (const char* letter = text_of("data"); *letter; ++letter) ++found[*letter - 'a'];
  for (int other = 0; other < SURVIVORS; ++other) CHECK(found[other] == records_each);
  puts("the file is right");
  fflush(stdout);
  _exit(1);
}

static void save_records(void) {
  for (int record = 0; record < RECORDS; ++record) SUCCEEDS(append());
}

static void all_save_after_an_ordered_write_that_the_lost_rank_never_began(void) {
  MPI_Request request;
  open_file("data");
  lose_the_last_rank();
  CHECK_CLASS(MPI_ERR_OTHER, MPI_File_write_ordered(file, "a", 1, MPI_CHAR, MPI_STATUS_IGNORE));
  CHECK_CLASS(MPI_ERR_OTHER, MPI_File_iwrite_shared(file, "a", 1, MPI_CHAR, &request));
  save_records();
  end_together(RECORDS);
}

static void all_save_where_locks_hold_on_one_machine_only(void) {
  faults.has_local_locks = 1;
  all_save_after_an_ordered_write_that_the_lost_rank_never_began();
}

static void a_rank_that_uses_only_the_pointer_is_told_once(void) {
  MPI_Offset position;
  open_file("data");
  lose_the_last_rank();
  while (MPI_File_get_position_shared(file, &position) == MPI_SUCCESS) usleep(1000);
  save_records();
  end_together(RECORDS);
}

/* On FUSE the first rank's open makes the count's hidden file. */
static void the_others_save_after_the_first_has_closed_the_file(void) {
  faults.kind = FUSE;
  open_file("data");
  lose_the_last_rank();
  CHECK(MPI_Barrier(WORLD) != MPI_SUCCESS);
  if (rank != 0) wait_for_file("a");
  save_records();
  CHECK(MPI_File_close(&file) != MPI_SUCCESS);
  end_together(RECORDS);
}

static void a_lock_that_is_never_freed_gives_the_error(void) {
  open_file("data");
  if (rank < SURVIVORS) SUCCEEDS(append());
  MPI_Barrier(WORLD);
  if (rank == 0) {
    CHECK(system("ln -s .data.shfp.* count") == 0);
    CHECK(fcntl(open("count", O_RDWR), F_OFD_SETLK,
                &(struct flock){.l_type = F_WRLCK, .l_len = 1}) == 0);
  }
  lose_the_last_rank();
  CHECK(MPI_Barrier(WORLD) != MPI_SUCCESS);
  if (rank == 1) CHECK_CLASS(MPI_ERR_OTHER, append());
  end_together(1);
}

int main(int count, char** arguments) {
  const char* chosen = start_case(count, arguments);
  CASE(all_save_after_an_ordered_write_that_the_lost_rank_never_began);
  CASE(all_save_where_locks_hold_on_one_machine_only);
  CASE(a_rank_that_uses_only_the_pointer_is_told_once);
  CASE(the_others_save_after_the_first_has_closed_the_file);
  CASE(a_lock_that_is_never_freed_gives_the_error);
  return 2;
}
