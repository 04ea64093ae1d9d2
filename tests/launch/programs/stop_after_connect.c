/* Preloaded, it stops the process after its first connect(), so that the other end can speak first.
 */
#define _GNU_SOURCE
#include <signal.h>
#include <sys/syscall.h>
#include <unistd.h>

__attribute__((visibility("default"))) int connect(int socket, const void* address,
                                                   unsigned length) {
  static int calls;
  const int result = (int)syscall(SYS_connect, socket, address, length);
  if (calls++ == 0) raise(SIGSTOP);
  return result;
}
