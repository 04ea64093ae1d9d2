/* Memory of every kind, from whichever libcuda.so.1 the loader finds: a real one or the stand-in.
 */
#pragma once

#include <dlfcn.h>

#include "../mpi/check.h"

#define DRIVER(name, ...) (__extension__(int (*)(__VA_ARGS__)) dlsym(driver, #name))

enum Kind { HOST, DEVICE, POOLED, MANAGED, KINDS };

static void* driver;

static inline void load_driver(void) {
  driver = dlopen("libcuda.so.1", RTLD_NOW);
  CHECK(driver);
}

static inline void start_driver(void) {
  void* context;
  CHECK(DRIVER(cuInit, unsigned)(0) == 0);
  CHECK(DRIVER(cuDevicePrimaryCtxRetain, void**, int)(&context, 0) == 0);
  CHECK(DRIVER(cuCtxPushCurrent_v2, void*)(context) == 0);
}

static inline void* allocate(enum Kind kind, size_t bytes) {
  void* memory = kind == HOST ? malloc(bytes) : NULL;
  if (kind == DEVICE) DRIVER(cuMemAlloc_v2, void**, size_t)(&memory, bytes);
  if (kind == POOLED) DRIVER(cuMemAllocAsync, void**, size_t, void*)(&memory, bytes, NULL);
  if (kind == MANAGED) DRIVER(cuMemAllocManaged, void**, size_t, unsigned)(&memory, bytes, 1);
  CHECK(memory && DRIVER(cuStreamSynchronize, void*)(NULL) == 0);
  return memory;
}

static inline void upload(enum Kind kind, void* to, const void* from, size_t bytes) {
  if (kind == HOST) {
    memcpy(to, from, bytes);
  } else {
    CHECK(DRIVER(cuMemcpyHtoD_v2, void*, const void*, size_t)(to, from, bytes) == 0);
    CHECK(DRIVER(cuStreamSynchronize, void*)(NULL) == 0);
  }
}

static inline void download(enum Kind kind, void* to, const void* from, size_t bytes) {
  if (kind == HOST) {
    memcpy(to, from, bytes);
  } else {
    CHECK(DRIVER(cuMemcpyDtoH_v2, void*, const void*, size_t)(to, from, bytes) == 0);
  }
}
