#pragma once
#include <cstdlib>
#define XENV(name, d) ([] { static const long v = getenv(name) ? atol(getenv(name)) : d; return v; }())
#include <atomic>
#include <cstdio>
#include <x86intrin.h>
namespace sluice::x {
enum { kRead, kCopy, kTake, kAdv, kSend, kInline, kQueued, kHeld, kForced, kBusy, kStarve, kShare, kSleep, kN };
inline std::atomic<unsigned long long> t[kN], n[kN], bytes;
struct T { int k; unsigned long long b = __rdtsc(); ~T() { t[k] += __rdtsc() - b; ++n[k]; } };
inline void print() {
  if (!XENV("X_STATS", 0) || bytes < 1e9) return;
  double b = bytes;
  fprintf(stderr, "S c/B rd %.2f cp %.2f take %.2f send %.2f push %.2f inl %.2f share %.2f starve %.2f busy %.1f|KB/job %.0f /send %.0f q%% %.0f forced %llu sleeps %llu abst %llu\n", t[kRead] / b, t[kCopy] / b, t[kTake] / b, t[kSend] / b, t[kAdv] / b, t[kInline] / b, t[kShare] / b, t[kStarve] / b, 1.0 * t[kBusy] / (t[kShare] + 1), b / 1e3 / (n[kRead] + n[kInline]), b / 1e3 / n[kSend], 100 * t[kQueued] / b, n[kForced].load(), n[kSleep].load(), n[kHeld].load());
}
}
