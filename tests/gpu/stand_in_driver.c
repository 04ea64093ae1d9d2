/* A libcuda.so.1 for machines without a GPU. It is as strict as the real one may be: its device
   memory faults when touched, a copy needs a current context and pinned memory, and it happens only
   when its stream is waited for. */
#define _GNU_SOURCE
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

#pragma GCC visibility push(default)

enum { INVALID_VALUE = 1, NOT_INITIALIZED = 3, INVALID_CONTEXT = 201, ILLEGAL_ADDRESS = 700 };
enum Kind { UNKNOWN, PINNED, DEVICE, POOLED, MANAGED };

struct Block {
  enum Kind kind;
  uintptr_t start;
  size_t bytes;
  char* contents;
};

struct Side {
  size_t x, y;
  int type;
  void* host;
  uintptr_t address;
  void* array;
  size_t pitch;
};

struct Rows {
  struct Side from, to;
  size_t bytes, count;
};

struct Stream {
  size_t length;
  struct Rows pending[1024];
};

static struct Block blocks[1024];
static atomic_int block_count, is_started, copies, copies_fail;
static char the_context;
static _Thread_local int contexts_pushed;

int stand_in_copies(void) { return copies; }
int stand_in_fail_copies(void) { return atomic_exchange(&copies_fail, 1); }

static struct Block block_of(uintptr_t address, size_t bytes) {
  for (int i = 0; i < block_count; ++i) {
    if (address >= blocks[i].start && address + bytes <= blocks[i].start + blocks[i].bytes) {
      return blocks[i];
    }
  }
  return (struct Block){.kind = UNKNOWN};
}

static int add(struct Block block) {
  static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
  if (contexts_pushed == 0) return INVALID_CONTEXT;
  pthread_mutex_lock(&mutex);
  blocks[block_count] = block;
  ++block_count;
  return pthread_mutex_unlock(&mutex);
}

static int allocate(void** address, size_t bytes, enum Kind kind) {
  const int flags = MAP_PRIVATE | MAP_ANONYMOUS;
  char* contents = mmap(NULL, bytes, PROT_READ | PROT_WRITE, flags, -1, 0);
  *address = kind == MANAGED ? contents : mmap(NULL, bytes, PROT_NONE, flags, -1, 0);
  return add((struct Block){kind, (uintptr_t)*address, bytes, contents});
}

int cuInit(unsigned flags) {
  is_started = 1;
  return flags == 0 ? 0 : INVALID_VALUE;
}

int cuGetErrorName(int code, const char** name) {
  *name = code == ILLEGAL_ADDRESS ? "CUDA_ERROR_ILLEGAL_ADDRESS"
          : code == INVALID_VALUE ? "CUDA_ERROR_INVALID_VALUE"
                                  : NULL;
  return *name ? 0 : INVALID_VALUE;
}

int cuDevicePrimaryCtxRetain(void** context, int device) {
  *context = &the_context;
  return device == 0 ? 0 : INVALID_VALUE;
}

int cuCtxPushCurrent_v2(void* context) {
  ++contexts_pushed;
  return context == &the_context ? 0 : INVALID_CONTEXT;
}

int cuCtxPopCurrent_v2(void** context) {
  *context = &the_context;
  return contexts_pushed-- > 0 ? 0 : INVALID_CONTEXT;
}

int cuMemAlloc_v2(void** address, size_t bytes) { return allocate(address, bytes, DEVICE); }

int cuMemAllocAsync(void** address, size_t bytes, void* stream) {
  return stream ? INVALID_VALUE : allocate(address, bytes, POOLED);
}

int cuMemAllocManaged(void** address, size_t bytes, unsigned flags) {
  return flags == 1 ? allocate(address, bytes, MANAGED) : INVALID_VALUE;
}

int cuMemHostRegister_v2(void* memory, size_t bytes, unsigned flags) {
  return flags > 1 ? INVALID_VALUE : add((struct Block){PINNED, (uintptr_t)memory, bytes, memory});
}

int cuPointerGetAttributes(unsigned count, const int* which, void** values, uintptr_t address) {
  if (!is_started) return NOT_INITIALIZED;
  const enum Kind kind = block_of(address, 1).kind;
  for (unsigned i = 0; i < count; ++i) {
    if (which[i] == 1) *(void**)values[i] = kind == UNKNOWN || kind == POOLED ? NULL : &the_context;
    if (which[i] == 2) *(unsigned*)values[i] = kind < DEVICE ? kind : DEVICE;
    if (which[i] == 8) *(unsigned*)values[i] = kind == MANAGED;
    if (which[i] == 9) *(int*)values[i] = 0;
  }
  return 0;
}

int cuStreamCreate(struct Stream** stream, unsigned flags) {
  if (contexts_pushed == 0) return INVALID_CONTEXT;
  *stream = calloc(1, sizeof **stream);
  return flags > 1 ? INVALID_VALUE : 0;
}

static char* contents_at(uintptr_t address) {
  const struct Block block = block_of(address, 1);
  return block.contents + (address - block.start);
}

int cuStreamSynchronize(struct Stream* stream) {
  if (copies_fail) return ILLEGAL_ADDRESS;
  if (!stream) return 0;
  for (const struct Rows* rows = stream->pending; rows < stream->pending + stream->length; ++rows) {
    char *to = contents_at(rows->to.address), *from = contents_at(rows->from.address);
    for (size_t row = 0; row < rows->count; ++row) {
      memcpy(to + row * rows->to.pitch, from + row * rows->from.pitch, rows->bytes);
    }
  }
  stream->length = 0;
  return 0;
}

static int is_valid(const struct Rows* rows, struct Side side) {
  return side.pitch >= rows->bytes &&
         block_of(side.address, (rows->count - 1) * side.pitch + rows->bytes).kind != UNKNOWN;
}

int cuMemcpy2DAsync_v2(const struct Rows* rows, struct Stream* stream) {
  if (contexts_pushed == 0) return INVALID_CONTEXT;
  if (!is_valid(rows, rows->from) || !is_valid(rows, rows->to)) return INVALID_VALUE;
  ++copies;
  stream->pending[stream->length++] = *rows;
  return stream->length == sizeof stream->pending / sizeof *rows ? cuStreamSynchronize(stream) : 0;
}

int cuMemcpyAsync(uintptr_t to, uintptr_t from, size_t bytes, struct Stream* stream) {
  const struct Rows row = {
      {.address = from, .pitch = bytes}, {.address = to, .pitch = bytes}, bytes, 1};
  return cuMemcpy2DAsync_v2(&row, stream);
}

int cuMemcpyHtoD_v2(void* to, const void* from, size_t bytes) {
  memcpy(contents_at((uintptr_t)to), from, bytes);
  return 0;
}

int cuMemcpyDtoH_v2(void* to, const void* from, size_t bytes) {
  memcpy(to, contents_at((uintptr_t)from), bytes);
  return 0;
}
