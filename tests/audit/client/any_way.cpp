#include "any_way.h"

#include <algorithm>

#include "record.h"

namespace audit {
namespace {

class Reader {
 public:
  Reader(Lane& lane, Dice& dice, std::vector<Message> expected)
      : lane_(lane), dice_(dice), expected_(std::move(expected)) {}

  void receive_all() {
    while (!expected_.empty()) receive_some();
  }

 private:
  uint64_t roll() { return dice_.roll(); }
  Pattern pick_pattern();
  void strike_off(const MPI_Status& status);
  void post_and_thin_out();
  void receive_some();

  Lane& lane_;
  Dice& dice_;
  std::vector<Message> expected_;
};

// One that fits a message still to come, with room for any that it fits.
Pattern Reader::pick_pattern() {
  const Message& aim = expected_[roll() % expected_.size()];
  Pattern pattern = {roll() % 2 ? aim.source : MPI_ANY_SOURCE, roll() % 4 ? aim.tag : MPI_ANY_TAG,
                     0, dice_.roll_shape()};
  for (const Message& message : expected_) {
    if ((pattern.source == MPI_ANY_SOURCE || pattern.source == message.source) &&
        (pattern.tag == MPI_ANY_TAG || pattern.tag == message.tag)) {
      pattern.capacity = std::max(*pattern.capacity, message.length);
    }
  }
  return pattern;
}

void Reader::strike_off(const MPI_Status& status) {
  const auto found = std::ranges::find_if(expected_, [&](const Message& message) {
    return message.source == status.MPI_SOURCE && message.tag == status.MPI_TAG;
  });
  if (found == expected_.end()) return record_fact("P1", "messages_never_planned", 1, 0, 0);
  expected_.erase(found);
}

// A receive that can be cancelled after a later one has got a message that fits it was passed over.
void Reader::post_and_thin_out() {
  const bool is_deep = expected_.size() > 500 && roll() % 16 == 0 && dice_.may_post_hundreds;
  const int receives = is_deep ? 300 : 1 + roll() % 6;
  for (int i = 0; i < receives; ++i) lane_.post(pick_pattern());
  strike_off(lane_.wait_for_any_receive());
  while (lane_.has_receives()) {
    if (const auto status = lane_.cancel_earliest_receive()) strike_off(*status);
  }
}

void Reader::receive_some() {
  const int way = roll() % 7;
  if (way >= 5) return post_and_thin_out();
  const Pattern pattern = pick_pattern();
  if (way == 0) return strike_off(lane_.receive(pattern));
  if (way == 1) return strike_off(lane_.probe_and_receive(pattern));
  if (way == 2) return strike_off(lane_.match_and_receive(pattern));
  // Some polls are given up, and others go on until they succeed.
  for (const bool insists = roll() % 2;; sleep_for(0.0001)) {
    const auto status = way == 3 ? lane_.poll_and_receive(pattern) : lane_.poll_and_match(pattern);
    if (status) return strike_off(*status);
    if (!insists) return;
  }
}

}  // namespace

void receive_in_any_way(Lane& lane, Dice& dice, std::vector<Message> expected) {
  Reader(lane, dice, std::move(expected)).receive_all();
}

}  // namespace audit
