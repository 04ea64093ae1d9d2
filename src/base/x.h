#pragma once
#pragma GCC diagnostic ignored "-Wmisleading-indentation"
#include <cstdlib>
#include <fcntl.h>
#include <sys/mman.h>
constexpr unsigned xhash(const char* s) { unsigned h = 0; while (*s) h = h * 31 + *s++; return h % 509; }
inline volatile long* const xtab = [] { const char* p = std::getenv("XFILE"); return (volatile long*)(p ? mmap(0, 4096, PROT_READ, MAP_SHARED, open(p, O_RDONLY), 0) : calloc(4096,1)); }();
#define XV(name, dflt) ([]() -> long { static const long v = std::getenv(#name) ? std::atol(std::getenv(#name)) : (dflt); constexpr unsigned h = xhash(#name); const long t = xtab[h]; return t ? t - 1 : v; }())
