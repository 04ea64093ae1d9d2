/* Preloaded into `sluice run`, to put a signal into the moments after its ranks have exited. */
#define _GNU_SOURCE
#include <signal.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

__attribute__((constructor)) static void spare_the_ranks(void) { unsetenv("LD_PRELOAD"); }

/* The report meets a slow file server for as long as the file `slow` exists. */
__attribute__((visibility("default"))) int fsync(int fd) {
  while (access("slow", F_OK) == 0) usleep(10000);
  return (int)syscall(SYS_fsync, fd);
}

/* If the file `interrupt` exists, a Ctrl-C comes just as the launcher looks for leftovers. */
__attribute__((visibility("default"))) int waitid(idtype_t type, id_t id, siginfo_t* info,
                                                  int options) {
  if (unlink("interrupt") == 0) kill(getpid(), SIGINT);
  return (int)syscall(SYS_waitid, type, id, info, options, NULL);
}
