/* The program's own operations: not commutative, and on datatypes with and without gaps. */
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#include "collective_helpers.h"

/* The map x -> scale * x + shift. Composing these is associative, but not commutative. */
typedef struct {
  uint32_t before, scale, between, shift;
} Map;

static MPI_Datatype map_type;

static Map map_from(int source, int index) {
  return (Map){rank, 2 * (source + index) + 3, rank, source * 5 + index};
}

static void compose(void* in, void* in_out, int* count, MPI_Datatype* type) {
  CHECK(*type == map_type);
  const Map* first = in;
  Map* second = in_out;
  for (int i = 0; i < *count; ++i) {
    second[i].shift += second[i].scale * first[i].shift;
    second[i].scale *= first[i].scale;
  }
}

static void check_composition(const Map* maps, int count, int sources, MPI_Op op) {
  for (int i = 0; i < count; ++i) {
    Map expected = map_from(sources - 1, i);
    for (int source = sources - 2; source >= 0; --source) {
      Map earlier = map_from(source, i);
      /* A million calls of the library would take TSan most of the test's time limit. */
      if (i < 4000) {
        MPI_Reduce_local(&earlier, &expected, 1, map_type, op);
      } else {
        compose(&earlier, &expected, &(int){1}, &map_type);
      }
    }
    CHECK(memcmp(&maps[i], &expected, sizeof expected) == 0);
  }
}

/* With gaps, the datatype covers only a map's scale and shift. */
static void test_composition(int count, bool with_gaps) {
  const int places[] = {1, 3};
  MPI_Datatype fields;
  MPI_Type_create_indexed_block(2, 1, places, MPI_UINT32_T, &fields);
  if (with_gaps) {
    MPI_Type_create_resized(fields, 0, sizeof(Map), &map_type);
  } else {
    MPI_Type_contiguous(4, MPI_UINT32_T, &map_type);
  }
  MPI_Type_commit(&map_type);
  MPI_Op op;
  int commutes;
  MPI_Op_create(compose, 0, &op);
  MPI_Op_commutative(op, &commutes);
  CHECK(!commutes);

  Map* maps = malloc(count * sizeof(Map));
  for (int call = 0; call < 3; ++call) {
    for (int i = 0; i < count; ++i) maps[i] = map_from(rank, i);
    if (call < 2) {
      EITHER(call, Allreduce, Iallreduce, MPI_IN_PLACE, maps, count, map_type, op, WORLD);
    } else {
      MPI_Scan(MPI_IN_PLACE, maps, count, map_type, op, WORLD);
    }
    for (int i = 0; !with_gaps && i < count; ++i) maps[i].before = maps[i].between = rank;
    check_composition(maps, count, call < 2 ? size : rank + 1, op);
  }
  free(maps);
  MPI_Op_free(&op);
  CHECK(op == MPI_OP_NULL);
  MPI_Type_free(&map_type);
  MPI_Type_free(&fields);
}

static int shortest_piece;

static void add_and_measure(void* in, void* in_out, int* count, MPI_Datatype* type) {
  if (*count < shortest_piece) shortest_piece = *count;
  CHECK(*type == MPI_INT);
  for (int i = 0; i < *count; ++i) ((int*)in_out)[i] += ((const int*)in)[i];
}

/* MPI lets any vector reach an operation in pieces. MPICH's own tests expect this one whole. */
static void test_scan_of_256_kib_is_not_split(void) {
  enum { kCount = 65536 };
  int *mine = numbered(kCount, 0), *sums = numbered(kCount, -1);
  MPI_Op op;
  MPI_Op_create(add_and_measure, 1, &op);
  shortest_piece = kCount;
  for (int i = 0; i < kCount; ++i) mine[i] = i + rank;
  MPI_Scan(mine, sums, kCount, MPI_INT, op, WORLD);
  for (int i = 0; i < kCount; ++i) CHECK(sums[i] == (rank + 1) * (2 * i + rank) / 2);
  CHECK(shortest_piece == kCount);
  MPI_Op_free(&op);
  free(mine), free(sums);
}

/* The datatype names only the members in the middle. */
typedef struct {
  char heading[3000];
  double score;
  int owner;
  char notes[3000];
} Record;

static void keep_best_record(void* in, void* in_out, int* count, MPI_Datatype* type) {
  const Record* first = in;
  Record* second = in_out;
  (void)type;
  for (int i = 0; i < *count; ++i) {
    if (first[i].score > second[i].score) second[i] = first[i];
  }
}

static void test_assigning_whole_structs(MPI_Aint lower_bound) {
  MPI_Datatype members, type;
  MPI_Op op;
  MPI_Type_create_struct(2, (int[]){1, 1},
                         (MPI_Aint[]){offsetof(Record, score), offsetof(Record, owner)},
                         (MPI_Datatype[]){MPI_DOUBLE, MPI_INT}, &members);
  MPI_Type_create_resized(members, lower_bound, sizeof(Record), &type);
  MPI_Type_commit(&type);
  MPI_Op_create(keep_best_record, 1, &op);
  for (int round = 0; round < 30; ++round) {
    const int count = 1 + round % 3;
    Record records[3];
    for (int i = 0; i < count; ++i) records[i] = (Record){.score = i - rank, .owner = rank};
    MPI_Allreduce(MPI_IN_PLACE, records, count, type, op, WORLD);
    for (int i = 0; i < count; ++i) CHECK(records[i].score == i && records[i].owner == 0);
  }
  MPI_Op_free(&op);
  MPI_Type_free(&type);
  MPI_Type_free(&members);
}

int main(void) {
  start_test(MPI_THREAD_SINGLE);
  for (int count = 1; count < 200000; count *= 55) {
    test_composition(count, false);
    test_composition(count, true);
  }
  test_scan_of_256_kib_is_not_split();
  test_assigning_whole_structs(0);
  test_assigning_whole_structs(offsetof(Record, score));
  MPI_Finalize();
  return 0;
}
