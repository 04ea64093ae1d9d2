// An index of the front of an intrusive list, as far as searches have passed its items.
#pragma once

#include <map>

#include "base/intrusive_list.h"

namespace sluice {

// The indexes of one list give its items ascending numbers, from the front. So an item is found
// at once even among many with its key. The list tells each index of every item that leaves.
template <class T, ListHook<T> T::*kHook, class Key>
class LazyIndex {
 public:
  struct Place {
    Key key;
    std::uint32_t number;

    auto operator<=>(const Place&) const = default;
    auto operator<=>(const Key& other) const { return key <=> other; }
  };
  // Sorted by key, and equal keys in the list's order. Its lookups take a bare key too.
  using Items = std::map<Place, T*, std::less<>>;

  bool empty() const { return items_.empty(); }
  const Items& items() const { return items_; }
  T* last() const { return last_; }
  bool has(const T& item) const {
    return last_ && number_of(item) != 0 && number_of(item) <= number_of(*last_);
  }

  // The item is the one behind last(), and has its number.
  void add(const Key& key, T& item) {
    items_.emplace_hint(items_.end(), Place{key, number_of(item)}, &item);
    last_ = &item;
  }
  void erase(const Key& key, const T& item) {
    SLUICE_CHECK(items_.erase(Place{key, number_of(item)}) == 1);
    if (last_ == &item) last_ = (item.*kHook).previous;
  }
  void replace(const Key& key, const T& item, T& replacement) {
    items_.at(Place{key, number_of(item)}) = &replacement;
    if (last_ == &item) last_ = &replacement;
  }

  template <class Predicate>
  T* find(const Key& key, Predicate fits) const {
    for (auto entry = items_.lower_bound(key); entry != items_.end() && entry->first.key == key;
         ++entry) {
      if (fits(*entry->second)) return entry->second;
    }
    return nullptr;
  }

 private:
  static std::uint32_t number_of(const T& item) { return (item.*kHook).number; }

  Items items_;
  T* last_ = nullptr;
};

}  // namespace sluice
