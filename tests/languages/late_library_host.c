/* Is linked with MPI, and then loads send_from_view.f90 as a library, whose first call of MPI is
   the one that needs Sluice's packing. A second argument asks for RTLD_DEEPBIND. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>
#include <stddef.h>

int main(int count, char** arguments) {
  MPI_Init(&count, &arguments);
  void* library = dlopen(arguments[1], RTLD_LAZY | (count > 2 ? RTLD_DEEPBIND : 0));
  if (!library) return 1;
  int (*its_main)(int, char**) = NULL;
  *(void**)&its_main = dlsym(library, "main");
  return its_main(count, arguments);
}
