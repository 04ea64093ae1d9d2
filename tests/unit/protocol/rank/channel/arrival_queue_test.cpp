#include "protocol/rank/channel/receiving/arrival_queue.h"

#include <gtest/gtest.h>

#include <list>
#include <random>

namespace sluice {
namespace {

// The few tags keep their bookmarks. The many lose them, and share their counts. A long queue
// comes to use its index.
TEST(ArrivalQueue, FindsWhatAPlainWalkFinds) {
  for (const auto& [tags, length] : {std::pair(3U, 40U), {1000U, 40U}, {1000U, 4000U}}) {
    std::minstd_rand random(tags);
    const auto any_key = [&, tags = tags] { return TagKey(2 * (random() % 2), random() % tags); };
    std::list<UnexpectedMessage> all;
    ArrivalQueue queue;
    for (int step = 0; step < 20'000; ++step) {
      if (all.size() < 1 + random() % length) {
        const auto [context, tag] = any_key();
        all.push_back({.envelope = {.context = context, .tag = tag}});
        queue.push_back(all.back());
      } else {
        const auto taken = std::next(all.begin(), static_cast<long>(random() % all.size()));
        queue.erase(*taken);
        all.erase(taken);
      }
      const auto [context, tag] = any_key();
      const Pattern pattern{.context = context, .tag = random() % 8 == 0 ? kAnyTag : tag};
      const auto expected =
          std::ranges::find_if(all, [&](const auto& each) { return pattern.fits(each.envelope); });
      ASSERT_EQ(queue.earliest_for(pattern), expected == all.end() ? nullptr : &*expected);
    }
  }
}

}  // namespace
}  // namespace sluice
