/* A plugin that a program loads after MPI_Init, and that ends the process. */
#include <stdlib.h>
#include <unistd.h>

void by_posix_exit(void) { _exit(0); }
void by_c_exit(void) { _Exit(0); }
void by_quick_exit(void) { quick_exit(0); }
