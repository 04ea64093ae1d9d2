/* Each collective has six forms: blocking, nonblocking and persistent, with int and with large
   counts. All must give the bits that the blocking int form gives. */
#include "check.h"

enum { kMostRanks = 16, kLongest = 3000, kRoom = 2 * kMostRanks * (kLongest + kMostRanks) };

static float in[kRoom], out[kRoom], expected[kRoom];
static int count;

/* The sum of these values depends on the order in which they are added. */
static void refill(int seed) {
  for (int i = 0; i < 2 * size * (count + size); ++i) {
    in[i] = 1.0f / (float)(1 + seed + 7 * rank + i % 101);
    out[i] = (float)(-rank - i - seed);
  }
}

#define ARGUMENTS(...) __VA_ARGS__, WORLD
#define EXPECT(name, narrow, seed, call)                       \
  refill(seed);                                                \
  MPI_##name(ARGUMENTS narrow);                                \
  memcpy(expected, out, sizeof out);                           \
  refill(seed);                                                \
  call;                                                        \
  CHECK(MPI_Wait(&request, MPI_STATUS_IGNORE) == MPI_SUCCESS); \
  CHECK(memcmp(expected, out, sizeof out) == 0)

#define ALL_FORMS(name, twin, narrow, wide)                            \
  do {                                                                 \
    MPI_Request request = MPI_REQUEST_NULL;                            \
    EXPECT(name, narrow, 1, MPI_##name##_c(ARGUMENTS wide));           \
    EXPECT(name, narrow, 2, MPI_##twin##_c(ARGUMENTS wide, &request)); \
    MPI_##name##_init(ARGUMENTS narrow, MPI_INFO_NULL, &request);      \
    for (int seed = 3; seed < 6; ++seed) {                             \
      EXPECT(name, narrow, seed, MPI_Start(&request));                 \
    }                                                                  \
    MPI_Request_free(&request);                                        \
    MPI_##name##_init_c(ARGUMENTS wide, MPI_INFO_NULL, &request);      \
    EXPECT(name, narrow, 6, MPI_Start(&request));                      \
    MPI_Request_free(&request);                                        \
  } while (0)
#define ALL_FORMS_OF(name, twin, ...) ALL_FORMS(name, twin, (__VA_ARGS__), (__VA_ARGS__))

static void test_even_blocks(void) {
  const MPI_Datatype type = MPI_FLOAT;
  ALL_FORMS_OF(Bcast, Ibcast, out, count, type, 1);
  ALL_FORMS_OF(Gather, Igather, in, count, type, out, count, type, 2);
  ALL_FORMS_OF(Scatter, Iscatter, in, count, type, out, count, type, 3);
  ALL_FORMS_OF(Allgather, Iallgather, in, count, type, out, count, type);
  ALL_FORMS_OF(Alltoall, Ialltoall, in, count, type, out, count, type);
  ALL_FORMS_OF(Reduce, Ireduce, in, out, count, type, MPI_SUM, 1);
  ALL_FORMS_OF(Allreduce, Iallreduce, in, out, count, type, MPI_SUM);
  ALL_FORMS_OF(Allreduce, Iallreduce, MPI_IN_PLACE, out, count, type, MPI_SUM);
  ALL_FORMS_OF(Reduce_scatter_block, Ireduce_scatter_block, in, out, count, type, MPI_SUM);
  ALL_FORMS_OF(Scan, Iscan, in, out, count, type, MPI_SUM);
  ALL_FORMS_OF(Exscan, Iexscan, in, out, count, type, MPI_SUM);
}

static void test_uneven_blocks(void) {
  const MPI_Datatype type = MPI_FLOAT;
  const int own = count + rank;
  /* A rank's block has a length of its own, or for an all-to-all a length for each pair. */
  int counts[kMostRanks], pairs[kMostRanks], places[kMostRanks], bytes[kMostRanks];
  MPI_Count counts_c[kMostRanks], pairs_c[kMostRanks];
  MPI_Aint places_c[kMostRanks], bytes_c[kMostRanks], addresses[kMostRanks];
  MPI_Datatype types[kMostRanks];
  for (int i = 0; i < size; ++i) {
    counts_c[i] = counts[i] = count + i;
    pairs_c[i] = pairs[i] = count + (i + rank) % size;
    places_c[i] = places[i] = (size - 1 - i) * (count + size);
    bytes_c[i] = bytes[i] = places[i] * (int)sizeof(float);
    MPI_Get_address(&out[places[i]], &addresses[i]);
    types[i] = type;
  }
  ALL_FORMS(Gatherv, Igatherv, (in, own, type, out, counts, places, type, 1),
            (in, own, type, out, counts_c, places_c, type, 1));
  ALL_FORMS(Scatterv, Iscatterv, (in, counts, places, type, out, own, type, 2),
            (in, counts_c, places_c, type, out, own, type, 2));
  ALL_FORMS(Allgatherv, Iallgatherv, (in, own, type, out, counts, places, type),
            (in, own, type, out, counts_c, places_c, type));
  ALL_FORMS(Alltoallv, Ialltoallv, (in, pairs, places, type, out, pairs, places, type),
            (in, pairs_c, places_c, type, out, pairs_c, places_c, type));
  ALL_FORMS(Alltoallw, Ialltoallw, (in, pairs, bytes, types, out, pairs, bytes, types),
            (in, pairs_c, bytes_c, types, out, pairs_c, bytes_c, types));
  ALL_FORMS(Alltoallw, Ialltoallw, (in, pairs, bytes, types, out, pairs, bytes, types),
            (in, pairs_c, bytes_c, types, MPI_BOTTOM, pairs_c, addresses, types));
  ALL_FORMS(Reduce_scatter, Ireduce_scatter, (in, out, counts, type, MPI_SUM),
            (in, out, counts_c, type, MPI_SUM));
}

int main(void) {
  start_test(MPI_THREAD_SINGLE);
  CHECK(size <= kMostRanks);
  const int counts[] = {3, kLongest};
  for (int i = 0; i < LENGTH(counts); ++i) {
    count = counts[i];
    RUN(test_even_blocks);
    RUN(test_uneven_blocks);
  }
  return MPI_Finalize();
}
