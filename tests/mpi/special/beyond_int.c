/* Moves more items than an int can count, between two ranks. To need little memory, each buffer
   maps the same 15 MiB again and again, and only its tail is memory of its own. The period divides
   no power of two, so an offset that wraps around lands on other values. */
#define _GNU_SOURCE
#include <sys/mman.h>
#include <unistd.h>

#include "../check.h"

static const MPI_Count kPeriod = 15L << 20, kTail = 3L << 20;
static const MPI_Count kPastInt = (1L << 31) + 100003, kPastUnsigned = (1L << 32) + 100003;

typedef struct {
  unsigned char* bytes;
  MPI_Count count, tail; /* the tail starts here */
} Vector;

/* Or-ing the values for seeds 1 and 2 gives those for seed 3. Seed 0 gives zeros. */
static unsigned char value_at(const Vector* vector, MPI_Count at, int seed) {
  const unsigned long place = at < vector->tail ? at % kPeriod : at;
  return (unsigned char)(place * 0x9e3779b97f4a7c15UL >> 56) & (0x55 * seed);
}

static MPI_Count next_distinct(const Vector* vector, MPI_Count at) {
  return at + 1 == kPeriod ? vector->tail : at + 1;
}

static void fill(const Vector* vector, int seed) {
  for (MPI_Count at = 0; at < vector->count; at = next_distinct(vector, at)) {
    vector->bytes[at] = value_at(vector, at, seed);
  }
}

static int holds(const Vector* vector, int seed) {
  for (MPI_Count at = 0; at < vector->count; at = next_distinct(vector, at)) {
    if (vector->bytes[at] != value_at(vector, at, seed)) return 0;
  }
  return vector->bytes[vector->count] == 0;
}

static Vector new_vector(MPI_Count count, int seed) {
  const int access = PROT_READ | PROT_WRITE, file = memfd_create("period", 0);
  Vector vector = {
      mmap(NULL, count + 1, access, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0), count,
      (count - kTail) >> 20 << 20};
  CHECK(vector.bytes != MAP_FAILED && ftruncate(file, kPeriod) == 0);
  for (MPI_Count at = 0; at < vector.tail; at += kPeriod) {
    const MPI_Count length = vector.tail - at < kPeriod ? vector.tail - at : kPeriod;
    CHECK(mmap(vector.bytes + at, length, access, MAP_SHARED | MAP_FIXED | MAP_POPULATE, file, 0) !=
          MAP_FAILED);
  }
  close(file);
  fill(&vector, seed);
  return vector;
}

static Vector in, out;

static void test_a_message_and_its_status(void) {
  const Vector data = new_vector(kPastUnsigned, rank == 0 ? 3 : 0);
  if (rank == 0) {
    MPI_Send_c(data.bytes, data.count, MPI_BYTE, 1, 0, WORLD);
  } else {
    MPI_Status status;
    MPI_Count count, elements;
    MPI_Probe(0, 0, WORLD, &status);
    MPI_Get_count_c(&status, MPI_BYTE, &count);
    MPI_Recv_c(data.bytes, count, MPI_BYTE, 0, 0, WORLD, &status);
    MPI_Get_elements_c(&status, MPI_BYTE, &elements);
    CHECK(count == data.count && elements == count && count_in(&status, MPI_BYTE) == MPI_UNDEFINED);
    CHECK(holds(&data, 3));
  }
  munmap(data.bytes, data.count + 1);
}

/* All of a vector, with its last bytes first. */
static MPI_Datatype rotated(void) {
  const MPI_Count lengths[] = {7, kPastInt - 7}, places[] = {kPastInt - 7, 0};
  MPI_Datatype type;
  MPI_Type_indexed_c(2, lengths, places, MPI_BYTE, &type);
  MPI_Type_commit(&type);
  return type;
}

static void test_a_broadcast_of_one_huge_datatype(void) {
  MPI_Datatype type = rotated();
  fill(&out, rank == 1 ? 3 : 0);
  MPI_Bcast(out.bytes, 1, type, 1, WORLD);
  CHECK(holds(&out, 3));
  MPI_Type_free(&type);
}

static void test_a_reduction(void) {
  fill(&out, 0);
  MPI_Allreduce_c(in.bytes, out.bytes, kPastInt, MPI_BYTE, MPI_BOR, WORLD);
  CHECK(holds(&out, 3));
}

static void test_a_gather_with_a_huge_count_and_displacement(void) {
  const MPI_Count counts[] = {9, kPastInt - 9};
  const MPI_Aint places[] = {kPastInt - 9, 0};
  fill(&in, 3);
  fill(&out, 0);
  MPI_Gatherv_c(in.bytes + places[rank], counts[rank], MPI_BYTE, out.bytes, counts, places,
                MPI_BYTE, 0, WORLD);
  CHECK(holds(&out, rank == 0 ? 3 : 0));
}

static void test_packing(void) {
  MPI_Count room, position = 0;
  const MPI_Count most = kPastInt - 9;
  fill(&out, 0);
  MPI_Pack_size_c(kPastInt, MPI_BYTE, WORLD, &room);
  for (int part = 0; part < 2; ++part) {
    if (rank == 0) {
      MPI_Pack_c(in.bytes + position, part ? 9 : most, MPI_BYTE, out.bytes, room, &position, WORLD);
    } else {
      MPI_Unpack_c(in.bytes, room, &position, out.bytes + position, part ? 9 : most, MPI_BYTE,
                   WORLD);
    }
  }
  CHECK(position == kPastInt && holds(&out, 3));
}

static MPI_Count items_seen;

static void count_items(void* from, void* to, int* count, MPI_Datatype* type) {
  CHECK(from == in.bytes + items_seen && to == out.bytes + items_seen && *type == MPI_BYTE);
  items_seen += *count;
}

static void test_an_operation_with_an_int_count_sees_every_item(void) {
  MPI_Op op;
  MPI_Op_create(count_items, 1, &op);
  MPI_Reduce_local_c(in.bytes, out.bytes, kPastInt, MPI_BYTE, op);
  CHECK(items_seen == kPastInt);
  MPI_Op_free(&op);
}

int main(void) {
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(WORLD, &rank);
  MPI_Comm_size(WORLD, &size);
  CHECK(size == 2);
  RUN(test_a_message_and_its_status);
  in = new_vector(kPastInt, 1 + rank);
  out = new_vector(kPastInt, 0);
  RUN(test_a_broadcast_of_one_huge_datatype);
  RUN(test_a_reduction);
  RUN(test_a_gather_with_a_huge_count_and_displacement);
  RUN(test_packing);
  RUN(test_an_operation_with_an_int_count_sees_every_item);
  return MPI_Finalize();
}
