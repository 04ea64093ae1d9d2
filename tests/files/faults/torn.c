/* What a dead process has left of an atomic write cannot be read until it is written again, and the
   survivors of a failed job can save their data. */
#define _GNU_SOURCE
#include <limits.h>
#include <sched.h>
#include <signal.h>
#include <sys/mount.h>
#include <sys/xattr.h>

#include "fault_case.h"

/* A death would end this job too. So this keeps the hidden files as they are in the middle of a
   write, and puts them back after the close. */
static void keep_hidden_files(int descriptor) {
  (void)descriptor;
  CHECK(system("rm -rf kept && mkdir kept && { cp -a .*.atomic* kept || true; }") == 0);
}

/* The write is to bytes 2 to 7, or with a stride of 2 to the even bytes from 2 to 12. */
static void leave_torn_write(int stride) {
  if (rank == 0) {
    make_file("data", "................");
    SUCCEEDS(MPI_File_open(MPI_COMM_SELF, "data", MPI_MODE_RDWR, MPI_INFO_NULL, &file));
    SUCCEEDS(MPI_File_set_atomicity(file, 1));
    view_every(stride, 2);
    faults.before_write = keep_hidden_files;
    SUCCEEDS(write_at(0, "bbbbbb"));
    SUCCEEDS(MPI_File_close(&file));
    CHECK(system("cp -a kept/. .") == 0);
  }
  MPI_Barrier(WORLD);
}

static int is_torn(MPI_Offset offset, int bytes) {
  char text[16];
  MPI_Barrier(WORLD);
  const int code = MPI_File_read_at(file, offset, text, bytes, MPI_CHAR, MPI_STATUS_IGNORE);
  CHECK(code == MPI_SUCCESS || text_has(code, "died in an atomic write"));
  MPI_Barrier(WORLD);
  return code != MPI_SUCCESS;
}

static void no_kind_of_read_gets_a_torn_write(void) {
  char text[4];
  leave_torn_write(1);
  for (int is_atomic = 0; is_atomic <= 1; ++is_atomic) {
    SUCCEEDS(try_to_open("data", MPI_MODE_RDONLY, "romio_cb_read", "enable"));
    SUCCEEDS(MPI_File_set_atomicity(file, is_atomic));
    CHECK(is_torn(0, 3) && is_torn(7, 1) && !is_torn(0, 2) && !is_torn(8, 8));
    CHECK_CLASS(MPI_ERR_IO,
                MPI_File_read_at_all(file, 4 * rank, text, 4, MPI_CHAR, MPI_STATUS_IGNORE));
    SUCCEEDS(MPI_File_close(&file));
  }
}

static void a_write_that_is_torn_after_the_open_is_not_read(void) {
  open_atomic("data");
  MPI_File ours = file;
  leave_torn_write(1);
  file = ours;
  CHECK(is_torn(2, 6));
  SUCCEEDS(MPI_File_close(&file));
}

static void a_torn_write_is_mended_piece_by_piece(void) {
  leave_torn_write(1);
  open_atomic("data");
  if (rank == 1) SUCCEEDS(write_at(4, "cc"));
  CHECK(is_torn(3, 1) && !is_torn(4, 2) && is_torn(6, 1));
  SUCCEEDS(MPI_File_close(&file));
  SUCCEEDS(try_to_open("data", MPI_MODE_RDWR, "romio_cb_write", "enable"));
  if (rank == 2) SUCCEEDS(write_at(6, "cc"));
  CHECK(is_torn(3, 1) && !is_torn(4, 12));
  SUCCEEDS(MPI_File_write_at_all(file, rank, "c", 1, MPI_CHAR, MPI_STATUS_IGNORE));
  CHECK(!is_torn(0, 16));
  SUCCEEDS(MPI_File_close(&file));
}

static void a_write_into_its_gaps_does_not_mend_a_torn_write(void) {
  leave_torn_write(2);
  open_atomic("data");
  for (int first = 1; first <= 2; ++first) {
    view_every(2, first);
    if (rank == 3) SUCCEEDS(write_at(0, first == 1 ? "ccccccc" : "cccccc"));
    CHECK(is_torn(0, 6) == (first == 1));
  }
  SUCCEEDS(MPI_File_close(&file));
}

static void a_write_of_the_same_range_and_length_mends_only_its_own_bytes(void) {
  MPI_Datatype ends;
  MPI_Type_vector(2, 3, 8, MPI_CHAR, &ends);
  MPI_Type_commit(&ends);
  leave_torn_write(2);
  open_atomic("data");
  SUCCEEDS(MPI_File_set_view(file, 2, MPI_CHAR, ends, "native", MPI_INFO_NULL));
  if (rank == 1) SUCCEEDS(write_at(0, "cccccc"));
  view_every(1, 0);
  CHECK(is_torn(6, 1) && !is_torn(2, 3));
  SUCCEEDS(MPI_File_close(&file));
  MPI_Type_free(&ends);
}

static void an_aggregator_hands_out_no_torn_write(void) {
  char text[4];
  leave_torn_write(1);
  const char* name = rank == 3 ? "unseen" : "data";
  SUCCEEDS(try_to_open(name, MPI_MODE_RDONLY, "romio_no_indep_rw", "true"));
  CHECK_CLASS(MPI_ERR_IO,
              MPI_File_read_at_all(file, rank == 3 ? 4 : 12, text, 4, MPI_CHAR, MPI_STATUS_IGNORE));
  SUCCEEDS(MPI_File_close(&file));
}

static void a_torn_write_is_not_read_where_its_note_cannot_be_written(void) {
  leave_torn_write(1);
  CHECK(system("chmod 400 .data.atomic/.????*") == 0);
  // That does not stop root.
  const int is_mounted = unshare(CLONE_NEWNS) == 0 &&
                         mount("none", "/", "none", MS_REC | MS_PRIVATE, NULL) == 0 &&
                         mount(".data.atomic", ".data.atomic", "none", MS_BIND, NULL) == 0;
  if (is_mounted) mount("none", ".data.atomic", "none", MS_BIND | MS_REMOUNT | MS_RDONLY, NULL);
  SUCCEEDS(try_to_open("data", MPI_MODE_RDONLY, NULL, NULL));
  CHECK(is_torn(2, 6));
  SUCCEEDS(MPI_File_close(&file));
  if (is_mounted) CHECK(umount(".data.atomic") == 0);
}

static void let_rank_1_begin(int descriptor) {
  (void)descriptor;
  make_file("writing", "");
  while (access("begun", F_OK) != 0) usleep(1000);
  usleep(200000);
}

static void a_write_into_the_gaps_of_a_live_one_leaves_no_note(void) {
  while (rank != 0 && access("writing", F_OK) != 0) usleep(1000);
  SUCCEEDS(
      MPI_File_open(MPI_COMM_SELF, "data", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file));
  if (rank == 0) {
    SUCCEEDS(MPI_File_set_atomicity(file, 1));
    view_every(2, 0);
    faults.before_write = let_rank_1_begin;
    SUCCEEDS(write_at(0, "aaaa"));
  } else if (rank == 1) {
    make_file("begun", "");
    SUCCEEDS(write_at(3, "b"));
  }
  CHECK(!is_torn(0, 7));
  SUCCEEDS(MPI_File_close(&file));
}

static void a_file_that_is_emptied_is_no_longer_torn(void) {
  for (int is_deleted = 0; is_deleted <= 1; ++is_deleted) {
    leave_torn_write(1);
    if (is_deleted && rank == 0) CHECK(unlink("data") == 0);
    open_atomic("data");
    CHECK(is_torn(0, 16) == !is_deleted);
    if (!is_deleted) SUCCEEDS(MPI_File_set_size(file, 0));
    SUCCEEDS(MPI_File_set_size(file, 16));
    CHECK(!is_torn(0, 16));
    SUCCEEDS(MPI_File_close(&file));
  }
}

enum { OVERLAY = 0x794c7630, FUSE = 0x65735546, ZFS = 0x2fc12fc1, LUSTRE = 0x0bd00bd0 };

static void a_file_that_an_overlay_has_copied_up_is_still_torn(void) {
  faults.kind = OVERLAY;
  leave_torn_write(1);
  if (rank == 0) CHECK(system("sleep 0.02 && mv data lower && cp lower data") == 0);
  open_file("data");
  CHECK(is_torn(2, 6));
  SUCCEEDS(MPI_File_close(&file));
}

/* An open bug, which test_torn_files.py runs. */
static void restored_on_an_overlay(void) {
  faults.kind = OVERLAY;
  leave_torn_write(1);
  if (rank == 0) CHECK(system("sleep 0.02 && rm data && echo its sound backup > data") == 0);
  open_file("data");
  const int is_refused = is_torn(2, 6);
  if (rank == 0) puts(is_refused ? "refused" : "read");
  SUCCEEDS(MPI_File_close(&file));
}

static void a_renamed_file_does_not_inherit_its_successors_note(void) {
  faults.kind = FUSE;
  open_atomic("data");
  if (rank == 0) CHECK(rename("data", "good") == 0);
  SUCCEEDS(MPI_File_close(&file));
  leave_torn_write(1);
  open_file("good");
  CHECK(!is_torn(2, 6));
  SUCCEEDS(write_at(0, "cccccccc"));
  CHECK(!is_torn(2, 6));
  SUCCEEDS(MPI_File_close(&file));
}

static void keep_attributes_too(int descriptor) {
  keep_hidden_files(descriptor);
  CHECK(system("cp -a data backup") == 0);
}

static void on_fuse_a_note_follows_its_file_but_not_a_copy(void) {
  if (setxattr(".", "user.trial", "", 0, 0) != 0) return;
  faults.kind = FUSE;
  if (rank == 0) make_file("data", "................");
  open_atomic("data");
  faults.before_write = keep_attributes_too;
  if (rank == 0) SUCCEEDS(write_at(2, "bbbbbb"));
  faults.before_write = NULL;
  SUCCEEDS(MPI_File_close(&file));
  if (rank == 0) {
    char names[1024] = "";
    CHECK(listxattr("data", names, sizeof names) >= 0 && !memmem(names, sizeof names, "sluice", 6));
    CHECK(system("cp -a kept/. . && cp --attributes-only --preserve=xattr backup data && "
                 "mkdir attic && mv data attic/old") == 0);
  }
  open_file("backup");
  CHECK(!is_torn(2, 6));
  SUCCEEDS(write_at(2, "cccccc"));
  SUCCEEDS(MPI_File_close(&file));
  open_file("attic/old");
  CHECK(is_torn(2, 6));
  SUCCEEDS(write_at(2, "cccccc"));
  CHECK(!is_torn(2, 6));
  SUCCEEDS(MPI_File_close(&file));
}

/* On FUSE, the file itself must also get back the attribute that the close has removed. */
static int leave_torn_write_with_its_attribute(void) {
  if (setxattr(".", "user.trial", "", 0, 0) != 0) return 0;
  faults.kind = FUSE;
  open_atomic("data");
  faults.before_write = keep_attributes_too;
  if (rank == 0) SUCCEEDS(write_at(2, "bbbbbb"));
  faults.before_write = NULL;
  SUCCEEDS(MPI_File_close(&file));
  if (rank == 0)
    CHECK(system("cp -a kept/. . && cp --attributes-only --preserve=xattr backup data") == 0);
  MPI_Barrier(WORLD);
  return 1;
}

static void on_fuse_a_copy_with_the_same_inode_number_mends_nothing(void) {
  struct stat original = {0}, copy = {0};
  if (!leave_torn_write_with_its_attribute()) return;
  CHECK(stat("data", &original) == 0 && stat("backup", &copy) == 0);
  faults.inode_shift = (int)(original.st_ino - copy.st_ino);
  open_file("backup");
  SUCCEEDS(write_at(2, "cccccc"));
  SUCCEEDS(MPI_File_close(&file));
  faults.inode_shift = 0;
  open_file("data");
  CHECK(is_torn(2, 6));
  SUCCEEDS(MPI_File_close(&file));
}

static void rewritten_on_fuse_while_its_copy_has_its_old_name(void) {
  if (!leave_torn_write_with_its_attribute()) return;
  if (rank == 0) CHECK(system("mv data old && cp -a old data") == 0);
  open_file("old");
  CHECK(is_torn(2, 6));
  SUCCEEDS(write_at(2, "cccccc"));
  const int is_refused = is_torn(2, 6);
  if (rank == 0) puts(is_refused ? "refused" : "read");
  SUCCEEDS(MPI_File_close(&file));
}

static char long_name[241];

static void keep_a_copy_of_the_long_name(int descriptor) {
  keep_hidden_files(descriptor);
  CHECK(system("cp -a nnn* backup") == 0);
}

static void on_fuse_such_a_copy_mends_nothing_under_a_long_name(void) {
  struct stat original = {0}, copy = {0};
  if (setxattr(".", "user.trial", "", 0, 0) != 0) return;
  faults.kind = FUSE;
  open_atomic(memset(long_name, 'n', sizeof long_name - 1));
  faults.before_write = keep_a_copy_of_the_long_name;
  if (rank == 0) SUCCEEDS(write_at(2, "bbbbbb"));
  faults.before_write = NULL;
  SUCCEEDS(MPI_File_close(&file));
  if (rank == 0) CHECK(system("cp -a kept/. . && cp -a --attributes-only backup nnn*") == 0);
  MPI_Barrier(WORLD);
  CHECK(stat(long_name, &original) == 0 && stat("backup", &copy) == 0);
  faults.inode_shift = (int)(original.st_ino - copy.st_ino);
  open_file("backup");
  SUCCEEDS(write_at(2, "cccccc"));
  SUCCEEDS(MPI_File_close(&file));
  faults.inode_shift = 0;
  open_file(long_name);
  CHECK(is_torn(2, 6));
  SUCCEEDS(MPI_File_close(&file));
}

static void on_fuse_long_names_that_begin_alike_share_no_notes(void) {
  faults.kind = FUSE;
  open_atomic(memset(long_name, 'n', sizeof long_name - 1));
  faults.before_write = keep_hidden_files;
  if (rank == 0) SUCCEEDS(write_at(2, "bbbbbb"));
  faults.before_write = NULL;
  SUCCEEDS(MPI_File_close(&file));
  if (rank == 0) CHECK(system("cp -a kept/. .") == 0);
  MPI_Barrier(WORLD);
  long_name[sizeof long_name - 2] = 'o';
  open_atomic(long_name);
  CHECK(!is_torn(2, 6));
  SUCCEEDS(write_at(2, "cccccc"));
  SUCCEEDS(MPI_File_close(&file));
  long_name[sizeof long_name - 2] = 'n';
  open_file(long_name);
  CHECK(is_torn(2, 6));
  SUCCEEDS(MPI_File_close(&file));
}

static void on_fuse_the_attributes_of_killed_jobs_give_way(void) {
  char name[64];
  if (rank == 0) make_file("data", "................"), make_file("blank", "");
  for (int job = 0; rank == 0 && job < 1000; ++job) {
    snprintf(name, sizeof name, "user.sluice.atomic-notes.1-.%016x", job);
    if (setxattr("data", name, "blank", 5, 0) != 0) break;
  }
  if (!leave_torn_write_with_its_attribute()) return;
  if (rank == 0) CHECK(rename("data", "old") == 0);
  open_file("old");
  CHECK(is_torn(2, 6));
  SUCCEEDS(MPI_File_close(&file));
}

/* The new file is given the old one's inode number. */
static void a_file_does_not_inherit_a_note_with_its_inode(void) {
  struct stat old = {0}, young = {0};
  struct file_handle handle = {0};
  name_to_handle_at(AT_FDCWD, ".", &handle, &(int){0}, 0);
  if (handle.handle_bytes == 0) return; /* this file system has no handles */
  faults.kind = LUSTRE;
  leave_torn_write(1);
  if (rank == 0) make_file("other", "................");
  MPI_Barrier(WORLD);
  CHECK(stat("data", &old) == 0 && stat("other", &young) == 0);
  faults.inode_shift = (int)(old.st_ino - young.st_ino);
  open_file("other");
  CHECK(!is_torn(2, 6));
  SUCCEEDS(MPI_File_close(&file));
}

static void on_zfs_a_note_is_about_the_file_and_not_its_name(void) {
  faults.kind = ZFS;
  leave_torn_write(1);
  if (rank == 0) CHECK(system("sleep 0.02 && mv data old && cp old data") == 0);
  for (int is_old = 0; is_old <= 1; ++is_old) {
    open_file(is_old ? "old" : "data");
    CHECK(is_torn(2, 6) == is_old);
    SUCCEEDS(MPI_File_close(&file));
  }
}

static void a_write_to_a_copy_does_not_mend_its_original(void) {
  faults.kind = FUSE;
  leave_torn_write(1);
  char notes[PATH_MAX];
  CHECK(realpath(".data.atomic", notes));
  if (rank == 0) make_file("copy", "................");
  if (rank == 0) setxattr("copy", "user.sluice.atomic.1", notes, strlen(notes), 0); /* as cp -a */
  open_file("copy");
  SUCCEEDS(write_at(2, "cccccc"));
  SUCCEEDS(MPI_File_close(&file));
  open_file("data");
  CHECK(is_torn(2, 6));
  SUCCEEDS(MPI_File_close(&file));
}

static void no_other_user_can_open_the_notes(void) {
  umask(0);
  open_atomic("data");
  CHECK(system("test $(stat -c %a .data.atomic/.????*) = 600") == 0);
  SUCCEEDS(MPI_File_close(&file));
}

static void hold_lock_until_all_want_it(int descriptor) {
  (void)descriptor;
  while (access("a", F_OK) != 0 || access("b", F_OK) != 0 || access("c", F_OK) != 0) usleep(1000);
  usleep(200000);
}

static void survivors_take_turns_to_save_on_nfs(void) {
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  open_file("nfs:data");
  view_every(3, rank);
  for (int other = 0; rank == 3 && other < 3; ++other) hear_from(other);
  if (rank == 3) raise(SIGKILL);
  tell(3);
  CHECK(MPI_Barrier(WORLD) != MPI_SUCCESS);
  faults.before_write = hold_lock_until_all_want_it;
  make_file(own_letter(), "");
  SUCCEEDS(write_at(0, (const char*[]){"aa", "bb", "cc"}[rank]));
  if (holds("data", "abcabc")) puts("all have saved");
  fflush(stdout);
  _exit(1);
}

static int locked_notes;

static void unlock_notes(int number) {
  (void)number;
  close(locked_notes);
}

/* The notes are locked for a moment, as if by another survivor. */
static void a_survivor_waits_for_its_turn_to_mend(void) {
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  leave_torn_write(1);
  open_file("data");
  if (rank == 0) {
    CHECK(system("ln -s .data.atomic/.????* notes") == 0);
    locked_notes = open("notes", O_RDWR);
    CHECK(fcntl(locked_notes, F_OFD_SETLK, &(struct flock){.l_type = F_WRLCK, .l_len = 1}) == 0);
  }
  for (int other = 0; rank == 3 && other < 3; ++other) hear_from(other);
  if (rank == 3) raise(SIGKILL);
  tell(3);
  CHECK(MPI_Barrier(WORLD) != MPI_SUCCESS);
  signal(SIGALRM, unlock_notes);
  if (rank == 0) ualarm(300000, 0);
  if (rank == 0 && write_at(2, "cc") == MPI_SUCCESS) puts("all have saved");
  fflush(stdout);
  _exit(1);
}

static void fail_the_job_and_wait_until_that_is_known(int descriptor) {
  (void)descriptor;
  while (access("queued", F_OK) != 0) usleep(1000);
  make_file("writing", "");
  while (access("failed", F_OK) != 0) usleep(1000);
}

/* The failure stops the first write after one batch. */
static void a_later_write_leaves_the_note_of_one_that_the_failure_has_stopped(void) {
  static char data[2 << 20];
  MPI_Request first, second;
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  open_atomic("data");
  for (int other = 0; rank == 3 && other < 3; ++other) hear_from(other);
  if (rank != 3) tell(3);
  while (rank != 0 && access("writing", F_OK) != 0) usleep(1000);
  if (rank == 3) raise(SIGKILL);
  while (rank != 0 && access("compared", F_OK) != 0) usleep(1000);
  if (rank != 0) _exit(1);
  faults.before_write = fail_the_job_and_wait_until_that_is_known;
  SUCCEEDS(MPI_File_iwrite_at(file, 1, data, sizeof data, MPI_CHAR, &first));
  SUCCEEDS(MPI_File_iwrite_at(file, 0, data, 1, MPI_CHAR, &second));
  make_file("queued", "");
  CHECK(MPI_Barrier(WORLD) != MPI_SUCCESS);
  CHECK(system("cp .data.atomic/.????* before && touch failed && sleep 0.5") == 0);
  if (system("cmp .data.atomic/.????* before") == 0) puts("the note has stayed");
  fflush(stdout);
  make_file("compared", "");
  raise(SIGKILL); /* at _exit(), ThreadSanitizer calls the thread of the open file a leak */
}

int main(int count, char** arguments) {
  const char* chosen = start_case(count, arguments);
  CASE(no_kind_of_read_gets_a_torn_write);
  CASE(a_write_that_is_torn_after_the_open_is_not_read);
  CASE(a_torn_write_is_mended_piece_by_piece);
  CASE(a_write_into_its_gaps_does_not_mend_a_torn_write);
  CASE(a_write_of_the_same_range_and_length_mends_only_its_own_bytes);
  CASE(an_aggregator_hands_out_no_torn_write);
  CASE(a_torn_write_is_not_read_where_its_note_cannot_be_written);
  CASE(a_write_into_the_gaps_of_a_live_one_leaves_no_note);
  CASE(a_later_write_leaves_the_note_of_one_that_the_failure_has_stopped);
  CASE(a_survivor_waits_for_its_turn_to_mend);
  CASE(a_file_that_is_emptied_is_no_longer_torn);
  /* Not a test of its own: */ CASE(restored_on_an_overlay);
  CASE(a_file_that_an_overlay_has_copied_up_is_still_torn);
  CASE(a_renamed_file_does_not_inherit_its_successors_note);
  CASE(on_fuse_a_note_follows_its_file_but_not_a_copy);
  CASE(on_fuse_a_copy_with_the_same_inode_number_mends_nothing);
  /* Not a test of its own: */ CASE(rewritten_on_fuse_while_its_copy_has_its_old_name);
  CASE(on_fuse_such_a_copy_mends_nothing_under_a_long_name);
  CASE(on_fuse_long_names_that_begin_alike_share_no_notes);
  CASE(on_fuse_the_attributes_of_killed_jobs_give_way);
  CASE(a_file_does_not_inherit_a_note_with_its_inode);
  CASE(on_zfs_a_note_is_about_the_file_and_not_its_name);
  CASE(a_write_to_a_copy_does_not_mend_its_original);
  CASE(no_other_user_can_open_the_notes);
  CASE(survivors_take_turns_to_save_on_nfs);
  return 2;
}
