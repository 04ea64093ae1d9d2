/* Each predefined operation on each type that it is defined on. */
#include <complex.h>
#include <stdbool.h>
#include <stdint.h>

#include "check.h"

enum { kCount = 37 };

/* Small enough to be exact in any order. Only the first ranks go beyond 0 and 1. */
static int small(int source, int index) {
  if (source >= 3) return index % 3 != 0 || index % size != source;
  return (source * 7 + index * (source + 1)) % 6 - 1;
}

/* Reduces `input`, an expression of `source` and `i`, and compares with folding `a` and `b`. */
#define TRY(T, type, op, input, fold)                                \
  do {                                                               \
    T sent[kCount], result[kCount];                                  \
    for (int i = 0, source = rank; i < kCount; ++i) sent[i] = input; \
    MPI_Allreduce(sent, result, kCount, type, op, WORLD);            \
    for (int i = 0; i < kCount; ++i) {                               \
      int source = 0;                                                \
      T a = input;                                                   \
      while (++source < size) {                                      \
        const T b = input;                                           \
        a = (T)(fold);                                               \
      }                                                              \
      CHECK(result[i] == a);                                         \
    }                                                                \
  } while (0)

#define SMALL(T, type, op, fold) TRY(T, type, op, (T)small(source, i), fold)
#define REAL(T, type)                     \
  SMALL(T, type, MPI_SUM, a + b);         \
  SMALL(T, type, MPI_PROD, a* b);         \
  SMALL(T, type, MPI_MAX, a > b ? a : b); \
  SMALL(T, type, MPI_MIN, a < b ? a : b)
#define LOGICAL(T, type)           \
  SMALL(T, type, MPI_LAND, a&& b); \
  SMALL(T, type, MPI_LOR, a || b); \
  SMALL(T, type, MPI_LXOR, !a != !b)
#define BITWISE(T, type)          \
  SMALL(T, type, MPI_BAND, a& b); \
  SMALL(T, type, MPI_BOR, a | b); \
  SMALL(T, type, MPI_BXOR, a ^ b)
#define INTEGER(T, type) \
  REAL(T, type);         \
  LOGICAL(T, type);      \
  BITWISE(T, type)
#define COMPLEX(T, type)                                                     \
  TRY(T, type, MPI_SUM, small(source, i) + I * small(source, i + 1), a + b); \
  TRY(T, type, MPI_PROD, small(source, i) + I * (source < 3), a * b)

#define LOCATE(Value, Index, type, op, better)                                  \
  do {                                                                          \
    struct {                                                                    \
      Value value;                                                              \
      Index index;                                                              \
    } pairs[kCount];                                                            \
    for (int i = 0; i < kCount; ++i) {                                          \
      pairs[i].value = small(rank, i);                                          \
      pairs[i].index = size - rank;                                             \
    }                                                                           \
    MPI_Allreduce(MPI_IN_PLACE, pairs, kCount, type, op, WORLD);                \
    for (int i = 0; i < kCount; ++i) {                                          \
      int best = size - 1;                                                      \
      for (int source = best; source >= 0; --source) {                          \
        if (small(source, i) better small(best, i)) best = source;              \
      }                                                                         \
      CHECK(pairs[i].value == small(best, i) && pairs[i].index == size - best); \
    }                                                                           \
  } while (0)
#define PAIR(Value, Index, type)             \
  LOCATE(Value, Index, type, MPI_MAXLOC, >); \
  LOCATE(Value, Index, type, MPI_MINLOC, <)

static void test_c_integers(void) {
  INTEGER(signed char, MPI_SIGNED_CHAR);
  INTEGER(short, MPI_SHORT);
  INTEGER(int, MPI_INT);
  INTEGER(long, MPI_LONG);
  INTEGER(long long, MPI_LONG_LONG);
  INTEGER(unsigned char, MPI_UNSIGNED_CHAR);
  INTEGER(unsigned short, MPI_UNSIGNED_SHORT);
  INTEGER(unsigned, MPI_UNSIGNED);
  INTEGER(unsigned long, MPI_UNSIGNED_LONG);
  INTEGER(unsigned long long, MPI_UNSIGNED_LONG_LONG);
  INTEGER(int8_t, MPI_INT8_T);
  INTEGER(int16_t, MPI_INT16_T);
  INTEGER(int32_t, MPI_INT32_T);
  INTEGER(int64_t, MPI_INT64_T);
  INTEGER(uint8_t, MPI_UINT8_T);
  INTEGER(uint16_t, MPI_UINT16_T);
  INTEGER(uint32_t, MPI_UINT32_T);
  INTEGER(uint64_t, MPI_UINT64_T);
  INTEGER(MPI_Aint, MPI_AINT);
  INTEGER(MPI_Offset, MPI_OFFSET);
  INTEGER(MPI_Count, MPI_COUNT);
  BITWISE(unsigned char, MPI_BYTE);
  LOGICAL(bool, MPI_C_BOOL);
  LOGICAL(bool, MPI_CXX_BOOL);
}

static void test_other_c_types(void) {
  REAL(float, MPI_FLOAT);
  REAL(double, MPI_DOUBLE);
  REAL(long double, MPI_LONG_DOUBLE);
  COMPLEX(float complex, MPI_C_FLOAT_COMPLEX);
  COMPLEX(double complex, MPI_C_DOUBLE_COMPLEX);
  COMPLEX(long double complex, MPI_C_LONG_DOUBLE_COMPLEX);
  COMPLEX(float complex, MPI_CXX_FLOAT_COMPLEX);
  COMPLEX(double complex, MPI_CXX_DOUBLE_COMPLEX);
  COMPLEX(long double complex, MPI_CXX_LONG_DOUBLE_COMPLEX);
  PAIR(short, int, MPI_SHORT_INT);
  PAIR(int, int, MPI_2INT);
  PAIR(long, int, MPI_LONG_INT);
  PAIR(float, int, MPI_FLOAT_INT);
  PAIR(double, int, MPI_DOUBLE_INT);
  PAIR(long double, int, MPI_LONG_DOUBLE_INT);
}

static void test_fortran_types(void) {
  INTEGER(int, MPI_INTEGER);
  INTEGER(int8_t, MPI_INTEGER1);
  INTEGER(int16_t, MPI_INTEGER2);
  INTEGER(int32_t, MPI_INTEGER4);
  INTEGER(int64_t, MPI_INTEGER8);
  LOGICAL(int, MPI_LOGICAL);
  REAL(float, MPI_REAL);
  REAL(float, MPI_REAL4);
  REAL(double, MPI_REAL8);
  REAL(double, MPI_DOUBLE_PRECISION);
#ifdef __SIZEOF_FLOAT128__
  REAL(__float128, MPI_REAL16);
#endif
  COMPLEX(float complex, MPI_COMPLEX);
  COMPLEX(float complex, MPI_COMPLEX8);
  COMPLEX(double complex, MPI_COMPLEX16);
  COMPLEX(double complex, MPI_DOUBLE_COMPLEX);
  PAIR(int, int, MPI_2INTEGER);
  PAIR(float, float, MPI_2REAL);
  PAIR(double, double, MPI_2DOUBLE_PRECISION);
}

static void test_reduce_local(void) {
  struct {
    double value;
    int index;
  } in[] = {{1, 7}, {2, 3}, {0, 1}}, in_out[] = {{1, 4}, {1, 9}, {5, 2}};
  MPI_Reduce_local(in, in_out, 3, MPI_DOUBLE_INT, MPI_MAXLOC);
  CHECK(in_out[0].index == 4 && in_out[1].index == 3 && in_out[2].index == 2);
  int addend[] = {1, 2}, sum[] = {10, 20};
  MPI_Reduce_local(addend, sum, 2, MPI_INT, MPI_SUM);
  CHECK(sum[0] == 11 && sum[1] == 22);
}

static void test_predefined_operation_on_a_derived_type(void) {
  MPI_Datatype ends;
  MPI_Type_vector(2, 1, 2, MPI_INT, &ends);
  MPI_Type_commit(&ends);
  int sums[] = {1, rank, 2};
  MPI_Allreduce(MPI_IN_PLACE, sums, 1, ends, MPI_SUM, WORLD);
  CHECK(sums[0] == size && sums[1] == rank && sums[2] == 2 * size);
  MPI_Type_free(&ends);
}

static void test_long_double_padding_is_the_same_everywhere(void) {
  unsigned char own[sizeof(long double)], first[sizeof own];
  const long double one = 1;
  memset(own, rank + 1, sizeof own);
  memcpy(own, &one, __LDBL_MANT_DIG__ == 64 ? 10 : sizeof one);
  MPI_Allreduce(MPI_IN_PLACE, own, 1, MPI_LONG_DOUBLE, MPI_MAX, WORLD);
  memcpy(first, own, sizeof own);
  MPI_Bcast(first, sizeof first, MPI_BYTE, 0, WORLD);
  CHECK(memcmp(own, first, sizeof own) == 0);
}

int main(void) {
  start_test(MPI_THREAD_SINGLE);
  test_c_integers();
  test_other_c_types();
  test_fortran_types();
  test_reduce_local();
  test_predefined_operation_on_a_derived_type();
  test_long_double_padding_is_the_same_everywhere();
  MPI_Finalize();
  return 0;
}
