/* Threads that make communicators at the same time each get the partners that they asked for. */
#include <pthread.h>
#include <unistd.h>

#include "check.h"

enum { kRounds = 10, kThreads = 4 };

/* Their hashes agree in the low 30 bits, with libstdc++. */
static const char* const kNames[] = {"coupler-16236", "coupler-17159"};

static MPI_Group everyone, own_half, other_half;
static MPI_Comm half;

static MPI_Comm make(int thread) {
  MPI_Comm made;
  if (thread == 0) {
    MPI_Comm_create_group(WORLD, everyone, 0, &made);
  } else if (thread == 1) {
    MPI_Intercomm_create(half, 0, WORLD, 1 - rank % 2, 0, &made);
  } else {
    MPI_Intercomm_create_from_groups(own_half, 0, other_half, 0, kNames[thread - 2], MPI_INFO_NULL,
                                     MPI_ERRORS_ARE_FATAL, &made);
  }
  return made;
}

static void* make_many(void* argument) {
  const int thread = *(const int*)argument;
  for (int round = 0; round < kRounds; ++round) {
    /* Neighbouring ranks come to the calls in opposite orders. */
    if ((rank + thread + round) % 2) usleep(5000);
    MPI_Comm made = make(thread);
    int own[2] = {thread, -thread}, most[2];
    MPI_Allreduce(own, most, 2, MPI_INT, MPI_MAX, made);
    CHECK(most[0] == thread && most[1] == -thread);
    MPI_Comm_free(&made);
  }
  return NULL;
}

int main(void) {
  start_test(MPI_THREAD_MULTIPLE);
  MPI_Comm_split(WORLD, rank % 2, 0, &half);
  MPI_Comm_group(WORLD, &everyone);
  MPI_Comm_group(half, &own_half);
  MPI_Group_difference(everyone, own_half, &other_half);
  pthread_t threads[kThreads];
  int numbers[kThreads];
  for (int i = 0; i < kThreads; ++i) {
    numbers[i] = i;
    pthread_create(&threads[i], NULL, make_many, &numbers[i]);
  }
  for (int i = 0; i < kThreads; ++i) pthread_join(threads[i], NULL);
  MPI_Group_free(&other_half);
  MPI_Group_free(&own_half);
  MPI_Group_free(&everyone);
  MPI_Comm_free(&half);
  return MPI_Finalize();
}
