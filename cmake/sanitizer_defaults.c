// Every program of a sanitized build has this, so that it holds whatever its environment is.
//
// GCC 12's sanitizers take a block of thread-local variables that lies 16 bytes into a page for one
// of an old glibc, and read its bounds from a header that is not there. Under LD_AUDIT every rank
// has such blocks on the heap. See journal/bugs/leak-checker-crashes-at-exit.md.
#define READ_BEFORE_START __attribute__((visibility("default"), no_sanitize("address", "thread")))
#define OPTIONS "intercept_tls_get_addr=0"

READ_BEFORE_START const char* __asan_default_options(void) { return OPTIONS; }
READ_BEFORE_START const char* __tsan_default_options(void) { return OPTIONS; }
