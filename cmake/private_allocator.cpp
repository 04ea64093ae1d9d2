// The operator new of each library of ours that lives in a user's process.
//
// A program of one thread may replace malloc() with one that has no lock, so our threads must not
// call it. These use the C library's own allocator. All other forms of the operators call these.
#include <cstddef>
#include <new>

void* c_librarys_malloc(std::size_t bytes) asm("__libc_malloc");
void* c_librarys_memalign(std::size_t alignment, std::size_t bytes) asm("__libc_memalign");
void c_librarys_free(void* block) asm("__libc_free");

void* operator new(std::size_t bytes) {
  if (void* const block = c_librarys_malloc(bytes)) return block;
  throw std::bad_alloc();
}

void* operator new(std::size_t bytes, std::align_val_t alignment) {
  if (void* const block = c_librarys_memalign(static_cast<std::size_t>(alignment), bytes))
    return block;
  throw std::bad_alloc();
}

void operator delete(void* block) noexcept { c_librarys_free(block); }
void operator delete(void* block, std::size_t /*bytes*/) noexcept { c_librarys_free(block); }
void operator delete(void* block, std::align_val_t /*alignment*/) noexcept {
  c_librarys_free(block);
}
