// A queue of messages or of posted receives, in which the earliest with a given context and tag is
// found without walking past the same others again and again.
//
// Nearly every search ends within the first few items, and then this is a plain list. Only one that
// goes further starts an index. That covers the items that searches have passed, which are always
// the front of the list, and it goes away with the last of them.
#pragma once

#include <algorithm>
#include <limits>
#include <map>
#include <memory>

#include "base/intrusive_list.h"
#include "protocol/common/envelope.h"

namespace sluice {

using TagKey = std::pair<ContextId, Tag>;

struct TagRange {
  Tag least = 0;
  Tag greatest = std::numeric_limits<Tag>::max();

  bool contains(Tag tag) const { return least <= tag && tag <= greatest; }
};

// T has a method tag_key(), whose result does not change while it is in the list.
template <class T, ListHook<T> T::*kHook>
class TaggedList : IntrusiveList<T, kHook> {
  using List = IntrusiveList<T, kHook>;

 public:
  // Indexing an item allocates, so it pays only where the walks are long.
  static constexpr std::size_t kLongestPlainSearch = 256;

  using List::back, List::empty, List::find, List::front, List::is_linked, List::next,
      List::push_back, List::size;

  void push_front(T& item) {
    index_.reset();
    List::push_front(item);
  }

  void erase(T& item) {
    if (index_) [[unlikely]] {
      unindex(item);
    }
    List::erase(item);
  }

  T& pop_front() {
    T& item = *front();
    erase(item);
    return item;
  }

  // The two have the same key.
  void replace(T& item, T& replacement) {
    if (index_) [[unlikely]] {
      if (const auto entry = entry_of(item); entry != index_->items.end()) {
        entry->second = &replacement;
      }
      if (index_->last == &item) index_->last = &replacement;
    }
    List::replace(item, replacement);
  }

  // The earliest message that the pattern admits, whatever its source.
  T* earliest_for(const Pattern& pattern) {
    const auto fits = [&](const T& item) {
      const auto [context, tag] = item.tag_key();
      return pattern.admits(context, tag);
    };
    if (pattern.tag == kAnyTag) return find(fits);
    const TagKey key{pattern.context, pattern.tag};
    return find(key, key, fits, [](const T&, const T&) { return false; });
  }

  // The run of tags around this one that no item of its context has. The key must be unused itself.
  TagRange unused_tags_around(TagKey key) {
    const auto [context, tag] = key;
    TagRange unused;
    const auto leave_out = [&](TagKey used) {
      if (used.first != key.first) return;
      if (used < key) unused.least = std::max(unused.least, used.second + 1);
      if (used > key) unused.greatest = std::min(unused.greatest, used.second - 1);
    };
    // A search in vain leaves the whole of a long list in the index.
    SLUICE_CHECK(!earliest_for({.context = context, .tag = tag}));
    if (!index_) {
      for (const T* item = front(); item; item = next(*item)) leave_out(item->tag_key());
      return unused;
    }
    const auto above = index_->items.lower_bound(key);
    if (above != index_->items.end()) leave_out(above->first);
    if (above != index_->items.begin()) leave_out(std::prev(above)->first);
    return unused;
  }

  // The earliest item that `fits`, which can only be one with either of these keys.
  template <class Predicate, class Order>
  T* find(TagKey key, TagKey other_key, Predicate fits, Order is_earlier) {
    if (!index_) [[likely]] {
      std::size_t passed = 0;
      T* item = find([&](const T& each) { return fits(each) || ++passed > kLongestPlainSearch; });
      if (passed <= kLongestPlainSearch) return item;
    }
    return find_by_index(key, other_key, fits, is_earlier);
  }

 private:
  struct Index {
    std::multimap<TagKey, T*> items;  // those with equal keys stay in the list's order
    T* last = nullptr;
  };

  template <class Predicate, class Order>
  [[gnu::noinline]] T* find_by_index(TagKey key, TagKey other_key, Predicate fits,
                                     Order is_earlier) {
    if (!index_) index_ = std::make_unique<Index>();
    T* one = find_in_index(key, fits);
    T* other = other_key == key ? nullptr : find_in_index(other_key, fits);
    if (one && other) return is_earlier(*other, *one) ? other : one;
    if (one || other) return one ? one : other;
    return extend_index(fits);
  }

  template <class Predicate>
  T* find_in_index(TagKey key, Predicate fits) const {
    const auto& items = index_->items;
    for (auto entry = items.lower_bound(key); entry != items.end() && entry->first == key;
         ++entry) {
      if (fits(*entry->second)) return entry->second;
    }
    return nullptr;
  }

  template <class Predicate>
  T* extend_index(Predicate fits) {
    T* item = index_->last ? next(*index_->last) : front();
    for (; item && !fits(*item); item = next(*item)) {
      index_->items.emplace_hint(index_->items.end(), item->tag_key(), item);
      index_->last = item;
    }
    return item;
  }

  auto entry_of(const T& item) const {
    auto& items = index_->items;
    // A send is copied when it is the newest. That must not walk past all the others with its tag.
    if (&item == back() && &item != index_->last) return items.end();
    auto entry = items.lower_bound(item.tag_key());
    for (; entry != items.end() && entry->first == item.tag_key(); ++entry) {
      if (entry->second == &item) return entry;
    }
    return items.end();
  }

  [[gnu::noinline]] void unindex(const T& item) {
    const auto entry = entry_of(item);
    if (entry == index_->items.end()) return;
    index_->items.erase(entry);
    if (index_->last == &item) index_->last = (item.*kHook).previous;
    if (index_->items.empty()) index_.reset();
  }

  std::unique_ptr<Index> index_;
};

}  // namespace sluice
