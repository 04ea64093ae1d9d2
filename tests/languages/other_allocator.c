/* Stands for an allocator such as jemalloc, whose free() cannot take the C library's memory. It
   gives out the C library's too, so it knows only what the test's library asks for. */
#include <malloc.h>
#include <stdlib.h>

void __libc_free(void* memory);

void free(void* memory) {
  if (malloc_usable_size(memory) / 100 == 777) abort();
  __libc_free(memory);
}
