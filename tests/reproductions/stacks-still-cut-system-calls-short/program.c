// Until ./go exists, each rank counts system calls that are cut short. The program has no signal
// handler at all.
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/wait.h>
#include <unistd.h>
static int p[2];
static char out[1 << 19], in[1 << 16];
static void* drain(void* unused) {
  while (read(p[0], in, sizeof in) > 0) usleep(20);
  return 0;
}
static void compute(double s) {
  for (double t = MPI_Wtime(); MPI_Wtime() - t < s;) {
  }
}
int main(void) {
  int me, cut = 0, events = epoll_create1(0);
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  pthread_t reader;
  if (pipe(p) || pthread_create(&reader, 0, drain, 0)) return 2;
  while (access("go", F_OK)) {
    if (me == 0) {  // a child ends while it writes to a pipe
      if (!fork()) usleep(2000 + rand() % 1000), _exit(0);
      compute(0.0015 + drand48() * 0.001);
      cut += write(p[1], out, sizeof out) != sizeof out;
      while (waitpid(-1, 0, WNOHANG) > 0) {
      }
    } else if (me == 2) {
      compute(0.01);
    } else {  // the usual way to wait without missing a signal
      sigset_t all, old;
      struct epoll_event event;
      sigfillset(&all);
      compute(0.003);
      pthread_sigmask(SIG_BLOCK, &all, &old);
      compute(0.003);
      cut += epoll_pwait(events, &event, 1, 1, &old) < 0;
      pthread_sigmask(SIG_SETMASK, &old, 0);
    }
  }
  if (me < 2) printf("%s %d\n", me ? "epoll_pwait" : "write", cut);
  MPI_Finalize();
}
