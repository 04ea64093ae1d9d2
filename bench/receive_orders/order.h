// The orders in which a collector may take a burst, and the words that name them.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <numeric>
#include <random>
#include <ranges>
#include <sstream>
#include <stdexcept>
#include <string>
#include <vector>

namespace bench {

struct Order {
  enum class Walk { kUp, kDown, kStrided, kRandom };
  enum class Tags { kOne, kByResult, kNumbered };
  enum class Call { kReceive, kProbe, kPoll, kMatchedProbe, kAllAtOnce };

  bool goes_round = false;  // every sender's first result comes before anyone's second
  bool is_shuffled = false;
  Walk senders = Walk::kUp;
  Walk results = Walk::kUp;
  Tags tags = Tags::kOne;
  bool has_any_source = false;
  bool has_any_tag = false;
  int communicators = 1;  // a sender's results take them in turn
  Call call = Call::kReceive;
  bool probes_in_vain = false;  // before each receive, for a tag that nobody sends
};

inline const std::map<std::string, std::function<void(Order&)>> kWords{
    {"by-sender", [](Order&) {}},
    {"round", [](Order& order) { order.goes_round = true; }},
    {"shuffled", [](Order& order) { order.is_shuffled = true; }},
    {"senders-down", [](Order& order) { order.senders = Order::Walk::kDown; }},
    {"senders-strided", [](Order& order) { order.senders = Order::Walk::kStrided; }},
    {"senders-random", [](Order& order) { order.senders = Order::Walk::kRandom; }},
    {"results-down", [](Order& order) { order.results = Order::Walk::kDown; }},
    {"results-strided", [](Order& order) { order.results = Order::Walk::kStrided; }},
    {"results-random", [](Order& order) { order.results = Order::Walk::kRandom; }},
    {"tags", [](Order& order) { order.tags = Order::Tags::kByResult; }},
    {"numbered", [](Order& order) { order.tags = Order::Tags::kNumbered; }},
    {"any-source", [](Order& order) { order.has_any_source = true; }},
    {"any-tag", [](Order& order) { order.has_any_tag = true; }},
    {"communicators", [](Order& order) { order.communicators = 4; }},
    {"probe", [](Order& order) { order.call = Order::Call::kProbe; }},
    {"iprobe", [](Order& order) { order.call = Order::Call::kPoll; }},
    {"mprobe", [](Order& order) { order.call = Order::Call::kMatchedProbe; }},
    {"irecv", [](Order& order) { order.call = Order::Call::kAllAtOnce; }},
    {"vain-probes", [](Order& order) { order.probes_in_vain = true; }},
};

// Such as "round+numbered+any-source".
inline Order order_named(const std::string& name) {
  Order order;
  std::istringstream words(name);
  for (std::string word; std::getline(words, word, '+');) {
    if (!kWords.contains(word)) throw std::invalid_argument("no order has the word " + word);
    kWords.at(word)(order);
  }
  return order;
}

// Where in the walk each of so many things comes.
inline std::vector<int> places_in(Order::Walk walk, int count, std::mt19937_64& random) {
  int stride = count * 3 / 8 + 1;
  while (std::gcd(stride, count) > 1) ++stride;
  std::vector<int> places(count);
  for (int place = 0; place < count; ++place) {
    const auto strided = static_cast<int>(std::int64_t{place} * stride % count);
    places[walk == Order::Walk::kStrided ? strided : place] = place;
  }
  if (walk == Order::Walk::kDown) std::ranges::reverse(places);
  if (walk == Order::Walk::kRandom) std::ranges::shuffle(places, random);
  return places;
}

struct Result {
  int sender;  // counted from 1
  int index;
};

// `counts` has each rank's number of results, and rank 0 has none.
inline std::vector<Result> results_in(const Order& order, const std::vector<int>& counts,
                                      std::uint64_t seed) {
  std::mt19937_64 random(seed);
  const int senders = static_cast<int>(counts.size()) - 1;
  const std::vector<int> of_sender = places_in(order.senders, senders, random);
  const std::vector<int> of_index = places_in(order.results, std::ranges::max(counts), random);
  std::vector<Result> all;
  for (int sender = 1; sender <= senders; ++sender) {
    for (int index = 0; index < counts[sender]; ++index) all.push_back({sender, index});
  }
  std::ranges::sort(all, {}, [&](const Result& each) {
    const int sender = of_sender[each.sender - 1];
    const int index = of_index[each.index];
    return order.goes_round ? std::pair(index, sender) : std::pair(sender, index);
  });
  if (order.is_shuffled) std::ranges::shuffle(all, random);
  return all;
}

inline int tag_of(const Order& order, const Result& result, int senders) {
  if (order.tags == Order::Tags::kNumbered) return result.index * senders + result.sender - 1;
  return order.tags == Order::Tags::kByResult ? result.index : 0;
}

}  // namespace bench
