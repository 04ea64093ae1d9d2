/* As a profiler that is preloaded may, it stands in for _exit, and ends by the other name. */
#include <stdlib.h>
#include <unistd.h>

void _exit(int code) { _Exit(code); }
