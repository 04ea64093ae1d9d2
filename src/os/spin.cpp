#include "os/spin.h"

#include <sched.h>

#include <algorithm>
#include <utility>

#include "os/clock.h"

namespace sluice::os {
namespace {

using namespace std::chrono_literals;

// Beside waits of this length a wake-up costs under a tenth, and beside the second even a slow one.
constexpr Duration kLongWaitWhenCrowded = 500us;
constexpr Duration kLongWait = 8ms;
// A thread that sleeps cannot tell whether its core is still crowded, so it tries again after a
// while. One lost slice may be a daemon's, so that while grows only as more are lost.
constexpr Duration kShortestCrowding = 32ms;
constexpr Duration kLongestCrowding = 2s;
constexpr Duration kCrowdingRecursWithin = 250ms;
// So that one pause of the program's peers counts for no more than a few long waits.
constexpr Duration kLongestSample = 4 * kLongWait;
constexpr int kWaitsRemembered = 16;

// A spin yields in the end, because other programs may be using the cores after all, and the
// awaited process be queued behind this one.
constexpr Duration kYieldsAfter = 25us;

constexpr Duration kLostSlice = PreemptionWatch::kShortestGap;
// One slow yield may be a hiccup of the host, and costs little. If they keep coming, the thread
// tries again ever more seldom.
constexpr Duration kShortestAbstention = 2ms;
constexpr Duration kLongestAbstention = 200ms;
constexpr Duration kRecurrenceWithin = 10ms;

}  // namespace

Duration WaitHistory::spin_limit(Time now) const {
  if (now < abstains_until_) return kShortSpin;
  if (now >= crowded_until_ && round_trip <= kLongWaitWhenCrowded)
    return typical_wait_ < kLongWait ? kLongSpin : kShortSpin;
  return typical_wait_ < kLongWaitWhenCrowded ? kLongSpinWhenCrowded : kShortSpin;
}

void WaitHistory::on_wait(Duration length) {
  typical_wait_ += (std::min(length, kLongestSample) - typical_wait_) / kWaitsRemembered;
}

void WaitHistory::on_yield(Time began, Time ended) {
  if (ended - began < kLostSlice) return;
  const bool has_recurred = began < abstains_until_ + kRecurrenceWithin;
  abstention_ = has_recurred ? std::min(2 * abstention_, kLongestAbstention) : Duration{};
  abstention_ = std::max(abstention_, kShortestAbstention);
  abstains_until_ = ended + abstention_;
}

void WaitHistory::on_crowded_out(Time now) {
  const bool has_recurred = now < crowded_until_ + kCrowdingRecursWithin;
  crowding_ = has_recurred ? std::min(4 * crowding_, kLongestCrowding) : kShortestCrowding;
  crowded_until_ = now + crowding_;
}

// A wait that ends in the spin reads no clock for this.
Spin::~Spin() {
  const Time ended = has_given_up_ ? now() : last_seen_;
  history_.on_wait(began_ == kNever ? Duration{} : ended - began_);
}

bool Spin::see(Time now) {
  const Time before = std::exchange(last_seen_, now);
  const bool is_gap = !has_given_up_ && now - kLostSlice >= before;
  if (!history_.preemptions_.was_preempted(now) || !is_gap) return false;
  if (!history_.preemptions_.has_waited()) return false;
  history_.on_crowded_out(now);
  return true;
}

bool Spin::goes_on(Time now) {
  began_ = std::min(began_, now);
  see(now);
  const Duration limit = history_.spin_limit(now);
  has_given_up_ |= now - began_ > limit;
  if (has_given_up_) return false;
  if (limit > WaitHistory::kShortSpin && now - began_ >= kYieldsAfter) {
    const Time before = os::now();  // the caller's reading may be from before its own work
    sched_yield();
    if (see(os::now())) history_.on_yield(before, last_seen_);
  }
  return true;
}

}  // namespace sluice::os
