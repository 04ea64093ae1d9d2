/* Random one-sided operations against a model, in every kind of window and epoch, while ordinary
   messages overflow the pools. Usage: random_windows [SEED [WINDOWS]].

   Each part has a stripe for every origin, of which that origin keeps an exact copy, and a few
   cells that all origins contend for. Every call that succeeds is checked, so tests/fault also runs
   this with pauses and kills. */
#include <stdint.h>

#include "check.h"

typedef uint64_t Cell;
#define CELL MPI_UINT64_T
enum { STRIPE = 40000, TICKETS = 0, GUARDED = 1, SWAPPED = 2, COMMON = 3, MOST_PENDING = 60 };
enum Sync { FENCE, POST_AND_START, LOCK_ALL, LOCK, KINDS_OF_SYNC };

static uint64_t own_state, common_state;
static MPI_Win window;
static Cell* part;
static Cell* model; /* of this rank's stripe in each part */
static MPI_Aint* bases;
static MPI_Aint cell_step;
static Cell
    tallies[COMMON + 1]; /* this rank's share of the common cells, and its tickets' hashes */

static uint64_t mix(uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}
static int below(int limit) { return (int)(mix(++own_state) % limit); }
static int agreed_below(int limit) { return (int)(mix(++common_state) % limit); }
static MPI_Aint place(int target, int cell) { return bases[target] + cell_step * cell; }

/* Which cells a buffer names, counted from its address. */
struct Shape {
  MPI_Datatype type;
  int count;
  int* cells;
};

/* It spans at most three times the length. */
static struct Shape random_shape(int length) {
  struct Shape shape = {CELL, length, malloc(length * sizeof(int))};
  const int kind = below(4), block = length % 5 == 0 ? 5 : 1;
  for (int i = 0; i < length; ++i) {
    shape.cells[i] = kind == 0   ? i / block * 3 * block + i % block
                     : kind == 1 ? 3 * (length - 1 - i) + below(3)
                                 : i;
  }
  if (kind > 1) return shape;
  shape.count = 1;
  if (kind == 0) MPI_Type_vector(length / block, block, 3 * block, CELL, &shape.type);
  if (kind == 1) MPI_Type_create_indexed_block(length, 1, shape.cells, CELL, &shape.type);
  MPI_Type_commit(&shape.type);
  return shape;
}

static void free_shape(struct Shape shape) {
  if (shape.type != CELL) MPI_Type_free(&shape.type);
  free(shape.cells);
}

static struct Pending {
  int target, first, span, is_atomic;
  Cell *operand, *result, *expected;
  MPI_Request request;
} pending[MOST_PENDING];
static int pending_count;

/* Within an epoch only accumulates may meet, and those take effect in order. */
static int conflicts(const struct Pending* next) {
  for (const struct Pending* old = pending; old < next; ++old) {
    if (old->target == next->target && old->first < next->first + next->span &&
        next->first < old->first + old->span && !(old->is_atomic && next->is_atomic)) {
      return 1;
    }
  }
  return 0;
}

static void random_operation(int target, int may_use_requests) {
  enum { PUT, GET, ACCUMULATE, GET_ACCUMULATE };
  const MPI_Op ops[] = {MPI_REPLACE, MPI_SUM, MPI_BXOR, MPI_NO_OP};
  const int kind = below(4), length = 1 + below(below(5) == 0 ? STRIPE / 3 : 30);
  const MPI_Op op = kind == PUT ? MPI_REPLACE : kind == GET ? MPI_NO_OP : ops[below(kind + 1)];
  struct Pending* p = &pending[pending_count];
  *p = (struct Pending){.target = target, .span = 3 * length, .is_atomic = kind >= ACCUMULATE};
  p->first = below(p->is_atomic && length <= 30 ? 50 : STRIPE - p->span + 1);
  if (conflicts(p)) return;
  ++pending_count;
  p->operand = malloc(3 * p->span * sizeof(Cell));
  p->result = p->operand + p->span;
  p->expected = p->result + p->span;
  for (int i = 0; i < p->span; ++i)
    p->expected[i] = p->result[i] = ~(p->operand[i] = mix(++own_state));

  const struct Shape in = random_shape(length), out = random_shape(length),
                     at = random_shape(length);
  for (int i = 0; i < length; ++i) {
    Cell* cell = &model[target * STRIPE + p->first + at.cells[i]];
    const Cell operand = p->operand[in.cells[i]];
    if (kind == GET || kind == GET_ACCUMULATE) p->expected[out.cells[i]] = *cell;
    if (op == MPI_REPLACE) *cell = operand;
    if (op == MPI_SUM) *cell += operand;
    if (op == MPI_BXOR) *cell ^= operand;
  }

#define IN p->operand, in.count, in.type
#define OUT p->result, out.count, out.type
#define AT target, place(target, COMMON + rank * STRIPE + p->first), at.count, at.type
  p->request = MPI_REQUEST_NULL;
  MPI_Request* r = may_use_requests && below(3) == 0 ? &p->request : NULL;
  if (kind == PUT) r ? MPI_Rput(IN, AT, window, r) : MPI_Put(IN, AT, window);
  if (kind == GET) r ? MPI_Rget(OUT, AT, window, r) : MPI_Get(OUT, AT, window);
  if (kind == ACCUMULATE)
    r ? MPI_Raccumulate(IN, AT, op, window, r) : MPI_Accumulate(IN, AT, op, window);
  if (kind == GET_ACCUMULATE) {
    r ? MPI_Rget_accumulate(IN, OUT, AT, op, window, r)
      : MPI_Get_accumulate(IN, OUT, AT, op, window);
  }
  free_shape(in);
  free_shape(out);
  free_shape(at);
}

/* An operation's buffers are the program's again. */
static void check_returned(const struct Pending* p) {
  CHECK(memcmp(p->result, p->expected, p->span * sizeof(Cell)) == 0);
  memset(p->operand, 0xee, p->span * sizeof(Cell));
}

static void check_all_returned(void) {
  for (int i = 0; i < pending_count; ++i) check_returned(&pending[i]);
}

static void retire_all(void) {
  check_all_returned();
  while (pending_count > 0) free(pending[--pending_count].operand);
}

/* A negative target stands for any. */
static void random_operations(int target, int is_passive) {
  for (int left_to_do = below(MOST_PENDING); left_to_do > 0; --left_to_do) {
    random_operation(target < 0 ? below(size) : target, is_passive);
  }
  for (int i = 0; i < pending_count; ++i) {
    if (pending[i].request == MPI_REQUEST_NULL) continue;
    MPI_Wait(&pending[i].request, MPI_STATUS_IGNORE);
    check_returned(&pending[i]);
  }
  if (!is_passive || below(2)) return;
  MPI_Win_flush_local_all(window);
  check_all_returned();
}

static void contend_with_atomics(void) {
  const Cell one = 1;
  Cell ticket, seen = 0, guess;
  MPI_Fetch_and_op(&one, &ticket, CELL, 0, place(0, TICKETS), MPI_SUM, window);
  MPI_Win_flush_local(0, window);
  ++tallies[TICKETS];
  tallies[COMMON] += mix(ticket + 1);
  do {
    const Cell next = (guess = seen) + 1;
    MPI_Compare_and_swap(&next, &guess, &seen, CELL, 0, place(0, SWAPPED), window);
    MPI_Win_flush(0, window);
  } while (seen != guess);
  ++tallies[SWAPPED];
}

/* An increment that is lost unless the lock excludes. */
static void contend_for_the_lock(void) {
  Cell value;
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
  MPI_Get(&value, 1, CELL, 0, place(0, GUARDED), 1, CELL, window);
  MPI_Win_flush(0, window);
  ++value;
  MPI_Put(&value, 1, CELL, 0, place(0, GUARDED), 1, CELL, window);
  MPI_Win_unlock(0, window);
  ++tallies[GUARDED];
}

static void random_epoch(enum Sync sync) {
  MPI_Group all;
  MPI_Win_get_group(window, &all);
  if (sync == FENCE) {
    MPI_Win_fence(MPI_MODE_NOPRECEDE, window);
    random_operations(-1, 0);
    MPI_Win_fence(MPI_MODE_NOSUCCEED, window);
  } else if (sync == POST_AND_START) {
    MPI_Win_post(all, 0, window);
    MPI_Win_start(all, 0, window);
    random_operations(-1, 0);
    MPI_Win_complete(window);
    check_all_returned();
    MPI_Win_wait(window);
  } else if (sync == LOCK_ALL) {
    MPI_Win_lock_all(0, window);
    random_operations(-1, 1);
    MPI_Win_flush_all(window);
    retire_all();
    contend_with_atomics();
    random_operations(-1, 1);
    MPI_Win_unlock_all(window);
  } else {
    const int target = below(size);
    MPI_Win_lock(below(2) ? MPI_LOCK_SHARED : MPI_LOCK_EXCLUSIVE, target, 0, window);
    random_operations(target, 1);
    MPI_Win_unlock(target, window);
  }
  retire_all();
  MPI_Group_free(&all);
  if (sync < LOCK_ALL) return;
  contend_for_the_lock();
  MPI_Barrier(WORLD);
}

static Cell digest(const Cell* stripe) {
  Cell sum = 0;
  for (int i = 0; i < STRIPE; ++i) sum += mix(stripe[i] + i);
  return sum;
}

/* The target reads its part as soon as its own epoch has ended. */
static void check_own_part(void) {
  Cell found[size], modelled[size], expected[size], totals[COMMON + 1], hashes = 0;
  for (int other = 0; other < size; ++other) {
    found[other] = digest(part + COMMON + other * STRIPE);
    modelled[other] = digest(model + other * STRIPE);
  }
  MPI_Alltoall(modelled, 1, CELL, expected, 1, CELL, WORLD);
  CHECK(memcmp(found, expected, sizeof found) == 0);
  MPI_Allreduce(tallies, totals, COMMON + 1, CELL, MPI_SUM, WORLD);
  for (Cell ticket = 0; ticket < totals[TICKETS]; ++ticket) hashes += mix(ticket + 1);
  CHECK(hashes == totals[COMMON]);
  if (rank == 0) CHECK(memcmp(part, totals, COMMON * sizeof(Cell)) == 0);
  MPI_Barrier(WORLD);
}

static void use_a_window(int flavor) {
  enum { EPOCHS = 8, FLOOD = 12, INTS = 1000 };
  const MPI_Aint bytes = (COMMON + size * STRIPE) * sizeof(Cell);
  Cell* const own_memory = part = malloc(bytes);
  MPI_Aint base = 0;
  cell_step = flavor == MPI_WIN_FLAVOR_DYNAMIC ? sizeof(Cell) : 1;
  if (flavor == MPI_WIN_FLAVOR_CREATE) {
    MPI_Win_create(part, bytes, sizeof(Cell), MPI_INFO_NULL, WORLD, &window);
  } else if (flavor == MPI_WIN_FLAVOR_ALLOCATE) {
    MPI_Win_allocate(bytes, sizeof(Cell), MPI_INFO_NULL, WORLD, &part, &window);
  } else {
    MPI_Win_create_dynamic(MPI_INFO_NULL, WORLD, &window);
    MPI_Win_attach(window, part, bytes);
    MPI_Get_address(part, &base);
  }
  memset(part, 0, bytes);
  memset(model, 0, size * STRIPE * sizeof(Cell));
  memset(tallies, 0, sizeof tallies);
  MPI_Allgather(&base, 1, MPI_AINT, bases, 1, MPI_AINT, WORLD);

  int* message = numbered(INTS, rank);
  for (int epoch = 0, got[INTS]; epoch < EPOCHS; ++epoch) {
    const int flood =
        agreed_below(2) * FLOOD; /* it keeps a small pool full all through the epoch */
    for (int i = 0; i < flood; ++i) MPI_Send(message, INTS, MPI_INT, right, i, WORLD);
    random_epoch(agreed_below(KINDS_OF_SYNC));
    check_own_part();
    for (int i = flood - 1; i >= 0; --i) {
      MPI_Recv(got, INTS, MPI_INT, left, i, WORLD, MPI_STATUS_IGNORE);
      CHECK(is_numbered(got, INTS, left));
    }
  }
  MPI_Win_free(&window);
  free(message);
  free(own_memory);
}

int main(int argc, char** argv) {
  const int flavors[] = {MPI_WIN_FLAVOR_CREATE, MPI_WIN_FLAVOR_ALLOCATE, MPI_WIN_FLAVOR_DYNAMIC};
  start_test(MPI_THREAD_SINGLE);
  const int seed = argc > 1 ? atoi(argv[1]) : 1, windows = argc > 2 ? atoi(argv[2]) : 3;
  common_state = mix(seed);
  own_state = mix(common_state + rank);
  model = malloc(size * STRIPE * sizeof(Cell));
  bases = malloc(size * sizeof *bases);
  for (int made = 0; made < windows; ++made) {
    use_a_window(flavors[(seed + made) % LENGTH(flavors)]);
    if (rank == 0) printf("window %d was right\n", made);
  }
  MPI_Finalize();
}
