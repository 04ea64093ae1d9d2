#include "stalls.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace sluice::model {
namespace {

// Above 0 and up to 1.
double uniform(sim::Random& random) {
  return static_cast<double>((random.next() >> 11) + 1) * 0x1p-53;
}

double log_normal(sim::Random& random, double median, double sigma) {
  const double radius = std::sqrt(-2 * std::log(uniform(random)));
  return median * std::exp(sigma * radius * std::cos(2 * std::numbers::pi * uniform(random)));
}

Duration from_ms(double ms) { return Duration(static_cast<Duration::rep>(ms * 1e6)); }

}  // namespace

Duration draw_transit(sim::Random& random) { return from_ms(0.5 + log_normal(random, 1.0, 0.75)); }

Duration draw_wake_up(sim::Random& random) {
  return from_ms(std::min(log_normal(random, 0.2, 1.7), 5.0));
}

Stalls::Stalls(sim::Random random, double per_second) : random_(random), per_second_(per_second) {}

double Stalls::draw_proneness(sim::Random& random) {
  constexpr double kSigma = 1.25;
  return std::min(log_normal(random, std::exp(-kSigma * kSigma / 2), kSigma), 25.0);
}

Stalls::Spell Stalls::latest_at(Instant when) {
  while (per_second_ > 0 && spells_.back().from <= when) {
    const Instant from =
        spells_.back().until + from_ms(-1e3 * std::log(uniform(random_)) / per_second_);
    spells_.push_back({from, from + from_ms(std::min(log_normal(random_, 11, 0.8), 200.0))});
  }
  while (spells_.size() > 1 && spells_[1].from + 1s < when) spells_.pop_front();
  const auto later = std::ranges::upper_bound(spells_, when, {}, &Spell::from);
  return later == spells_.begin() ? Spell{} : *std::prev(later);
}

Instant Stalls::end_of_any_at(Instant when) { return std::max(when, latest_at(when).until); }

}  // namespace sluice::model
