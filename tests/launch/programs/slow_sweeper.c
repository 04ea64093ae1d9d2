/* Preloaded, it holds a sweeper behind a SIGKILL that it has sent, until the file "sweep" exists.
   Meanwhile there is a file "sweeping.PID". */
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

__attribute__((visibility("default"))) int kill(pid_t target, int number) {
  const int result = (int)syscall(SYS_kill, target, number);
  char name[32] = "";
  if (number != SIGKILL || prctl(PR_GET_NAME, name) != 0 || strcmp(name, "sluice-sweeper") != 0)
    return result;
  snprintf(name, sizeof name, "sweeping.%d", getpid());
  close(creat(name, 0644));
  while (access("sweep", F_OK) != 0) usleep(20000);
  unlink(name);
  return result;
}
