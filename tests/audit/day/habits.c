/* A plain MPI program with the habits of real ones. Each argument names a habit from the table
   below. Whatever its habits, it overflows a collector in every step and checks every answer. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <fenv.h>
#include <mpi.h>
#include <omp.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#define CHECK(condition)                                                     \
  do {                                                                       \
    if (!(condition)) {                                                      \
      fprintf(stderr, "rank %d, line %d: %s\n", rank, __LINE__, #condition); \
      _exit(99);                                                             \
    }                                                                        \
  } while (0)

enum { kSteps = 6, kHaloWords = 300000, kBurst = 40, kBurstWords = 1000, kSummands = 50000 };
enum { kHaloTag, kBurstTag, kMarkerTag };

static int rank, size;
static char** chosen_habits;
static unsigned halo_out[kHaloWords], halo_in[kHaloWords], burst[kBurst][kBurstWords];

/* ---- Habits */

static void on_tick(int signal_number) { (void)signal_number; }

/* Without SA_RESTART, so that every system call that sleeps is interrupted. */
static void start_timer(int timer, int signal_number) {
  const struct sigaction action = {.sa_handler = on_tick};
  const struct itimerval period = {{0, 500}, {0, 500}};
  CHECK(sigaction(signal_number, &action, NULL) == 0 && setitimer(timer, &period, NULL) == 0);
}

static void start_alarms(void) { start_timer(ITIMER_REAL, SIGALRM); }
static void start_profiler(void) { start_timer(ITIMER_PROF, SIGPROF); }
static void trap_exceptions(void) {
  feenableexcept(FE_INVALID | FE_DIVBYZERO | FE_OVERFLOW | FE_UNDERFLOW);
}
static void ignore_children(void) { signal(SIGCHLD, SIG_IGN); }
static void forbid_tracing(void) { CHECK(prctl(PR_SET_DUMPABLE, 0) == 0); }
static void clear_environment(void) { CHECK(clearenv() == 0); }
static void run_shell(void) { CHECK(WEXITSTATUS(system("exit 3")) == 3); }

static void read_from_shell(void) {
  FILE* shell = popen("echo 42", "r");
  int answer = 0;
  CHECK(shell && fscanf(shell, "%d", &answer) == 1 && answer == 42 && pclose(shell) == 0);
}

/* The child overwrites its copy of the pending buffers and runs the library's exit handlers.
   The parent must then find no other child, such as one of the library's. */
static void fork_child(void) {
  if (fork() == 0) {
    memset(halo_out, 0, sizeof halo_out);
    memset(halo_in, 0, sizeof halo_in);
    exit(0);
  }
  int status;
  CHECK(wait(&status) > 0 && status == 0);
  CHECK(wait(&status) < 0 && errno == ECHILD);
}

static void fork_child_that_dies(void) {
  if (fork() == 0) raise(SIGKILL);
  CHECK(wait(NULL) > 0);
}

/* This would kill the process if one of the library's threads left the signal unblocked. */
static void wait_for_own_signal(void) {
  sigset_t signals;
  int received;
  sigemptyset(&signals);
  sigaddset(&signals, SIGRTMIN);
  CHECK(pthread_sigmask(SIG_BLOCK, &signals, NULL) == 0 && kill(getpid(), SIGRTMIN) == 0);
  CHECK(sigwait(&signals, &received) == 0);
}

static void use_up_descriptors(void) {
  while (open("/dev/null", O_RDONLY) >= 0) continue;
}

static void need_two_cores(void) {
#pragma omp parallel
  {
    cpu_set_t allowed;
    CHECK(sched_getaffinity(0, sizeof allowed, &allowed) == 0);
    CHECK(omp_get_num_threads() == 2 && CPU_COUNT(&allowed) >= 2);
  }
}

/* Lets the test act while messages are in flight. The job goes on once the file "go" exists. */
static void wait_for_test(void) {
  if (access("go", F_OK) == 0) return;
  printf("waiting %d\n", getpid());
  fflush(stdout);
  while (access("go", F_OK) != 0) usleep(10000);
}

enum Moment { kBeforeInit, kAfterInit, kInFlight };

static const struct Habit {
  const char* name;
  enum Moment moment;
  void (*act)(void);
} kHabits[] = {
    {"profiler", kBeforeInit, start_profiler},
    {"traps", kBeforeInit, trap_exceptions},
    {"ignore-children", kBeforeInit, ignore_children},
    {"untraceable", kBeforeInit, forbid_tracing},
    {"alarms", kAfterInit, start_alarms},
    {"clearenv", kAfterInit, clear_environment},
    {"system", kInFlight, run_shell},
    {"popen", kInFlight, read_from_shell},
    {"fork", kInFlight, fork_child},
    {"child-dies", kInFlight, fork_child_that_dies},
    {"sigwait", kInFlight, wait_for_own_signal},
    {"no-descriptors", kInFlight, use_up_descriptors},
    {"two-threads", kInFlight, need_two_cores},
    {"wait", kInFlight, wait_for_test},
};

static void indulge(enum Moment moment) {
  for (char** name = chosen_habits; *name; ++name) {
    const struct Habit* habit = kHabits;
    while (strcmp(habit->name, *name) != 0)
      CHECK(++habit < kHabits + sizeof kHabits / sizeof *habit);
    if (habit->moment == moment) habit->act();
  }
}

/* ---- The work */

static unsigned seed_of(int step, int sender, int message) {
  return ((step * size + sender) * (kBurst + 1) + message) * 2654435761u;
}

static void fill(unsigned* words, int count, unsigned seed) {
  for (int i = 0; i < count; ++i) words[i] = seed + i;
}

static void verify(const unsigned* words, int count, unsigned seed) {
  for (int i = 0; i < count; ++i) CHECK(words[i] == seed + i);
}

/* Each marker is behind a burst that is larger than the pool, so the overflow is certain. */
static void collect(int step) {
  for (int i = 1; i < size; ++i)
    MPI_Recv(NULL, 0, MPI_BYTE, MPI_ANY_SOURCE, kMarkerTag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  int* received = calloc(size, sizeof *received);
  for (int i = 0; i < (size - 1) * kBurst; ++i) {
    MPI_Status status;
    MPI_Recv(burst, kBurstWords, MPI_UNSIGNED, MPI_ANY_SOURCE, kBurstTag, MPI_COMM_WORLD, &status);
    const int sender = status.MPI_SOURCE;
    verify(burst[0], kBurstWords, seed_of(step, sender, received[sender]++));
  }
  free(received);
}

static void exchange(int step) {
  const int left = (rank + size - 1) % size, right = (rank + 1) % size, collector = step % size;
  MPI_Request requests[kBurst + 3], *next = requests;
  fill(halo_out, kHaloWords, seed_of(step, rank, kBurst));
  MPI_Irecv(halo_in, kHaloWords, MPI_UNSIGNED, left, kHaloTag, MPI_COMM_WORLD, next++);
  MPI_Isend(halo_out, kHaloWords, MPI_UNSIGNED, right, kHaloTag, MPI_COMM_WORLD, next++);
  if (rank != collector) {
    for (int i = 0; i < kBurst; ++i) {
      fill(burst[i], kBurstWords, seed_of(step, rank, i));
      MPI_Isend(burst[i], kBurstWords, MPI_UNSIGNED, collector, kBurstTag, MPI_COMM_WORLD, next++);
    }
    MPI_Isend(NULL, 0, MPI_BYTE, collector, kMarkerTag, MPI_COMM_WORLD, next++);
  }
  indulge(kInFlight);
  if (rank == collector) collect(step);
  MPI_Status statuses[kBurst + 3];
  MPI_Waitall(next - requests, requests, statuses);
  verify(halo_in, kHaloWords, seed_of(step, left, kBurst));
}

static void sum(void) {
  static double values[kSummands];
  for (int i = 0; i < kSummands; ++i) values[i] = rank + i;
  MPI_Allreduce(MPI_IN_PLACE, values, kSummands, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  for (int i = 0; i < kSummands; ++i) CHECK(values[i] == size * (size - 1) / 2 + i * size);
}

int main(int argc, char** argv) {
  chosen_habits = argv + 1;
  indulge(kBeforeInit);
  int provided;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  indulge(kAfterInit);
  for (int step = 0; step < kSteps; ++step) {
    exchange(step);
    sum();
  }
  MPI_Finalize();
  printf("right on %d of %d\n", rank, size);
  return 0;
}
