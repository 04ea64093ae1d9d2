// Receives a known set of messages in random order, with random patterns and by every means.
#pragma once

#include <vector>

#include "lane.h"

namespace audit {

struct Message {
  int source;
  int tag;
  int length;
};

// Random numbers that differ from rank to rank, and are the same in every run.
struct Dice {
  uint64_t roll() { return scramble(seed, world.rank, ++rolls); }
  uint64_t roll_shape() { return roll() % 2 ? roll() : 0; }

  uint64_t seed = 0;
  uint64_t rolls = 0;
  bool may_post_hundreds = true;  // of receives at once, whose buffers can take many MiB
};

// No other message may come on the lane until this has returned.
void receive_in_any_way(Lane& lane, Dice& dice, std::vector<Message> expected);

}  // namespace audit
