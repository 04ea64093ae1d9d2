/* Reductions do not depend on the floating-point modes of the thread that happens to run them. */
#define _GNU_SOURCE
#include <complex.h>
#include <fenv.h>
#include <float.h>
#include <pthread.h>
#include <unistd.h>
#ifdef __x86_64__
#include <fpu_control.h>
#include <xmmintrin.h>
#endif

#include "check.h"

static void round_up(void) { fesetround(FE_UPWARD); }
static void round_by_rank(void) { fesetround(rank % 2 ? FE_UPWARD : FE_TOWARDZERO); }
static void trap(void) { feenableexcept(FE_OVERFLOW | FE_INVALID | FE_UNDERFLOW); }
#ifdef __x86_64__
static void flush_to_zero(void) { _mm_setcsr(_mm_getcsr() | 0x8040); }
static void shorten_long_double(void) {
  fpu_control_t word = (_FPU_DEFAULT & ~_FPU_EXTENDED) | _FPU_SINGLE;
  _FPU_SETCW(word);
}
#endif

static void (*const kModes[])(void) = {
    round_up,      round_by_rank,       trap,
#ifdef __x86_64__
    flush_to_zero, shorten_long_double,
#endif
};

/* The values are inexact, subnormal, and large enough to overflow. */
enum { kCount = 3 };
typedef struct {
  float floats[kCount];
  double doubles[kCount];
  long double long_doubles[kCount];
  double complex product;
  struct {
    double value;
    int index;
  } largest;
} Values;

static const struct {
  size_t offset;
  int count;
  MPI_Datatype type;
  MPI_Op op;
} kParts[] = {{__builtin_offsetof(Values, floats), kCount, MPI_FLOAT, MPI_SUM},
              {__builtin_offsetof(Values, doubles), kCount, MPI_DOUBLE, MPI_SUM},
              {__builtin_offsetof(Values, long_doubles), kCount, MPI_LONG_DOUBLE, MPI_SUM},
              {__builtin_offsetof(Values, product), 1, MPI_C_DOUBLE_COMPLEX, MPI_PROD},
              {__builtin_offsetof(Values, largest), 1, MPI_DOUBLE_INT, MPI_MAXLOC}};

static Values mine;

static void make_values(void) {
  const int n = 2 * rank + 3;
  mine.floats[0] = 1.0f / n, mine.floats[1] = n * FLT_TRUE_MIN, mine.floats[2] = FLT_MAX;
  mine.doubles[0] = 1.0 / n, mine.doubles[1] = n * DBL_TRUE_MIN, mine.doubles[2] = DBL_MAX;
  mine.long_doubles[0] = 1.0L / n, mine.long_doubles[1] = n * LDBL_TRUE_MIN;
  mine.long_doubles[2] = LDBL_MAX;
  mine.product = 1.0 / n + I / (n + 4);
  mine.largest.value = n * DBL_TRUE_MIN, mine.largest.index = rank;
}

typedef enum { kBlocking, kInBackground, kLocal } Way;

static void reduce_all(Way way, Values* result) {
  MPI_Request requests[LENGTH(kParts)];
  memset(result, 0, sizeof *result);
  if (way == kLocal) memcpy(result, &mine, sizeof mine);
  if (way == kInBackground && rank == 1) usleep(10000); /* the others are away by then */
  for (int i = 0; i < LENGTH(kParts); ++i) {
    const char* in = (const char*)&mine + kParts[i].offset;
    char* out = (char*)result + kParts[i].offset;
    const int count = kParts[i].count;
    requests[i] = MPI_REQUEST_NULL;
    if (way == kLocal) {
      MPI_Reduce_local(in, out, count, kParts[i].type, kParts[i].op);
    } else if (way == kBlocking) {
      MPI_Allreduce(in, out, count, kParts[i].type, kParts[i].op, WORLD);
    } else {
      MPI_Iallreduce(in, out, count, kParts[i].type, kParts[i].op, WORLD, &requests[i]);
    }
  }
  if (way == kInBackground) usleep(30000);
  MPI_Waitall(LENGTH(kParts), requests, MPI_STATUSES_IGNORE);
}

static int has_modes(const femode_t* expected) {
  femode_t modes;
  fegetmode(&modes);
  return memcmp(&modes, expected, sizeof(unsigned short)) == 0
#ifdef __x86_64__
         && modes.__mxcsr >> 6 == expected->__mxcsr >> 6 /* the rest are flags */
#endif
      ;
}

static void test_predefined_operations_ignore_the_modes(void) {
  for (Way way = kBlocking; way <= kLocal; ++way) {
    Values expected, result;
    reduce_all(way == kLocal ? kLocal : kBlocking, &expected);
    for (int i = 0; i < LENGTH(kModes); ++i) {
      femode_t modes;
      feclearexcept(FE_ALL_EXCEPT);
      kModes[i]();
      fegetmode(&modes);
      reduce_all(way, &result);
      CHECK(has_modes(&modes));
      CHECK(!fetestexcept(FE_OVERFLOW));
      fesetenv(FE_DFL_ENV);
      CHECK(memcmp((char*)&result, (char*)&expected, sizeof result) == 0);
    }
  }
}

static femode_t modes_at_start;

static void add_in_the_starters_modes(void* in, void* in_out, int* count, MPI_Datatype* type) {
  CHECK(*type == MPI_INT && has_modes(&modes_at_start));
  for (int i = 0; i < *count; ++i) ((int*)in_out)[i] += ((int*)in)[i];
}

static void* wait_in_default_modes(void* request) {
  femode_t modes;
  fesetenv(FE_DFL_ENV);
  fegetmode(&modes);
  MPI_Wait(request, MPI_STATUS_IGNORE);
  CHECK(has_modes(&modes));
  return NULL;
}

static void test_a_users_operation_has_the_modes_of_its_start(void) {
  MPI_Op op;
  MPI_Op_create(add_in_the_starters_modes, 1, &op);
  for (int i = 0; i < 2 * LENGTH(kModes); ++i) {
    const int one = 1;
    int sum = 0;
    MPI_Request request;
    kModes[i / 2]();
    fegetmode(&modes_at_start);
    MPI_Allreduce(&one, &sum, 1, MPI_INT, op, WORLD);
    if (rank == 1) usleep(10000);
    MPI_Iallreduce(&one, &sum, 1, MPI_INT, op, WORLD, &request);
    fesetenv(FE_DFL_ENV);
    if (i % 2) {
      pthread_t thread;
      pthread_create(&thread, NULL, wait_in_default_modes, &request);
      pthread_join(thread, NULL);
    } else {
      wait_in_default_modes(&request);
    }
    CHECK(sum == size);
  }
  MPI_Op_free(&op);
}

int main(void) {
  round_up(); /* which a thread that MPI_Init starts inherits */
  start_test(MPI_THREAD_MULTIPLE);
  fesetenv(FE_DFL_ENV);
  make_values();
  RUN(test_predefined_operations_ignore_the_modes);
  RUN(test_a_users_operation_has_the_modes_of_its_start);
  MPI_Finalize();
  return 0;
}
