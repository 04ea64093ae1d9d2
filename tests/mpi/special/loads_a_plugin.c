/* Two ranks on two machines first use the direct paths while they load a plugin. The arguments are
   the case and the plugin, whose constructor calls while_loading(). */
#include <dlfcn.h>
#include <pthread.h>
#include <semaphore.h>
#include <unistd.h>

#include "../check.h"

enum { kCount = 1000000, kRounds = 10, kSecondsForAll = 60 };
static int in[kCount], out[kCount];
static int has_threads;
static sem_t is_loading, may_go_on;

/* Rank 1 leaves all its work to the progress thread. */
static void overlap(void) {
  for (int round = 0; round < kRounds; ++round) {
    MPI_Request request;
    in[kCount - 1] = round;
    MPI_Iallreduce(in, out, kCount, MPI_INT, MPI_SUM, WORLD, &request);
    if (rank == 1) usleep(200000);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    CHECK(out[kCount - 1] == 2 * round);
  }
}

__attribute__((visibility("default"))) void while_loading(void) {
  if (!has_threads) return overlap();
  sem_post(&is_loading);
  sem_wait(&may_go_on);
}

static void* load(void* plugin) {
  CHECK(dlopen(plugin, RTLD_NOW) != NULL);
  return NULL;
}

static void exchange_while_a_thread_loads(char* plugin) {
  pthread_t loader;
  sem_init(&is_loading, 0, 0);
  sem_init(&may_go_on, 0, 0);
  CHECK(pthread_create(&loader, NULL, load, plugin) == 0);
  sem_wait(&is_loading);
  for (int round = 0; round < 1000; ++round) MPI_Allreduce(in, out, 250, MPI_INT, MPI_SUM, WORLD);
  sem_post(&may_go_on);
  pthread_join(loader, NULL);
}

int main(int argc, char** argv) {
  int provided = 0;
  const int level = strcmp(argv[1], "threads") == 0    ? MPI_THREAD_MULTIPLE
                    : strcmp(argv[1], "funneled") == 0 ? MPI_THREAD_FUNNELED
                                                       : MPI_THREAD_SINGLE;
  has_threads = level != MPI_THREAD_SINGLE;
  alarm(kSecondsForAll);
  MPI_Init_thread(&argc, &argv, level, &provided);
  MPI_Comm_rank(WORLD, &rank);
  if (has_threads) {
    exchange_while_a_thread_loads(argv[2]);
  } else {
    load(argv[2]);
  }
  return MPI_Finalize();
}
