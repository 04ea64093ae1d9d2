// Decides when a loan of credit is overdue, which probably means that its sender or its relay is
// frozen. Like TCP's retransmission timer it follows the time that loans usually take, so a slow
// network does not make all of them overdue.
#pragma once

#include <algorithm>
#include <utility>

#include "base/types.h"

namespace sluice {

class LoanTimer {
 public:
  // While a request waits for the budget, advance() must be called this often.
  static constexpr Duration kTick = std::chrono::milliseconds(5);

  // A longer gap means that this machine was stopped or frozen itself, and is not held against
  // the senders.
  void advance(Time now) { reading_ += std::min(now - std::exchange(last_, now), 2 * kTick); }
  Duration reading() const { return reading_; }

  bool is_overdue(Duration lent_at) const { return reading_ - lent_at > timeout(); }
  void on_repaid(Duration lent_at) {
    usual_ += (std::min(reading_ - lent_at, timeout()) - usual_) / 16;
  }

 private:
  Duration timeout() const { return std::max<Duration>(4 * usual_, kLeastTimeout); }

  static constexpr Duration kLeastTimeout = std::chrono::milliseconds(20);
  Time last_{};
  Duration reading_{};
  Duration usual_ = kLeastTimeout;  // cautious until something has been measured
};

}  // namespace sluice
