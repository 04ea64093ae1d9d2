// Rounding, flush-to-zero and floating-point traps are settings of a thread, and a reduction runs
// on whichever thread is making progress. These classes keep its result from depending on that.
#pragma once

#include <cfenv>

#ifdef __x86_64__
#include <xmmintrin.h>
#endif

namespace sluice::mpi {

// The calling thread's modes, without its exception flags.
inline femode_t current_float_modes() {
  femode_t modes;
  fegetmode(&modes);
  return modes;
}

// Gives this thread other modes for a scope. Its own modes and exception flags then come back.
// The compiler does not know that arithmetic depends on them, so do that in a separate function.
class FloatEnvironment {
 public:
  // IEEE 754's defaults: round to nearest, subnormal numbers, no traps.
  FloatEnvironment() {
    std::fegetenv(&saved_);
    std::fesetenv(FE_DFL_ENV);
  }
  explicit FloatEnvironment(const femode_t& modes) {
    std::feholdexcept(&saved_);  // the x87 would trap on an old flag if these modes unmask it
    fesetmode(&modes);
  }
  ~FloatEnvironment() { std::fesetenv(&saved_); }
  FloatEnvironment(const FloatEnvironment&) = delete;
  FloatEnvironment& operator=(const FloatEnvironment&) = delete;

 private:
  std::fenv_t saved_;
};

#ifdef __x86_64__
// The defaults for float and double alone. They depend on one register, which is much quicker to
// read and write than the x87's state.
class SseFloatEnvironment {
 public:
  SseFloatEnvironment() {
    constexpr unsigned kDefaults = _MM_MASK_MASK;
    const unsigned wanted = kDefaults | (saved_ & _MM_EXCEPT_MASK);
    if (saved_ != wanted) _mm_setcsr(wanted);
  }
  ~SseFloatEnvironment() { _mm_setcsr(saved_); }
  SseFloatEnvironment(const SseFloatEnvironment&) = delete;
  SseFloatEnvironment& operator=(const SseFloatEnvironment&) = delete;

 private:
  unsigned saved_ = _mm_getcsr();
};
#else
using SseFloatEnvironment = FloatEnvironment;
#endif

}  // namespace sluice::mpi
