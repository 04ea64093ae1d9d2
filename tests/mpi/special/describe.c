/* Prints what the standard leaves little or no choice about, for comparing two libraries. */
#include "../check.h"

static unsigned state = 1;

static int below(int end) {
  state = state * 1664525u + 1013904223u;
  return (int)(state >> 16) % end;
}

static void describe(MPI_Datatype type) {
  static unsigned char memory[1 << 25], packed[1 << 20];
  MPI_Aint bounds[4];
  int bytes, length = 0;
  unsigned hash = 0;
  char name[MPI_MAX_OBJECT_NAME];
  for (unsigned i = 0; !memory[sizeof memory - 1]; ++i) memory[i] = 1 + i % 251;
  MPI_Type_size(type, &bytes);
  MPI_Type_get_extent(type, &bounds[0], &bounds[1]);
  MPI_Type_get_true_extent(type, &bounds[2], &bounds[3]);
  /* MPICH 4.0's MPI_Pack stops short for some of these types. */
  MPI_Sendrecv(memory + sizeof memory / 2, 2, type, 0, 0, packed, 2 * bytes, MPI_PACKED, 0, 0,
               MPI_COMM_SELF, MPI_STATUS_IGNORE);
  for (int i = 0; i < 2 * bytes; ++i) hash = hash * 31 + packed[i];
  MPI_Type_get_name(type, name, &length);
  printf("%s: %d bytes, bounds %ld %ld %ld %ld, data %08x\n", name, bytes, bounds[0], bounds[1],
         bounds[2], bounds[3], hash);
}

static MPI_Datatype random_array(MPI_Datatype item) {
  const int sizes[] = {2 + below(5), 2 + below(5)}, starts[] = {below(2), below(2)};
  const int lengths[] = {1 + below(sizes[0] - 1), 1}, processes[] = {2, 1};
  const int order = below(2) ? MPI_ORDER_C : MPI_ORDER_FORTRAN, is_cyclic = below(2);
  const int kinds[] = {is_cyclic ? MPI_DISTRIBUTE_CYCLIC : MPI_DISTRIBUTE_BLOCK,
                       MPI_DISTRIBUTE_NONE};
  /* Each process gets a whole block: otherwise MPICH 4.0's true bounds take in an empty one. */
  const int blocks[] = {is_cyclic ? 1 + below(sizes[0] / 2) : MPI_DISTRIBUTE_DFLT_DARG,
                        MPI_DISTRIBUTE_DFLT_DARG};
  MPI_Datatype type;
  if (below(2)) {
    MPI_Type_create_subarray(2, sizes, lengths, starts, order, item, &type);
  } else {
    MPI_Type_create_darray(2, below(2), 2, sizes, kinds, blocks, processes, order, item, &type);
  }
  return type;
}

static MPI_Datatype random_type(int depth) {
  const MPI_Datatype basic[] = {MPI_CHAR, MPI_SHORT, MPI_FLOAT, MPI_DOUBLE};
  const int count = 1 + below(3), lengths[] = {1 + below(3), 1 + below(3), 1 + below(2)};
  const int items[] = {below(9) - 4, below(9) + 8, below(9) - 20};
  const MPI_Aint bytes[] = {8 * items[0], 8 * items[1], 8 * items[2]};
  const MPI_Datatype fields[] = {basic[below(4)], basic[below(4)], basic[below(4)]};
  MPI_Datatype type = fields[0];
  if (depth == 0) {
    if (below(2)) MPI_Type_create_struct(count, lengths, bytes, fields, &type);
    return type;
  }
  const MPI_Datatype item = random_type(depth - 1);
  switch (below(6)) {
    case 0:
      MPI_Type_contiguous(count, item, &type);
      break;
    case 1:
      MPI_Type_vector(count, lengths[0], items[0], item, &type);
      break;
    case 2:
      MPI_Type_indexed(count, lengths, items, item, &type);
      break;
    case 3:
      MPI_Type_create_hindexed_block(count, lengths[0], bytes, item, &type);
      break;
    case 4:
      MPI_Type_create_resized(item, bytes[0], bytes[1], &type);
      break;
    default:
      type = random_array(item);
  }
  return type;
}

/* clang-format off */
static const MPI_Datatype predefined[] = {
    MPI_BYTE, MPI_PACKED, MPI_AINT, MPI_COUNT, MPI_OFFSET, MPI_CHAR, MPI_WCHAR, MPI_C_BOOL,
    MPI_SIGNED_CHAR, MPI_SHORT, MPI_INT, MPI_LONG, MPI_LONG_LONG_INT, MPI_UNSIGNED_CHAR,
    MPI_UNSIGNED_SHORT, MPI_UNSIGNED, MPI_UNSIGNED_LONG, MPI_INT8_T, MPI_INT16_T, MPI_INT32_T,
    MPI_INT64_T, MPI_UINT8_T, MPI_UINT16_T, MPI_UINT32_T, MPI_UINT64_T, MPI_FLOAT, MPI_DOUBLE,
    MPI_LONG_DOUBLE, MPI_C_FLOAT_COMPLEX, MPI_C_DOUBLE_COMPLEX, MPI_C_LONG_DOUBLE_COMPLEX,
    MPI_CXX_BOOL, MPI_CXX_FLOAT_COMPLEX, MPI_CXX_DOUBLE_COMPLEX, MPI_CXX_LONG_DOUBLE_COMPLEX,
    MPI_CHARACTER, MPI_LOGICAL, MPI_INTEGER, MPI_INTEGER1, MPI_INTEGER2, MPI_INTEGER4,
    MPI_INTEGER8, MPI_REAL, MPI_DOUBLE_PRECISION, MPI_REAL4, MPI_REAL8, MPI_REAL16, MPI_COMPLEX,
    MPI_DOUBLE_COMPLEX, MPI_COMPLEX8, MPI_COMPLEX16, MPI_COMPLEX32, MPI_SHORT_INT, MPI_2INT,
    MPI_LONG_INT, MPI_FLOAT_INT, MPI_DOUBLE_INT, MPI_LONG_DOUBLE_INT, MPI_2INTEGER, MPI_2REAL,
    MPI_2DOUBLE_PRECISION};
/* clang-format on */

int main(void) {
  MPI_Init(NULL, NULL);
  for (int i = 0; i < LENGTH(predefined); ++i) describe(predefined[i]);
  for (int i = 0; i < 2000; ++i) {
    MPI_Datatype type = random_type(1 + i % 3);
    MPI_Type_commit(&type);
    describe(type);
  }
  for (int points = 1; points <= 4096; ++points) {
    int plane[2] = {0}, space[3] = {0};
    MPI_Dims_create(points, 2, plane), MPI_Dims_create(points, 3, space);
    printf("%d x %d, %d x %d x %d\n", plane[0], plane[1], space[0], space[1], space[2]);
  }
  return MPI_Finalize();
}
