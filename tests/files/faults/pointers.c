/* A file pointer gives each write a place of its own, and leaves no hole. */
#define _GNU_SOURCE
#include <glob.h>
#include <linux/magic.h>
#include <pthread.h>
#include <sys/xattr.h>

#include "fault_case.h"

static int append(const char* text) {
  return MPI_File_write_shared(file, text, strlen(text), MPI_CHAR, MPI_STATUS_IGNORE);
}

static int append_in_order(const char* text) {
  return MPI_File_write_ordered(file, text, strlen(text), MPI_CHAR, MPI_STATUS_IGNORE);
}

static void append_in_turn(int first, int last) {
  for (int turn = first; turn <= last; ++turn) {
    if (rank == turn) SUCCEEDS(append(own_letter()));
    MPI_Barrier(WORLD);
  }
}

static int for_each_hidden_file(void (*action)(const char*)) {
  glob_t found;
  if (glob(".data*", 0, NULL, &found) != 0) return 0;
  const int count = found.gl_pathc;
  for (int i = 0; i < count; ++i) action(found.gl_pathv[i]);
  globfree(&found);
  return count;
}

static void remove_file(const char* name) { CHECK(unlink(name) == 0); }

static void links_lead_to_one_shared_pointer(void) {
  const char* names[] = {"data", "own/symbolic", "own/hard", "hard"};
  if (rank == 0) {
    make_file("data", "");
    CHECK(mkdir("own", 0700) == 0 && symlink("../data", names[1]) == 0);
    CHECK(link("data", names[2]) == 0 && link("data", names[3]) == 0);
  }
  for (int shift = 0; shift < size; ++shift) {
    open_file(names[(rank + shift) % size]);
    SUCCEEDS(MPI_File_set_size(file, 0));
    append_in_turn(0, 3);
    SUCCEEDS(MPI_File_close(&file));
    CHECK(holds("data", "abcd"));
  }
}

static void remove_the_hidden_files(int count) {
  MPI_Barrier(WORLD);
  if (rank == 0) CHECK(for_each_hidden_file(remove_file) == count);
  MPI_Barrier(WORLD);
}

/* No rank would make it anew, so another program does. */
static void replace_file(const char* name) {
  remove_file(name);
  make_file(name, "");
}

static void a_replaced_count_is_noticed(void) {
  faults.has_no_extended_attributes = 1;
  open_file("data");
  append_in_turn(0, 1);
  if (rank == 0) CHECK(for_each_hidden_file(replace_file) == 1);
  MPI_Barrier(WORLD);
  append_in_turn(2, 3);
  const int code = MPI_File_sync(file);
  CHECK(rank > 1 || class_of(code) == MPI_ERR_IO); /* those whose letters are lost */
  CHECK_CLASS(MPI_ERR_IO, append_in_order("x"));
  CHECK_CLASS(MPI_ERR_IO, MPI_File_close(&file));
  MPI_Barrier(WORLD);
  CHECK(for_each_hidden_file(remove_file) == 0);
}

static int has_label(const char* path) {
  char names[4096];
  const ssize_t bytes = listxattr(path, names, sizeof names);
  for (ssize_t at = 0; at < bytes; at += strlen(names + at) + 1) {
    if (strstr(names + at, "sluice")) return 1;
  }
  return 0;
}

static int is_labelled(void) { return has_label("data"); }

static void a_removed_count_is_not_made_anew(void) {
  open_file("data");
  append_in_turn(0, 1);
  remove_the_hidden_files(1);
  for (int turn = 2; turn <= 3; ++turn) {
    for (int again = 0; rank == turn && again < 2; ++again) CHECK_CLASS(MPI_ERR_IO, append("x"));
    MPI_Barrier(WORLD);
  }
  append_in_turn(0, 1);
  SUCCEEDS(MPI_File_close(&file));
  CHECK(holds("data", "abab") && !is_labelled() && for_each_hidden_file(remove_file) == 0);
}

static void no_count_is_made_anew_without_extended_attributes(void) {
  faults.has_no_extended_attributes = 1;
  a_removed_count_is_not_made_anew();
}

static void no_count_is_made_anew_beside_another_opening(void) {
  open_file("data");
  MPI_File other = file;
  open_file("data");
  append_in_turn(0, 1);
  MPI_Offset position;
  if (rank == 0) SUCCEEDS(MPI_File_get_position_shared(other, &position));
  remove_the_hidden_files(2);
  if (rank == 3) CHECK_CLASS(MPI_ERR_IO, append("x"));
  SUCCEEDS(MPI_File_close(&other));
  SUCCEEDS(MPI_File_close(&file));
  CHECK(holds("data", "ab"));
}

/* On ext4 their labels do not all fit. */
static void many_openings_of_one_file_each_have_a_pointer(void) {
  MPI_File openings[100];
  for (int index = 0; index < 100; ++index) {
    open_file("data");
    openings[index] = file;
  }
  for (int index = 0; index < 100; ++index) {
    file = openings[index];
    append_in_turn(0, 3);
  }
  for (int index = 0; index < 100; ++index) SUCCEEDS(MPI_File_close(&openings[index]));
  CHECK(holds("data", "abcd") && !is_labelled());
}

static void append_without_a_label(void) {
  open_file("data");
  faults.has_no_extended_attributes = 1;
  append_in_turn(0, 1);
}

static void a_label_that_is_refused_after_the_open_fails_no_call(void) {
  append_without_a_label();
  append_in_turn(2, 3);
  SUCCEEDS(MPI_File_close(&file));
  CHECK(holds("data", "abcd"));
}

/* The rank that started the count has long been in the close when the last one comes. */
static void check_that_no_count_is_made_anew(void) {
  if (rank == 3) {
    usleep(100000);
    CHECK_CLASS(MPI_ERR_IO, append("x"));
  }
  SUCCEEDS(MPI_File_close(&file));
  CHECK(holds("data", "ab"));
}

static void no_count_is_made_anew_if_its_label_was_refused(void) {
  append_without_a_label();
  remove_the_hidden_files(1);
  check_that_no_count_is_made_anew();
}

static void no_count_is_made_anew_as_permissions_come_and_go(void) {
  enum { kForbiddenAtFirst = 1, kForbiddenLater = 2, kOnLustre = 4, kWays = 8 };
  for (int way = 0; way < kWays; ++way) {
    faults.is_forbidden = 0;
    faults.kind = way & kOnLustre ? 0x0bd00bd0 : 0;
    open_file("data");
    faults.is_forbidden = way & kForbiddenAtFirst;
    append_in_turn(0, 1);
    remove_the_hidden_files(1);
    faults.is_forbidden = way & kForbiddenLater;
    check_that_no_count_is_made_anew();
    CHECK(!is_labelled() && !has_label("."));
  }
}

static void no_count_is_made_anew_in_a_new_folder(void) {
  if (rank == 0) CHECK(mkdir("folder", 0700) == 0 && symlink("old/data", "data") == 0);
  open_file("folder/data");
  faults.is_forbidden = 1;
  append_in_turn(0, 1);
  if (rank == 0) CHECK(rename("folder", "old") == 0 && mkdir("folder", 0700) == 0);
  MPI_Barrier(WORLD);
  check_that_no_count_is_made_anew();
}

static void locks_of_the_program_and_of_a_count_without_a_label_do_not_meet(void) {
  struct flock all = {.l_type = F_RDLCK};
  const int folder = open(".", O_RDONLY);
  open_file("data");
  CHECK(fcntl(folder, F_SETLK, &all) == 0);
  faults.is_forbidden = 1;
  MPI_Barrier(WORLD);
  append_in_turn(0, 1);
  if (rank == 2) {
    const int own = open("data", O_WRONLY);
    CHECK(lockf(own, F_TLOCK, 0) == 0 && close(own) == 0);
  }
  append_in_turn(2, 3);
  SUCCEEDS(MPI_File_close(&file));
  CHECK(holds("data", "abcd"));
}

/* The kernel tells of only one lock on a byte, which would be this one. */
static void no_count_is_made_anew_in_a_folder_that_somebody_has_locked(void) {
  struct flock all = {.l_type = F_RDLCK};
  open_file("data");
  CHECK(fcntl(open(".", O_RDONLY), F_OFD_SETLK, &all) == 0);
  faults.is_forbidden = 1;
  MPI_Barrier(WORLD);
  append_in_turn(0, 1);
  remove_the_hidden_files(1);
  check_that_no_count_is_made_anew();
  CHECK(!has_label("."));
}

/* The kernel lists a new lock beside its owner's older ones, and so before ours. */
static void lose_the_count_behind_a_widened_lock(atomic_int* refusal) {
  struct flock lock = {.l_type = F_RDLCK, .l_len = 2};
  open_file("data");
  const int folder = open(".", O_RDONLY);
  CHECK(fcntl(folder, F_OFD_SETLK, &lock) == 0);
  *refusal = 1;
  MPI_Barrier(WORLD);
  append_in_turn(0, 1);
  lock.l_len = 0;
  CHECK(fcntl(folder, F_OFD_SETLK, &lock) == 0);
  *refusal = 0;
  remove_the_hidden_files(1);
  check_that_no_count_is_made_anew();
}

static void no_count_is_made_anew_behind_a_widened_lock(void) {
  lose_the_count_behind_a_widened_lock(&faults.is_forbidden);
  CHECK(!has_label("."));
}

static void nor_if_the_folder_refused_its_label_too(void) {
  lose_the_count_behind_a_widened_lock(&faults.has_no_extended_attributes);
}

static void a_count_can_start_once_a_strangers_lock_has_gone(void) {
  struct flock all = {.l_type = F_RDLCK};
  open_file("data");
  const int folder = open(".", O_RDONLY);
  CHECK(fcntl(folder, F_OFD_SETLK, &all) == 0);
  faults.has_no_extended_attributes = 1;
  if (rank == 1) CHECK_CLASS(MPI_ERR_IO, append("x"));
  CHECK(close(folder) == 0);
  MPI_Barrier(WORLD);
  append_in_turn(0, 3);
  SUCCEEDS(MPI_File_close(&file));
  CHECK(holds("data", "abcd"));
}

static void open_to_read(const char* text) {
  if (rank == 0) make_file("data", text);
  SUCCEEDS(try_to_open("data", MPI_MODE_RDONLY, NULL, NULL));
}

static int read_letter(char* letter) {
  return MPI_File_read_shared(file, letter, 1, MPI_CHAR, MPI_STATUS_IGNORE);
}

static void no_count_is_made_anew_for_readers(void) {
  char letter;
  open_to_read("abcd");
  if (rank == 0) SUCCEEDS(read_letter(&letter));
  remove_the_hidden_files(1);
  if (rank == 3) CHECK_CLASS(MPI_ERR_IO, read_letter(&letter));
  SUCCEEDS(MPI_File_close(&file));
  CHECK(!is_labelled());
}

static void readers_whose_locks_are_not_shared_get_no_record_twice(void) {
  const char text[] = "abcdefghijklmnopqrstuvwx";
  faults.has_local_locks = 1;
  faults.kind = FUSE_SUPER_MAGIC;
  open_to_read(text);
  int seen = 0;
  for (int i = 0; i < 6; ++i) {
    char letter;
    SUCCEEDS(read_letter(&letter));
    seen |= 1 << (letter - 'a');
  }
  MPI_Allreduce(MPI_IN_PLACE, &seen, 1, MPI_INT, MPI_BOR, WORLD);
  CHECK(seen == (1 << strlen(text)) - 1);
  SUCCEEDS(MPI_File_close(&file));
}

static void readers_with_folders_of_their_own_get_no_record_twice(void) {
  char name[16], letter;
  snprintf(name, sizeof name, "%s/data", own_letter());
  CHECK(mkdir(own_letter(), 0700) == 0);
  make_file(name, "abcd");
  SUCCEEDS(try_to_open(name, MPI_MODE_RDONLY, NULL, NULL));
  CHECK_CLASS(rank == 0 ? MPI_SUCCESS : MPI_ERR_IO, read_letter(&letter));
  SUCCEEDS(MPI_File_close(&file));
}

static void a_client_that_caches_in_spite_of_locks_loses_no_record(void) {
  faults.caches_hidden_files = 1;
  faults.kind = FUSE_SUPER_MAGIC;
  open_file("data");
  for (int round = 0; round < 2; ++round) append_in_turn(0, 3);
  SUCCEEDS(MPI_File_sync(file));
  SUCCEEDS(MPI_File_close(&file));
  CHECK(holds("data", "abcdabcd"));
}

static void check_that_none_is_hidden(void) { CHECK(for_each_hidden_file(remove_file) == 0); }

static void an_unused_count_is_not_left_behind(void) {
  faults.has_no_extended_attributes = 1;
  open_file("data");
  SUCCEEDS(MPI_File_close(&file));
  check_that_none_is_hidden();
  open_file("data"); /* and it stays open */
  if (rank == 0) atexit(check_that_none_is_hidden);
}

/* With locks that hold on one machine only, one rank's update of the count can undo another's. */
static void forget_the_count(const char* name) {
  const long long zero = 0;
  const int hidden = open(name, O_WRONLY);
  CHECK(pwrite(hidden, &zero, sizeof zero, 0) == sizeof zero && close(hidden) == 0);
}

static void a_lost_update_of_the_count_is_noticed(void) {
  open_file("data");
  append_in_turn(0, 0);
  if (rank == 0) CHECK(for_each_hidden_file(forget_the_count) == 1);
  MPI_Barrier(WORLD);
  append_in_turn(1, 3);
  CHECK_CLASS(MPI_ERR_IO, MPI_File_sync(file));
  CHECK_CLASS(MPI_ERR_IO, MPI_File_close(&file));
}

static void locks_that_are_not_shared_split_no_pointer(void) {
  faults.has_local_locks = 1;
  open_file("data");
  for (int i = 0; i < 20; ++i) SUCCEEDS(append(own_letter()));
  SUCCEEDS(MPI_File_close(&file));
  CHECK(strlen(text_of("data")) == 80 && for_each_hidden_file(remove_file) == 0);
}

static void check_is_private(const char* name) {
  struct stat status;
  CHECK(stat(name, &status) == 0 && (status.st_mode & 077) == 0);
}

static void no_other_user_can_open_a_hidden_file(void) {
  umask(0);
  open_atomic("data");
  append_in_turn(0, 3);
  CHECK(for_each_hidden_file(check_is_private) > 0);
  MPI_Barrier(WORLD);
  SUCCEEDS(MPI_File_close(&file));
}

static void* append_while_rank_0_waits(void* unused) {
  usleep(200000);
  SUCCEEDS(append("t"));
  tell(1);
  return unused;
}

static void an_ordered_write_leaves_room_for_another_threads(void) {
  pthread_t thread;
  open_file("data");
  if (rank == 0) CHECK(pthread_create(&thread, NULL, append_while_rank_0_waits, NULL) == 0);
  if (rank == 1) hear_from(0);
  SUCCEEDS(append_in_order(own_letter()));
  if (rank == 0) pthread_join(thread, NULL);
  SUCCEEDS(MPI_File_close(&file));
  CHECK(holds("data", "tabcd"));
}

static atomic_int may_stop, appended;

static void* keep_appending(void* unused) {
  for (; !may_stop && appended < 10000; ++appended) SUCCEEDS(append("t"));
  return unused;
}

static void collective_moves_lose_no_other_threads_write(void) {
  enum { kRounds = 100 };
  pthread_t thread;
  open_file("data");
  CHECK(pthread_create(&thread, NULL, keep_appending, NULL) == 0);
  for (int round = 0; round < kRounds; ++round) {
    SUCCEEDS(append_in_order("o"));
    SUCCEEDS(MPI_File_seek_shared(file, 0, MPI_SEEK_CUR));
  }
  may_stop = 1;
  pthread_join(thread, NULL);
  SUCCEEDS(MPI_File_close(&file));
  int letters = appended + kRounds;
  MPI_Allreduce(MPI_IN_PLACE, &letters, 1, MPI_INT, MPI_SUM, WORLD);
  CHECK((int)strlen(text_of("data")) == letters);
}

static int write_in_form(int form, const char* text) {
  MPI_Request request;
  MPI_Status status;
  if (form == 0) return MPI_File_write(file, text, 1, MPI_CHAR, &status);
  if (form == 1) return MPI_File_write_all(file, text, 1, MPI_CHAR, &status);
  if (form == 2) {
    const int code = MPI_File_write_all_begin(file, text, 1, MPI_CHAR);
    return code == MPI_SUCCESS ? MPI_File_write_all_end(file, text, &status) : code;
  }
  SUCCEEDS((form == 3 ? MPI_File_iwrite : MPI_File_iwrite_all)(file, text, 1, MPI_CHAR, &request));
  return MPI_Wait(&request, &status);
}

static void a_retry_lands_where_the_failed_write_should_have(void) {
  open_file("data");
  view_every(size, rank);
  for (int form = 0; form < 5; ++form) {
    faults.is_full = 1;
    CHECK_CLASS(MPI_ERR_NO_SPACE, write_in_form(form, "x"));
    faults.is_full = 0;
    SUCCEEDS(write_in_form(form, own_letter()));
  }
  /* Another rank's mistake fails the call too. */
  CHECK_CLASS(MPI_ERR_COUNT,
              MPI_File_write_all(file, "x", rank == 1 ? -1 : 1, MPI_CHAR, MPI_STATUS_IGNORE));
  SUCCEEDS(write_in_form(1, own_letter()));
  SUCCEEDS(MPI_File_close(&file));
  CHECK(holds("data", "abcdabcdabcdabcdabcdabcd"));
}

static void a_retry_at_the_shared_pointer_does_too(void) {
  MPI_Request request;
  open_file("data");
  faults.is_full = 1;
  if (rank == 1) {
    CHECK_CLASS(MPI_ERR_NO_SPACE, append("x"));
    SUCCEEDS(MPI_File_iwrite_shared(file, "x", 1, MPI_CHAR, &request));
    CHECK_CLASS(MPI_ERR_NO_SPACE, MPI_Wait(&request, MPI_STATUS_IGNORE));
  }
  CHECK_CLASS(MPI_ERR_NO_SPACE, append_in_order("x"));
  faults.is_full = 0;
  append_in_turn(0, 3);
  SUCCEEDS(append_in_order(own_letter()));
  SUCCEEDS(MPI_File_sync(file));
  SUCCEEDS(MPI_File_close(&file));
  CHECK(holds("data", "abcdabcd"));
}

static void fail_to_write(int is_shared, int count, MPI_Request* requests) {
  faults.is_full = 1;
  for (int i = 0; i < count; ++i) {
    SUCCEEDS((is_shared ? MPI_File_iwrite_shared : MPI_File_iwrite)(file, "x", 1, MPI_CHAR,
                                                                    &requests[i]));
  }
  SUCCEEDS(MPI_File_sync(file)); /* it waits for them */
  faults.is_full = 0;
}

static void hear_of_failure(MPI_Request* request) {
  CHECK_CLASS(MPI_ERR_NO_SPACE, MPI_Wait(request, MPI_STATUS_IGNORE));
}

static MPI_Offset position_of(int is_shared) {
  MPI_Offset position;
  SUCCEEDS((is_shared ? MPI_File_get_position_shared : MPI_File_get_position)(file, &position));
  return position;
}

static void several_failed_writes_are_all_taken_back(void) {
  const int orders[][4] = {{0, 1, 2, 3}, {3, 2, 1, 0}, {2, 0, 3, 1}};
  MPI_Request requests[4];
  open_file("data");
  for (int is_shared = 0; rank == 0 && is_shared <= 1; ++is_shared) {
    for (int order = 0; order < 3; ++order) {
      fail_to_write(is_shared, 4, requests);
      for (int i = 0; i < 4; ++i) hear_of_failure(&requests[orders[order][i]]);
      CHECK(position_of(is_shared) == 0);
    }
    /* Not one that the program may have made good meanwhile. */
    fail_to_write(is_shared, 2, requests);
    hear_of_failure(&requests[0]);
    SUCCEEDS(write_at(0, "x"));
    hear_of_failure(&requests[1]);
    CHECK(position_of(is_shared) == 1);
  }
  SUCCEEDS(MPI_File_close(&file));
}

/* Two writes of rank 0 fail, and rank 1 has written behind them before it hears of that. */
static void be_overtaken(void) {
  MPI_Request requests[2];
  open_file("data");
  SUCCEEDS(MPI_File_set_size(file, 0));
  if (rank == 0) fail_to_write(1, 2, requests);
  MPI_Barrier(WORLD);
  append_in_turn(1, 1);
  for (int i = 0; rank == 0 && i < 2; ++i) hear_of_failure(&requests[i]);
}

static void a_retry_fills_the_place_of_an_overtaken_write(void) {
  be_overtaken();
  if (rank == 0) {
    faults.is_full = 1;
    CHECK_CLASS(MPI_ERR_NO_SPACE, append("1"));
    faults.is_full = 0;
    SUCCEEDS(append("1"));
    SUCCEEDS(append("2"));
    SUCCEEDS(append("3"));
  }
  SUCCEEDS(MPI_File_close(&file));
  CHECK(holds("data", "12b3"));
}

static void* append_once(void* unused) {
  SUCCEEDS(append("n"));
  return unused;
}

static void what_is_no_retry_goes_to_the_shared_pointer(void) {
  enum { kRepair, kOtherLength, kQuestion, kOtherThread, kSeek, kReasons };
  for (int reason = 0; reason < kReasons; ++reason) {
    pthread_t thread;
    be_overtaken();
    if (reason == kSeek) SUCCEEDS(MPI_File_seek_shared(file, 3, MPI_SEEK_SET));
    if (rank == 0) {
      if (reason == kRepair) SUCCEEDS(write_at(0, "12"));
      if (reason == kOtherLength) SUCCEEDS(append("nn"));
      if (reason == kQuestion) CHECK(position_of(1) == 3);
      if (reason != kOtherThread) append_once(NULL);
      if (reason == kOtherThread) {
        CHECK(pthread_create(&thread, NULL, append_once, NULL) == 0);
        pthread_join(thread, NULL);
      }
    }
    SUCCEEDS(MPI_File_close(&file));
    CHECK(strcmp(text_of("data") + 2, reason == kOtherLength ? "bnnn" : "bn") == 0);
  }
}

static void no_room_for_the_count_moves_no_pointer(void) {
  open_file("data");
  append_in_turn(0, 0);
  faults.has_no_room_for_hidden_files = 1;
  if (rank == 3) CHECK_CLASS(MPI_ERR_NO_SPACE, append("x"));
  faults.has_no_room_for_hidden_files = 0;
  MPI_Barrier(WORLD);
  append_in_turn(1, 3);
  SUCCEEDS(MPI_File_close(&file));
  CHECK(holds("data", "abcd"));
}

/* The seek is to where the failed write has left the pointer. */
static void a_failed_write_undoes_no_later_move(void) {
  MPI_Request requests[2];
  MPI_Offset position;
  open_file("data");
  faults.is_full = rank == 0;
  if (rank == 0) {
    SUCCEEDS(MPI_File_iwrite(file, "x", 1, MPI_CHAR, &requests[0]));
    SUCCEEDS(MPI_File_seek(file, 1, MPI_SEEK_SET));
    SUCCEEDS(MPI_File_iwrite_shared(file, "x", 1, MPI_CHAR, &requests[1]));
  }
  MPI_Barrier(WORLD);
  append_in_turn(1, 1);
  if (rank == 0) {
    CHECK_CLASS(MPI_ERR_NO_SPACE, MPI_Wait(&requests[0], MPI_STATUS_IGNORE));
    CHECK_CLASS(MPI_ERR_NO_SPACE, MPI_Wait(&requests[1], MPI_STATUS_IGNORE));
    CHECK(MPI_File_get_position(file, &position) == MPI_SUCCESS && position == 1);
    CHECK(MPI_File_get_position_shared(file, &position) == MPI_SUCCESS && position == 2);
  }
  SUCCEEDS(MPI_File_close(&file));
}

enum Sequel { RETRY, RETRY_WHILE_FULL, ASK, SHORTER_WRITE, ORDERED_WRITE, SEEK, SEQUELS };

static void append_to_a_filling_disk(int first_failing_write, int is_full, enum Sequel sequel) {
  MPI_Offset position;
  faults.first_failing_hidden_write = first_failing_write;
  faults.is_full = is_full;
  const int has_failed = append("bb") != MPI_SUCCESS;
  if (has_failed && sequel == RETRY_WHILE_FULL) {
    CHECK(append("bb") != MPI_SUCCESS && append("b") != MPI_SUCCESS);
    if (is_full) CHECK(append_in_order("bb") != MPI_SUCCESS);
    MPI_File_seek_shared(file, 0, MPI_SEEK_CUR);
  }
  faults.first_failing_hidden_write = faults.is_full = 0;
  if (!has_failed) return;
  if (sequel == ASK) CHECK(MPI_File_get_position_shared(file, &position) == 0 && position == 1);
  if (sequel == SEEK) SUCCEEDS(MPI_File_seek_shared(file, 0, MPI_SEEK_CUR));
  if (sequel == SHORTER_WRITE) SUCCEEDS(append("b"));
  SUCCEEDS(sequel == ORDERED_WRITE ? append_in_order("bb")
                                   : append(sequel == SHORTER_WRITE ? "b" : "bb"));
}

static void a_disk_that_fills_at_any_write_of_the_count_leaves_no_hole(void) {
  if (rank != 0) return;
  for (int trial = 0; trial < 6 * 2 * SEQUELS; ++trial) {
    SUCCEEDS(MPI_File_open(MPI_COMM_SELF, "data", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL,
                           &file));
    SUCCEEDS(append("a"));
    append_to_a_filling_disk(1 + trial % 6, trial / 6 % 2, trial / 12);
    SUCCEEDS(append("c"));
    SUCCEEDS(MPI_File_close(&file));
    CHECK(holds("data", "abbc"));
    remove_file("data");
  }
}

int main(int count, char** arguments) {
  const char* chosen = start_case(count, arguments);
  CASE(links_lead_to_one_shared_pointer);
  CASE(a_replaced_count_is_noticed);
  CASE(a_removed_count_is_not_made_anew);
  CASE(no_count_is_made_anew_without_extended_attributes);
  CASE(no_count_is_made_anew_beside_another_opening);
  CASE(no_count_is_made_anew_for_readers);
  CASE(many_openings_of_one_file_each_have_a_pointer);
  CASE(a_label_that_is_refused_after_the_open_fails_no_call);
  CASE(no_count_is_made_anew_if_its_label_was_refused);
  CASE(no_count_is_made_anew_as_permissions_come_and_go);
  CASE(no_count_is_made_anew_in_a_new_folder);
  CASE(locks_of_the_program_and_of_a_count_without_a_label_do_not_meet);
  CASE(no_count_is_made_anew_in_a_folder_that_somebody_has_locked);
  CASE(no_count_is_made_anew_behind_a_widened_lock);
  CASE(nor_if_the_folder_refused_its_label_too);
  CASE(a_count_can_start_once_a_strangers_lock_has_gone);
  CASE(readers_whose_locks_are_not_shared_get_no_record_twice);
  CASE(readers_with_folders_of_their_own_get_no_record_twice);
  CASE(a_client_that_caches_in_spite_of_locks_loses_no_record);
  CASE(an_unused_count_is_not_left_behind);
  CASE(a_lost_update_of_the_count_is_noticed);
  CASE(locks_that_are_not_shared_split_no_pointer);
  CASE(no_other_user_can_open_a_hidden_file);
  CASE(an_ordered_write_leaves_room_for_another_threads);
  CASE(collective_moves_lose_no_other_threads_write);
  CASE(a_retry_lands_where_the_failed_write_should_have);
  CASE(a_retry_at_the_shared_pointer_does_too);
  CASE(several_failed_writes_are_all_taken_back);
  CASE(a_retry_fills_the_place_of_an_overtaken_write);
  CASE(what_is_no_retry_goes_to_the_shared_pointer);
  CASE(no_room_for_the_count_moves_no_pointer);
  CASE(a_failed_write_undoes_no_later_move);
  CASE(a_disk_that_fills_at_any_write_of_the_count_leaves_no_hole);
  return 2;
}
