// The order in which receives from any source get one lane's messages in the pool.
#pragma once

#include "protocol/rank/channel/collector_limits.h"
#include "protocol/rank/channel/receiving/arrival_queue.h"

namespace sluice {

// It is that of their arrival, with one exception. A receive that took an envelope whose data is
// still being fetched would wait, while all that arrives meanwhile fills the pool. So such a
// message *lags* until its data has come, and its sender's later messages lag behind it. Other
// senders' messages pass them, which MPI allows. But each message ceases to lag once
// `most_passing` have arrived after it, so that no sender starves.
//
// A sender's messages that do not lag are always its oldest, and a message that has ceased to lag
// joins the end of the others. So what a probe has found stays the earliest for its pattern.
class WildcardOrder {
 public:
  explicit WildcardOrder(std::uint64_t most_passing = kMostPassing) : most_passing_(most_passing) {}

  static constexpr int kMostPassing = CollectorLimits{}.most_passing;

  // Both are called while the message is in its channel's queue.
  void push_back(UnexpectedMessage& message) {
    if (lagging_.front()) [[unlikely]]
      return push_back_amid_lagging(message);
    prompt_.push_back(message);
  }
  void erase(UnexpectedMessage& message) {
    message.lags ? erase_lagging(message) : prompt_.erase(message);
  }
  UnexpectedMessage* earliest_for(const Pattern& pattern) {
    UnexpectedMessage* const message = prompt_.earliest_for(pattern);
    return message || !lagging_.front() ? message : earliest_lagging_for(pattern);
  }
  bool has(const Pattern& pattern) {
    return prompt_.earliest_for(pattern) || lagging_.earliest_for(pattern);
  }

  // For the message that came last.
  void await_data(UnexpectedMessage& message);
  void on_data(UnexpectedMessage& message);

 private:
  void push_back_amid_lagging(UnexpectedMessage& message);
  void erase_lagging(UnexpectedMessage& message);
  UnexpectedMessage* earliest_lagging_for(const Pattern& pattern);
  void leave_lagging(UnexpectedMessage& message);
  void catch_up_from(UnexpectedMessage* first);

  ArrivalQueue prompt_;
  ArrivalQueue lagging_;
  std::uint64_t most_passing_;
  std::uint64_t arrivals_ = 0;  // while any message lagged
};

}  // namespace sluice
