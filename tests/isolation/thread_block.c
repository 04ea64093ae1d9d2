// A thread gets this block from malloc, since dlopen loads the library.
__attribute__((visibility("default"))) void* thread_block(void) {
  static _Thread_local char block[32];
  return block;
}
