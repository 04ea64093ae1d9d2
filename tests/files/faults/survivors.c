/* The survivors of a failed job save their data through the shared file pointer. */
#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>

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

static void end_with_success(void) {
  puts("the file is right");
  fflush(stdout);
  _exit(1);
}

static void end_together(int records_each) {
  make_file(own_letter(), "");
  if (rank != 0) _exit(1);
  wait_for_file("b");
  wait_for_file("c");
  int found[SURVIVORS] = {0};
  for (const char* letter = text_of("data"); *letter; ++letter) ++found[*letter - 'a'];
  for (int other = 0; other < SURVIVORS; ++other) CHECK(found[other] == records_each);
  end_with_success();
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

/* Each thread moves the pointer of a file of its own, so one loss meets moves at many stages. */
enum { MOVERS = 24, SAVES = 3, LEAST_MOVES = 4, PLACES = 5, PLACE_BYTES = 2 };

static struct Mover {
  char name[16];
  MPI_File file;
  pthread_t thread;
  atomic_int moves;
} movers[MOVERS];

static int (*collective_move)(MPI_File, MPI_Offset place);

static int write_in_order(MPI_File moved, MPI_Offset place) {
  (void)place;
  return MPI_File_write_ordered(moved, own_letter(), 1, MPI_CHAR, MPI_STATUS_IGNORE);
}

static int seek(MPI_File moved, MPI_Offset place) {
  return MPI_File_seek_shared(moved, place, MPI_SEEK_SET);
}

static int set_view(MPI_File moved, MPI_Offset place) {
  return MPI_File_set_view(moved, place, MPI_CHAR, MPI_CHAR, "native", MPI_INFO_NULL);
}

static MPI_Offset place_after(int moves) { return moves % PLACES * PLACE_BYTES; }

static void* move_until_the_loss_and_save(void* argument) {
  struct Mover* mover = argument;
  const char capital = 'A' + rank;
  while (collective_move(mover->file, place_after(mover->moves + 1)) == MPI_SUCCESS) ++mover->moves;
  for (int save = 0; rank < SURVIVORS && save < SAVES; ++save) {
    SUCCEEDS(MPI_File_write_shared(mover->file, &capital, 1, MPI_CHAR, MPI_STATUS_IGNORE));
  }
  return NULL;
}

/* No save has overwritten another or a confirmed write, and each is where this rank expects it. */
static void check_saves(const struct Mover* mover) {
  const int is_ordered = collective_move == write_in_order;
  int saves[SURVIVORS] = {0};
  FILE* saved = fopen(mover->name, "r");
  CHECK(saved);
  for (int at = 0, letter; (letter = getc(saved)) != EOF; ++at) {
    if (is_ordered && at < size * mover->moves) CHECK(letter == 'a' + at % size);
    if (!is_ordered) CHECK((letter == 0) == (at < place_after(mover->moves)));
    if (letter >= 'A' && letter < 'A' + SURVIVORS) ++saves[letter - 'A'];
  }
  fclose(saved);
  for (int other = 0; other < SURVIVORS; ++other) CHECK(saves[other] == SAVES);
}

static void all_save_after_a_loss_within(int (*move)(MPI_File, MPI_Offset)) {
  collective_move = move;
  for (int each = 0; each < MOVERS; ++each) {
    snprintf(movers[each].name, sizeof movers[each].name, "data%d", each);
    open_file(movers[each].name);
    movers[each].file = file;
  }
  for (struct Mover* mover = movers; mover < movers + MOVERS; ++mover) {
    CHECK(pthread_create(&mover->thread, NULL, move_until_the_loss_and_save, mover) == 0);
  }
  for (const struct Mover* mover = movers; rank == SURVIVORS; ++mover) {
    if (mover == movers + MOVERS) raise(SIGKILL);
    while (mover->moves < LEAST_MOVES) usleep(1000);
  }
  for (int each = 0; each < MOVERS; ++each) pthread_join(movers[each].thread, NULL);
  const char* const has_saved[SURVIVORS] = {"A", "B", "C"};
  make_file(has_saved[rank], "");
  for (int other = 0; other < SURVIVORS; ++other) wait_for_file(has_saved[other]);
  for (int each = 0; each < MOVERS; ++each) check_saves(&movers[each]);
  make_file(own_letter(), "");
  if (rank != 0) _exit(1);
  wait_for_file("b");
  wait_for_file("c");
  end_with_success();
}

static void all_save_after_a_loss_within_an_ordered_write(void) {
  all_save_after_a_loss_within(write_in_order);
}

static void all_save_after_a_loss_within_a_seek(void) { all_save_after_a_loss_within(seek); }

static void all_save_after_a_loss_within_a_change_of_view(void) {
  all_save_after_a_loss_within(set_view);
}

static void all_save_after_a_loss_within_a_seek_on_fuse_with_local_locks(void) {
  faults.kind = FUSE;
  faults.has_local_locks = 1;
  all_save_after_a_loss_within(seek);
}

int main(int count, char** arguments) {
  const char* chosen = start_case(count, arguments);
  CASE(all_save_after_an_ordered_write_that_the_lost_rank_never_began);
  CASE(all_save_where_locks_hold_on_one_machine_only);
  CASE(a_rank_that_uses_only_the_pointer_is_told_once);
  CASE(the_others_save_after_the_first_has_closed_the_file);
  CASE(a_lock_that_is_never_freed_gives_the_error);
  CASE(all_save_after_a_loss_within_an_ordered_write);
  CASE(all_save_after_a_loss_within_a_seek);
  CASE(all_save_after_a_loss_within_a_change_of_view);
  CASE(all_save_after_a_loss_within_a_seek_on_fuse_with_local_locks);
  return 2;
}
