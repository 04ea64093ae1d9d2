#pragma once
#pragma GCC diagnostic ignored "-Wmisleading-indentation"
#include <cstdlib>
#include <fcntl.h>
#include <sys/mman.h>
constexpr unsigned xhash(const char* s) { unsigned h = 0; while (*s) h = h * 31 + *s++; return h % 509; }
inline volatile long* const xtab = [] { const char* p = std::getenv("XFILE"); return (volatile long*)(p ? mmap(0, 4096, PROT_READ, MAP_SHARED, open(p, O_RDONLY), 0) : calloc(4096,1)); }();
#define XV(name, dflt) ([]() -> long { static const long v = std::getenv(#name) ? std::atol(std::getenv(#name)) : (dflt); constexpr unsigned h = xhash(#name); const long t = xtab[h]; return t ? t - 1 : v; }())
#include <cstdio>
#include <cstring>
#include <unistd.h>
#include <x86intrin.h>
struct XT { struct E { unsigned long t; const char* w; long a; }; E* e = nullptr; long n = 0;
  char r[20]{}; XT() { if (std::getenv("XT") && std::getenv("SLUICE_RANK")) { strcpy(r,std::getenv("SLUICE_RANK")); e = (E*)calloc(1 << 18, sizeof(E)); for (int i=0;i<1<<18;i+=64) ((volatile E*)e)[i].t=0; } }
  ~XT() { if (!e) return; char p[99];  sprintf(p, "t/%s", r); FILE* f = fopen(p, "w");
    for (long i = 0; i < n; ++i) fprintf(f, "%lu %s %s %ld\n", e[i].t, r, e[i].w, e[i].a); fclose(f); } };
inline XT xt;
inline void XTR(const char* w, long a = 0) { if (xt.e && xt.n < 1 << 18) xt.e[xt.n++] = {__rdtsc(), w, a}; }
