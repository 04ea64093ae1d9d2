/* Windows: shared memory, progress at a rank that computes, errors and properties.
   random_windows.c checks what the operations do. */
#include <pthread.h>
#include <sched.h>
#include <unistd.h>

#include "check.h"

enum { LONG = 100000 }; /* ints; more than a batch */

static MPI_Win window_over(void* memory, MPI_Aint bytes) {
  MPI_Win window;
  MPI_Win_create(memory, bytes, sizeof(int), MPI_INFO_NULL, WORLD, &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  return window;
}

static void a_machine_shares_one_model(void) {
  MPI_Comm machine;
  MPI_Win window;
  int place, ranks, unit, *own, *all;
  MPI_Aint bytes;
  MPI_Comm_split_type(WORLD, MPI_COMM_TYPE_SHARED, -rank, MPI_INFO_NULL, &machine);
  MPI_Comm_rank(machine, &place);
  MPI_Comm_size(machine, &ranks);
  MPI_Win_allocate_shared(place * sizeof(int), sizeof(int), MPI_INFO_NULL, machine, &own, &window);
  MPI_Win_lock_all(MPI_MODE_NOCHECK, window);
  for (int i = 0; i < place; ++i) own[i] = 100 * place + i;
  MPI_Win_sync(window);
  MPI_Barrier(machine);
  MPI_Win_sync(window);
  MPI_Win_shared_query(window, MPI_PROC_NULL, &bytes, &unit, &all);
  CHECK(bytes == (ranks > 1 ? (MPI_Aint)sizeof(int) : 0));
  for (int other = 1; other < ranks; ++other) {
    for (int i = 0; i < other; ++i) CHECK(*all++ == 100 * other + i);
  }
  MPI_Win_unlock_all(window);
  MPI_Win_free(&window);
  CHECK(window == MPI_WIN_NULL);
  MPI_Comm_free(&machine);
  if (ranks == size || !is_sluice()) return;
  CHECK_CLASS(MPI_ERR_RMA_SHARED,
              MPI_Win_allocate_shared(8, 1, MPI_INFO_NULL, WORLD, &own, &window));
}

static void a_target_that_computes_is_served(void) {
  int* memory = calloc(1 + (size_t)size * LONG, sizeof(int));
  MPI_Win window = window_over(memory, (1 + (size_t)size * LONG) * sizeof(int));
  if (rank == 0) {
#ifndef __SANITIZE_THREAD__ /* MPI lets a program poll its window, and C does not */
    while (*(volatile int*)memory < size - 1) sched_yield();
#endif
  } else {
    int *sent = numbered(LONG, rank), one = 1, before;
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
    MPI_Put(sent, LONG, MPI_INT, 0, 1 + rank * LONG, LONG, MPI_INT, window);
    MPI_Win_flush(0, window);
    MPI_Get(memory, LONG, MPI_INT, 0, 1 + rank * LONG, LONG, MPI_INT, window);
    MPI_Win_flush(0, window);
    MPI_Fetch_and_op(&one, &before, MPI_INT, 0, 0, MPI_SUM, window);
    MPI_Win_unlock(0, window);
    CHECK(is_numbered(memory, LONG, rank));
    free(sent);
  }
  MPI_Win_free(&window);
  free(memory);
}

/* Connections once cleared a byte of each page before they read into it. */
static void a_long_put_shows_nothing_but_old_and_new_values(void) {
  int *memory = numbered(LONG + 1, 1), *same = numbered(LONG, 1), end = 0;
  MPI_Win window = window_over(memory, (LONG + 1) * sizeof(int));
  MPI_Win_lock_all(0, window);
  for (int round = 0; round < 100 && rank == size - 1; ++round) {
    MPI_Put(same, LONG, MPI_INT, 0, 0, LONG, MPI_INT, window);
    MPI_Win_flush(0, window);
  }
  if (rank == size - 1) MPI_Put(&end, 1, MPI_INT, 0, LONG, 1, MPI_INT, window);
#ifndef __SANITIZE_THREAD__
  while (rank == 0 && ((volatile int*)memory)[LONG] != end) {
    CHECK(is_numbered(memory, LONG, 1));
    sched_yield();
  }
#endif
  MPI_Win_unlock_all(window);
  MPI_Win_free(&window);
  free(memory);
  free(same);
}

static void read_past_waiting_writers(int reads) {
  MPI_Win window = window_over(NULL, 0);
  if (rank < 2) MPI_Win_lock(MPI_LOCK_SHARED, rank, 0, window);
  MPI_Barrier(WORLD);
  if (rank < 2) {
    usleep(100000); /* nothing tells that the writers have joined the queues */
    for (int done = 0; done < reads; ++done) {
      MPI_Win_lock(MPI_LOCK_SHARED, 1 - rank, 0, window);
      MPI_Win_unlock(1 - rank, window);
    }
  } else {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, rank % 2, 0, window);
  }
  MPI_Win_unlock(rank % 2, window);
  CHECK(MPI_Win_free(&window) == MPI_SUCCESS);
}

static void writers_that_wait_do_not_deadlock_two_readers(void) { read_past_waiting_writers(1); }

/* Their waits for the writers once doubled with each read. */
static void two_readers_pass_waiting_writers_again_and_again(void) {
  read_past_waiting_writers(200);
}

/* Ranks 0 and 1 hold another lock throughout, and hand the contended one to each other. Each lets
   go only when the other has it, or has waited for it for 0.2 s. */
static void readers_that_overlap_do_not_starve_a_writer(void) {
  enum { STARVED = 2 };
  int flag = 0, news = 0, one = 1;
  if (size < 3) return;
  MPI_Win other = window_over(NULL, 0), window = window_over(&flag, sizeof flag);
  if (rank < 2) MPI_Win_lock(MPI_LOCK_SHARED, rank, 0, other);
  if (rank == 0) MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
  MPI_Barrier(WORLD);
  const double began = MPI_Wtime();
  int holder = 0;
  for (; rank < 2 && news == 0; holder = 1 - holder) {
    if (rank == holder) {
      MPI_Request taken;
      int is_taken = 0;
      MPI_Irecv(&news, 1, MPI_INT, 1 - rank, 0, WORLD, &taken);
      for (const double end = MPI_Wtime() + 0.2; !is_taken && MPI_Wtime() < end;) {
        MPI_Test(&taken, &is_taken, MPI_STATUS_IGNORE);
      }
      MPI_Win_unlock(0, window);
      MPI_Wait(&taken, MPI_STATUS_IGNORE);
    } else {
      MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
      MPI_Get(&news, 1, MPI_INT, 0, 0, 1, MPI_INT, window);
      MPI_Win_flush(0, window);
      if (news == 0 && MPI_Wtime() > began + 30) news = STARVED;
      MPI_Send(&news, 1, MPI_INT, 1 - rank, 0, WORLD);
    }
  }
  if (rank == holder) MPI_Win_unlock(0, window);
  if (rank < 2) MPI_Win_unlock(rank, other);
  if (rank == 2) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
    MPI_Put(&one, 1, MPI_INT, 0, 0, 1, MPI_INT, window);
    MPI_Win_unlock(0, window);
  }
  CHECK(news != STARVED);
  MPI_Win_free(&window);
  MPI_Win_free(&other);
}

static void pairs_with_holes_are_combined_whole(void) {
  enum { PAIRS = 30000 };
  static struct {
    short value;
    int place;
  } best[PAIRS], own[PAIRS];
  MPI_Win window = window_over(best, sizeof best);
  for (int i = 0; i < PAIRS; ++i)
    own[i].value = (short)(1 + (i + rank) % size), own[i].place = rank;
  MPI_Win_fence(0, window);
  MPI_Accumulate(own, PAIRS, MPI_SHORT_INT, 0, 0, PAIRS, MPI_SHORT_INT, MPI_MAXLOC, window);
  MPI_Win_fence(0, window);
  for (int i = 0; i < PAIRS && rank == 0; ++i)
    CHECK(best[i].value == size && (i + best[i].place) % size == size - 1);
  MPI_Win_free(&window);
}

static void an_access_outside_a_window_changes_nothing(void) {
  int memory[6] = {0}, ones[4] = {1, 1, 1, 1};
  MPI_Datatype backwards;
  MPI_Type_vector(2, 1, -1, MPI_INT, &backwards);
  MPI_Type_commit(&backwards);
  MPI_Win window = window_over(memory + 1, 4 * sizeof(int));
  MPI_Win_fence(0, window);
  CHECK_CLASS(MPI_ERR_RMA_RANGE, MPI_Put(ones, 4, MPI_INT, right, 1, 4, MPI_INT, window));
  CHECK_CLASS(MPI_ERR_RMA_RANGE, MPI_Put(ones, 2, MPI_INT, right, 0, 1, backwards, window));
  CHECK_CLASS(MPI_ERR_RMA_RANGE,
              MPI_Put(ones, 1, MPI_INT, right, (MPI_Aint)1 << 62, 1, MPI_INT, window));
  CHECK_CLASS(MPI_ERR_DISP, MPI_Get(ones, 1, MPI_INT, rank, -1, 1, MPI_INT, window));
  MPI_Win_fence(0, window);
  for (int i = 0; i < LENGTH(memory); ++i) CHECK(memory[i] == 0 && ones[0] == 1);
  MPI_Win_free(&window);
  MPI_Type_free(&backwards);
}

static void an_access_beyond_attached_memory_changes_nothing(void) {
  int *memory = numbered(LONG, 1), *own = numbered(LONG, 2);
  MPI_Win window;
  MPI_Request request;
  MPI_Aint here, there;
  MPI_Win_create_dynamic(MPI_INFO_NULL, WORLD, &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  MPI_Win_attach(window, memory, sizeof(int));
  MPI_Win_attach(window, memory + 1, (LONG - 2) * sizeof(int));
  CHECK_CLASS(MPI_ERR_RMA_ATTACH, MPI_Win_attach(window, memory + 5, sizeof(int)));
  CHECK_CLASS(MPI_ERR_RMA_ATTACH, MPI_Win_detach(window, memory + 5));
  MPI_Get_address(memory, &here);
  MPI_Sendrecv(&here, 1, MPI_AINT, left, 0, &there, 1, MPI_AINT, right, 0, WORLD,
               MPI_STATUS_IGNORE);
  MPI_Win_lock_all(0, window);
  for (int count = 2; count <= LONG; count += LONG - 2) {
    const MPI_Aint at = there + (LONG - count) * sizeof(int);
    MPI_Put(own, count, MPI_INT, right, at, count, MPI_INT, window);
    CHECK_CLASS(MPI_ERR_RMA_RANGE, MPI_Win_flush(right, window));
    MPI_Rget(own, count, MPI_INT, right, at, count, MPI_INT, window, &request);
    CHECK_CLASS(MPI_ERR_RMA_RANGE, MPI_Wait(&request, MPI_STATUS_IGNORE));
  }
  CHECK_CLASS(MPI_ERR_RMA_RANGE,
              MPI_Accumulate(own, LONG, MPI_INT, right, there, LONG, MPI_INT, MPI_SUM, window));
  CHECK(is_numbered(own, LONG, 2));
  MPI_Get(own, LONG - 1, MPI_INT, right, there, LONG - 1, MPI_INT, window);
  CHECK(MPI_Win_unlock_all(window) == MPI_SUCCESS && is_numbered(own, LONG - 1, 1));
  MPI_Win_free(&window);
  CHECK(is_numbered(memory, LONG, 1));
  free(memory);
  free(own);
}

static void calls_out_of_turn_are_errors(void) {
  int word = 0;
  MPI_Win window = window_over(&word, sizeof word);
  CHECK_CLASS(MPI_ERR_RMA_SYNC, MPI_Put(&rank, 1, MPI_INT, right, 0, 1, MPI_INT, window));
  CHECK_CLASS(MPI_ERR_RMA_SYNC, MPI_Win_unlock(right, window));
  CHECK_CLASS(MPI_ERR_RMA_SYNC, MPI_Win_flush(right, window));
  CHECK_CLASS(MPI_ERR_RMA_SYNC, MPI_Win_complete(window));
  CHECK_CLASS(MPI_ERR_RMA_SYNC, MPI_Win_wait(window));
  CHECK_CLASS(MPI_ERR_RMA_FLAVOR, MPI_Win_attach(window, &rank, sizeof rank));
  MPI_Win_fence(0, window);
  MPI_Win_lock(MPI_LOCK_SHARED, right, 0, window);
  CHECK_CLASS(MPI_ERR_TYPE, MPI_Compare_and_swap(&rank, &size, &word, MPI_FLOAT, right, 0, window));
  CHECK_CLASS(MPI_ERR_RMA_SYNC, MPI_Win_lock(MPI_LOCK_SHARED, right, 0, window));
  CHECK_CLASS(MPI_ERR_RMA_SYNC, MPI_Put(&rank, 1, MPI_INT, left, 0, 1, MPI_INT, window));
  CHECK_CLASS(MPI_ERR_OP,
              MPI_Accumulate(&rank, 1, MPI_INT, right, 0, 1, MPI_INT, MPI_MAXLOC, window));
  CHECK_CLASS(MPI_ERR_RMA_SYNC, MPI_Win_fence(0, window));
  CHECK_CLASS(MPI_ERR_RMA_SYNC, MPI_Win_free(&window));
  MPI_Win_unlock(right, window);
  CHECK(MPI_Win_free(&window) == MPI_SUCCESS && word == 0);
}

static void one_bad_argument_fails_the_creation_on_all_ranks(void) {
  MPI_Win window;
  void* memory;
  CHECK_CLASS(MPI_ERR_SIZE,
              MPI_Win_allocate(rank == 1 ? -1 : 8, 1, MPI_INFO_NULL, WORLD, &memory, &window));
  CHECK_CLASS(MPI_ERR_NO_MEM, MPI_Win_allocate(rank == 2 ? (MPI_Aint)1 << 55 : 8, 1, MPI_INFO_NULL,
                                               WORLD, &memory, &window));
}

static MPI_Win last_window;
static void note_error(MPI_Win* window, int* code, ...) {
  CHECK_CLASS(MPI_ERR_RANK, *code);
  last_window = *window;
}
static int note_deletion(MPI_Win window, int key, void* value, void* state) {
  CHECK(key != MPI_KEYVAL_INVALID && value == state);
  *(MPI_Win*)value = window;
  return MPI_SUCCESS;
}

static void callbacks_and_attributes_know_their_window(void) {
  int words[3], key, found, *unit;
  MPI_Aint* bytes;
  MPI_Errhandler handler;
  MPI_Win window = window_over(words, sizeof words), deleted_from = MPI_WIN_NULL;
  MPI_Win_get_attr(window, MPI_WIN_SIZE, &bytes, &found);
  MPI_Win_get_attr(window, MPI_WIN_DISP_UNIT, &unit, &found);
  CHECK(found && *bytes == sizeof words && *unit == sizeof(int));
  MPI_Win_create_errhandler(note_error, &handler);
  MPI_Win_set_errhandler(window, handler);
  MPI_Errhandler_free(&handler);
  MPI_Win_lock(MPI_LOCK_SHARED, size, 0, window);
  CHECK(last_window == window);
  MPI_Win_create_keyval(MPI_WIN_NULL_COPY_FN, note_deletion, &key, &deleted_from);
  MPI_Win_set_attr(window, key, &deleted_from);
  MPI_Win_free_keyval(&key);
  MPI_Win_free(&window);
  CHECK(deleted_from == last_window);
}

enum { THREADS = 3, DRAWS = 200 };
static void* draw_shots(void* window) {
  for (int draw = 0, one = 1, shot; draw < DRAWS; ++draw) {
    const int target = (rank + draw) % size;
    MPI_Fetch_and_op(&one, &shot, MPI_INT, target, 0, MPI_SUM, *(MPI_Win*)window);
    MPI_Win_flush(target, *(MPI_Win*)window);
    CHECK(shot >= 0 && shot < THREADS * DRAWS);
  }
  return NULL;
}

static void threads_share_an_epoch(void) {
  pthread_t threads[THREADS];
  MPI_Win window;
  int* counter;
  MPI_Win_allocate(sizeof(int), sizeof(int), MPI_INFO_NULL, WORLD, &counter, &window);
  *counter = 0;
  MPI_Barrier(WORLD);
  MPI_Win_lock_all(0, window);
  for (int i = 0; i < THREADS; ++i) pthread_create(&threads[i], NULL, draw_shots, &window);
  for (int i = 0; i < THREADS; ++i) pthread_join(threads[i], NULL);
  MPI_Win_unlock_all(window);
  MPI_Barrier(WORLD);
  CHECK(*counter == THREADS * DRAWS);
  MPI_Win_free(&window);
}

int main(void) {
  start_test(MPI_THREAD_MULTIPLE);
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  RUN(a_machine_shares_one_model);
  RUN(pairs_with_holes_are_combined_whole);
  RUN(callbacks_and_attributes_know_their_window);
  RUN(threads_share_an_epoch);
  if (is_sluice()) {
    RUN(a_target_that_computes_is_served);
    RUN(a_long_put_shows_nothing_but_old_and_new_values);
    RUN(writers_that_wait_do_not_deadlock_two_readers);
    RUN(two_readers_pass_waiting_writers_again_and_again);
    RUN(readers_that_overlap_do_not_starve_a_writer);
    RUN(an_access_outside_a_window_changes_nothing);
    RUN(an_access_beyond_attached_memory_changes_nothing);
    RUN(calls_out_of_turn_are_errors);
    RUN(one_bad_argument_fails_the_creation_on_all_ranks);
  }
  MPI_Finalize();
}
