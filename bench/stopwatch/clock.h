// Each machine's own clock, and how far it is from the first machine's.
#pragma once

#include "common/job.h"

namespace bench {

// Milliseconds on a clock that all processes of a machine share, and whose rate nobody adjusts.
double now_ms();
void sleep_until(double ms);

struct Span {
  double begin = 0;
  double end = 0;

  [[nodiscard]] double length() const { return end - begin; }
};

// At local time `at`, the first machine's clock read `at + offset`, give or take `error`.
struct ClockOffset {
  double at = 0;
  double offset = 0;
  double error = 0;
};

// Collective over one rank of each machine. A remote clock was read somewhere within the round trip
// that asked for it, so the error is half of the fastest round trip.
ClockOffset measure_offset(const Group& machines);

// Converts local times to the first machine's. Clocks drift at a steady rate, so it interpolates
// between a measurement before the run and one after it.
class CommonClock {
 public:
  CommonClock(ClockOffset before, ClockOffset after) : before_(before), after_(after) {}

  [[nodiscard]] double of(double local) const;
  [[nodiscard]] Span of(Span local) const { return {of(local.begin), of(local.end)}; }
  [[nodiscard]] double error() const;

 private:
  ClockOffset before_;
  ClockOffset after_;
};

}  // namespace bench
