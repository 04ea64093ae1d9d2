/* The ranks of one MPI_File_open have one file, whatever happens to its name. */
#include "fault_case.h"

static void save_letters(const char* name) {
  open_file(name);
  SUCCEEDS(write_at(rank, own_letter()));
  SUCCEEDS(MPI_File_close(&file));
}

static void a_name_that_was_missing_is_looked_up_again(void) {
  if (rank != 0) remember_name("new", "nothing", ".");
  save_letters("nfs:new");
  CHECK(holds("new", "abcd"));
}

/* It may also be the first rank that has not heard of the renaming. */
static void a_renamed_file_is_not_taken_for_the_new_one(void) {
  for (int stale_rank = 0; stale_rank < 2; ++stale_rank) {
    if (rank == 0) make_file("good", "good"), unlink("new");
    if (rank == stale_rank) remember_name("new", "good", ".");
    save_letters("nfs:new");
    CHECK(holds("good", "good") && holds("new", "abcd"));
    MPI_Barrier(WORLD);
  }
}

static void a_renamed_folder_is_not_taken_for_the_new_one(void) {
  if (rank == 0) {
    CHECK(mkdir("good", 0700) == 0 && mkdir("new", 0700) == 0);
    make_file("good/data", "good");
  }
  if (rank != 0) remember_name("new/data", "good/data", ".");
  save_letters("nfs:new/data");
  CHECK(holds("good/data", "good") && holds("new/data", "abcd"));
}

static void ranks_that_get_different_files_fail(void) {
  if (rank == 0) make_file("good", "good");
  if (rank == 3) remember_name("new", "good", NULL);
  CHECK_CLASS(MPI_ERR_NOT_SAME,
              try_to_open("nfs:new", MPI_MODE_CREATE | MPI_MODE_RDWR, NULL, NULL));
  CHECK_CLASS(MPI_ERR_NOT_SAME, try_to_open("nfs:new", MPI_MODE_RDONLY, NULL, NULL));
  CHECK(holds("good", "good"));
}

static void ranks_may_read_copies_on_their_own_disks(void) {
  make_file(own_letter(), "input");
  SUCCEEDS(try_to_open(own_letter(), MPI_MODE_RDONLY, NULL, NULL));
  SUCCEEDS(MPI_File_close(&file));
}

static void files_with_one_number_on_two_disks_differ(void) {
  faults.has_many_disks = 1;
  make_file(own_letter(), "old");
  CHECK_CLASS(MPI_ERR_NOT_SAME, try_to_open(own_letter(), MPI_MODE_RDWR, NULL, NULL));
  SUCCEEDS(try_to_open(own_letter(), MPI_MODE_RDONLY, NULL, NULL));
  SUCCEEDS(MPI_File_close(&file));
  save_letters("data");
}

static void publish_a_new_version(const char* name) {
  if (strcmp(name, "data") != 0) return;
  make_file("new", "new");
  CHECK(rename("new", "data") == 0);
}

/* The first rank has opened it by then. Only a known file system lets the ranks see a difference.
 */
static void a_replaced_file_is_not_taken_for_a_copy(void) {
  faults.has_many_disks = 1;
  if (rank == 0) make_file("data", "old");
  if (rank == 3) faults.before_open = publish_a_new_version;
  CHECK_CLASS(MPI_ERR_NOT_SAME, try_to_open("data", MPI_MODE_RDONLY, NULL, NULL));
}

static int write_letters_together(void) {
  return MPI_File_write_at_all(file, rank, own_letter(), 1, MPI_CHAR, MPI_STATUS_IGNORE);
}

static void no_rank_opens_the_name_late(void) {
  SUCCEEDS(try_to_open("data", MPI_MODE_CREATE | MPI_MODE_RDWR, "romio_no_indep_rw", "true"));
  SUCCEEDS(MPI_File_set_atomicity(file, 1));
  if (rank == 0) CHECK(rename("data", "kept") == 0), make_file("data", "other");
  MPI_Barrier(WORLD);
  SUCCEEDS(write_letters_together());
  SUCCEEDS(MPI_File_close(&file));
  CHECK(holds("kept", "abcd") && holds("data", "other"));
}

static void the_close_deletes_no_other_file(void) {
  const int mode = MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE;
  SUCCEEDS(try_to_open("data", mode, NULL, NULL));
  if (rank == 0) CHECK(rename("data", "kept") == 0), make_file("data", "other");
  CHECK_CLASS(MPI_ERR_NO_SUCH_FILE, MPI_File_close(&file));
  CHECK(holds("data", "other"));
}

/* Ranks 0 and 2 are the aggregators. */
static void a_rank_that_cannot_see_the_file_fails_only_if_it_must_write(void) {
  if (rank == 0) make_file("other", "other");
  if (rank % 2) remember_name("data", rank == 1 ? "nothing" : "other", NULL);
  SUCCEEDS(try_to_open("nfs:data", MPI_MODE_CREATE | MPI_MODE_RDWR, "romio_no_indep_rw", "true"));
  SUCCEEDS(write_letters_together());
  SUCCEEDS(MPI_File_sync(file));
  if (rank == 1) CHECK_CLASS(MPI_ERR_NO_SUCH_FILE, write_at(0, "x"));
  if (rank == 3) CHECK_CLASS(MPI_ERR_NOT_SAME, write_at(0, "x"));
  SUCCEEDS(MPI_File_close(&file));
  CHECK(holds("data", "abcd") && holds("other", "other"));
}

int main(int count, char** arguments) {
  const char* chosen = start_case(count, arguments);
  CASE(a_name_that_was_missing_is_looked_up_again);
  CASE(a_renamed_file_is_not_taken_for_the_new_one);
  CASE(a_renamed_folder_is_not_taken_for_the_new_one);
  CASE(ranks_that_get_different_files_fail);
  CASE(ranks_may_read_copies_on_their_own_disks);
  CASE(files_with_one_number_on_two_disks_differ);
  CASE(a_replaced_file_is_not_taken_for_a_copy);
  CASE(no_rank_opens_the_name_late);
  CASE(the_close_deletes_no_other_file);
  CASE(a_rank_that_cannot_see_the_file_fails_only_if_it_must_write);
  return 2;
}
