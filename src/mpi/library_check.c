/* The compiler wrappers link this into each program. Our library has MPICH's name, so
   LD_LIBRARY_PATH can put MPICH in its place. That has none of our promises, and under some
   launchers it runs each rank as a job of its own, which exits with 0. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

/* Weak, since the linker drops the library from a program that does not call it. */
extern int PMPI_Get_library_version(char* version, int* length) __attribute__((weak));

__attribute__((constructor)) static void check_library(void) {
  const char* const wish = getenv("SLUICE_LIBRARY");
  if (!PMPI_Get_library_version || (wish && strcmp(wish, "system") == 0)) return;
  char version[8192] = ""; /* MPICH's MPI_MAX_LIBRARY_VERSION_STRING, the longest of any MPI */
  int length = 0;
  PMPI_Get_library_version(version, &length);
  if (strncmp(version, "Sluice ", 7) == 0) return;
  fprintf(stderr,
          "sluice: this program was built for Sluice, but has loaded another MPI library (%.*s); "
          "put the folder that `sluice --libdir` prints first in LD_LIBRARY_PATH, or set "
          "SLUICE_LIBRARY=system to run on the other\n",
          (int)strcspn(version, ",\n"), version);
  _Exit(EXIT_FAILURE);
}
