/* The collectives that only move data: blocking or not, in place or not, and with senders and
 * receivers that lay the same integers out differently. */
#include "collective_helpers.h"

enum { kUntouched = -1, kMostRanks = 64 };

/* The choices for one call. */
typedef struct {
  MPI_Comm comm;
  int self, ranks, root, count, nonblocking, in_place, uneven;
} Case;

/* Blocks of integers, which are either side by side or in every other place. */
typedef struct {
  int* data;
  int stride, length;
  MPI_Datatype type;
  int counts[kMostRanks], displacements[kMostRanks];
} Array;

static MPI_Datatype spaced_int;

static int value(int source, int target, int index) { return (index * 64 + source) * 64 + target; }

static int count_between(const Case* c, int one, int other) {
  return c->uneven ? c->count * ((one + other) % 3) : c->count;
}

/* Uneven blocks lie in reverse order, with gaps. Ranks differ in their stride. */
static Array make_array(const Case* c, int first_peer, int blocks, int owner) {
  Array array = {.stride = 1 + (c->self + blocks + c->root) % 2};
  array.type = array.stride == 1 ? MPI_INT : spaced_int;
  for (int place = 0; place < blocks; ++place) {
    const int block = c->uneven ? blocks - 1 - place : place;
    array.counts[block] = count_between(c, first_peer + block, owner);
    array.displacements[block] = array.length / array.stride;
    array.length += (array.counts[block] + c->uneven) * array.stride;
  }
  array.data = malloc((array.length + 1) * sizeof(int));
  for (int index = 0; index < array.length; ++index) array.data[index] = kUntouched;
  return array;
}

static int* at(const Array* array, int block, int index) {
  return &array->data[(array->displacements[block] + index) * array->stride];
}

static void fill(Array* array, int block, int source, int target) {
  for (int i = 0; i < array->counts[block]; ++i) *at(array, block, i) = value(source, target, i);
}

/* Checks a block and wipes it, so that free_wiped() can see any stray write. */
static void consume(Array* array, int block, int source, int target) {
  for (int i = 0; i < array->counts[block]; ++i) {
    CHECK(*at(array, block, i) == value(source, target, i));
    *at(array, block, i) = kUntouched;
  }
}

static void free_wiped(Array* array) {
  for (int index = 0; index < array->length; ++index) CHECK(array->data[index] == kUntouched);
  free(array->data);
}

static void test_broadcast(const Case* c) {
  Array own = make_array(c, 1, 1, 0);
  if (c->self == c->root) fill(&own, 0, c->root, 0);
  EITHER(c->nonblocking, Bcast, Ibcast, own.data, own.counts[0], own.type, c->root, c->comm);
  consume(&own, 0, c->root, 0);
  free_wiped(&own);
}

static void test_gather_and_scatter(const Case* c) {
  Array own = make_array(c, c->self, 1, 0);
  Array all = make_array(c, 0, c->ranks, 0);
  const int at_root = c->self == c->root;
  const int in_place = c->in_place && at_root;
  void* const own_data = in_place ? MPI_IN_PLACE : own.data;
  void* const all_data = at_root ? all.data : NULL;
  fill(in_place ? &all : &own, in_place ? c->root : 0, c->self, 0);
  if (c->uneven) {
    EITHER(c->nonblocking, Gatherv, Igatherv, own_data, own.counts[0], own.type, all_data,
           all.counts, all.displacements, all.type, c->root, c->comm);
  } else {
    EITHER(c->nonblocking, Gather, Igather, own_data, c->count, own.type, all_data, c->count,
           all.type, c->root, c->comm);
  }
  if (!in_place) consume(&own, 0, c->self, 0);
  if (c->uneven) {
    EITHER(c->nonblocking, Scatterv, Iscatterv, all_data, all.counts, all.displacements, all.type,
           own_data, own.counts[0], own.type, c->root, c->comm);
  } else {
    EITHER(c->nonblocking, Scatter, Iscatter, all_data, c->count, all.type, own_data, c->count,
           own.type, c->root, c->comm);
  }
  if (!in_place) consume(&own, 0, c->self, 0);
  for (int peer = 0; at_root && peer < c->ranks; ++peer) consume(&all, peer, peer, 0);
  free_wiped(&own);
  free_wiped(&all);
}

static void test_allgather(const Case* c) {
  Array own = make_array(c, c->self, 1, 0);
  Array all = make_array(c, 0, c->ranks, 0);
  void* const own_data = c->in_place ? MPI_IN_PLACE : own.data;
  fill(c->in_place ? &all : &own, c->in_place ? c->self : 0, c->self, 0);
  if (c->uneven) {
    EITHER(c->nonblocking, Allgatherv, Iallgatherv, own_data, own.counts[0], own.type, all.data,
           all.counts, all.displacements, all.type, c->comm);
  } else {
    EITHER(c->nonblocking, Allgather, Iallgather, own_data, c->count, own.type, all.data, c->count,
           all.type, c->comm);
  }
  for (int peer = 0; peer < c->ranks; ++peer) consume(&all, peer, peer, 0);
  free(own.data);
  free_wiped(&all);
}

static void alltoallw(const Case* c, void* input, const Array* out, const Array* in) {
  int bytes[2][kMostRanks];
  MPI_Datatype types[2][kMostRanks];
  for (int peer = 0; peer < c->ranks; ++peer) {
    bytes[0][peer] = out->displacements[peer] * out->stride * (int)sizeof(int);
    bytes[1][peer] = in->displacements[peer] * in->stride * (int)sizeof(int);
    types[0][peer] = out->type;
    types[1][peer] = in->type;
  }
  EITHER(c->nonblocking, Alltoallw, Ialltoallw, input, out->counts, bytes[0], types[0], in->data,
         in->counts, bytes[1], types[1], c->comm);
}

static void test_alltoall(const Case* c, int with_types) {
  Array out = make_array(c, 0, c->ranks, c->self);
  Array in = make_array(c, 0, c->ranks, c->self);
  void* const input = c->in_place ? MPI_IN_PLACE : out.data;
  for (int peer = 0; peer < c->ranks; ++peer) fill(c->in_place ? &in : &out, peer, c->self, peer);
  if (with_types) {
    alltoallw(c, input, &out, &in);
  } else if (c->uneven) {
    EITHER(c->nonblocking, Alltoallv, Ialltoallv, input, out.counts, out.displacements, out.type,
           in.data, in.counts, in.displacements, in.type, c->comm);
  } else {
    EITHER(c->nonblocking, Alltoall, Ialltoall, input, c->count, out.type, in.data, c->count,
           in.type, c->comm);
  }
  for (int peer = 0; peer < c->ranks; ++peer) consume(&in, peer, peer, c->self);
  free(out.data);
  free_wiped(&in);
}

static void test_all(MPI_Comm comm) {
  static const int counts[] = {0, 1, 300, 3000, 35000};
  Case c = {.comm = comm, .self = rank_in(comm), .ranks = size_of(comm)};
  CHECK(c.ranks <= kMostRanks);
  for (int choice = 0; choice < 5 * 8; ++choice) {
    c.count = counts[choice / 8];
    c.nonblocking = choice & 1;
    c.in_place = choice >> 1 & 1;
    c.uneven = choice >> 2 & 1;
    c.root = choice % c.ranks;
    test_broadcast(&c);
    test_gather_and_scatter(&c);
    test_allgather(&c);
    test_alltoall(&c, 0);
    if (c.uneven) test_alltoall(&c, 1);
    EITHER(c.nonblocking, Barrier, Ibarrier, comm);
  }
}

int main(void) {
  start_test(MPI_THREAD_SINGLE);
  MPI_Type_create_resized(MPI_INT, 0, 2 * sizeof(int), &spaced_int);
  MPI_Type_commit(&spaced_int);
  on_several_communicators(test_all);
  MPI_Type_free(&spaced_int);
  MPI_Finalize();
  return 0;
}
