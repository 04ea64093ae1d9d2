// The eight ranks with the most of something, such as bytes sent. The size is fixed, so that the
// lists of a whole job can be merged up a tree in records of one size.
#pragma once

#include <algorithm>
#include <array>

#include "base/types.h"

namespace sluice {

class TopRanks {
 public:
  struct Entry {
    std::int64_t rank = 0;
    std::uint64_t amount = 0;
  };

  // A rank that is added twice keeps its larger amount.
  void add(const Entry& entry) {
    const auto same = std::ranges::find(entries_, entry.rank, &Entry::rank);
    Entry& place = same != entries_.end() && same->amount > 0 ? *same : entries_.back();
    if (entry.amount <= place.amount) return;
    place = entry;
    std::ranges::sort(entries_, [](const Entry& a, const Entry& b) {
      return a.amount != b.amount ? a.amount > b.amount : a.rank < b.rank;
    });
  }
  void merge(const TopRanks& other) {
    for (const Entry& entry : other.entries()) add(entry);
  }

  // The largest first.
  std::span<const Entry> entries() const {
    return {entries_.begin(), std::ranges::find(entries_, 0U, &Entry::amount)};
  }

 private:
  std::array<Entry, 8> entries_{};
};

}  // namespace sluice
