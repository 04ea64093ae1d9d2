// A queue of messages or of posted receives, in which an item is found by its context and tag, by
// its context alone or by its name, without walking past the same others again and again.
//
// Nearly every search ends within the first few items, and then this is a plain list. Only one that
// goes further starts an index for its kind of search. That covers the items that such searches
// have passed, which are always the front of the list, and it goes away with the last of them.
#pragma once

#include <algorithm>
#include <limits>
#include <memory>
#include <new>

#include "protocol/common/envelope.h"
#include "protocol/rank/base/lazy_index.h"

namespace sluice {

using TagKey = std::pair<ContextId, Tag>;

// T has the methods tag_key() and name(), whose results do not change once a search has seen them.
template <class T, ListHook<T> T::*kHook>
class TaggedList : IntrusiveList<T, kHook> {
  using List = IntrusiveList<T, kHook>;

 public:
  // Indexing an item allocates, so it pays only where the walks are long.
  static constexpr std::size_t kLongestPlainSearch = 256;

  using List::back, List::empty, List::find, List::front, List::is_linked, List::next,
      List::push_back, List::size;

  void push_front(T& item) {
    if (indexes_) drop_indexes();
    List::push_front(item);
  }

  void erase(T& item) {
    if (number_of(item) != 0) [[unlikely]] {
      unindex(item);
    }
    List::erase(item);
  }

  T& pop_front() {
    T& item = *front();
    erase(item);
    return item;
  }

  // The two have the same key and name.
  void replace(T& item, T& replacement) {
    if (number_of(item) == 0) [[likely]] {
      return List::replace(item, replacement);
    }
    List::insert_before(&item, replacement);
    number_of(replacement) = number_of(item);
    for_each_index_of(item,
                      [&](auto& index, const auto& key) { index.replace(key, item, replacement); });
    List::erase(item);
  }

  // The earliest message that the pattern admits, whatever its source.
  T* earliest_for(const Pattern& pattern) {
    if (pattern.tag == kAnyTag) return earliest_with(pattern.context, &Indexes::by_context);
    return earliest_with(TagKey{pattern.context, pattern.tag}, &Indexes::by_tag);
  }

  T* find_named(std::uint64_t name) { return earliest_with(name, &Indexes::by_name); }

  // The earliest item that `fits`, which can only be one with either of these keys.
  template <class Predicate, class Order>
  T* find(TagKey key, TagKey other_key, Predicate fits, Order is_earlier) {
    return search(&Indexes::by_tag, fits, [&](const Index<TagKey>& index) {
      T* one = index.find(key, fits);
      T* other = other_key == key ? nullptr : index.find(other_key, fits);
      return !one || (other && is_earlier(*other, *one)) ? other : one;
    });
  }

  // All items of a list that has some. It indexes them, or returns null if that finds no memory.
  const typename LazyIndex<T, kHook, TagKey>::Items* by_tag() {
    SLUICE_CHECK(!empty());
    search_by_index(
        &Indexes::by_tag, [](const T&) { return false; },
        [](const auto&) -> T* { return nullptr; });
    return indexes_ && indexes_->by_tag.last() == back() ? &indexes_->by_tag.items() : nullptr;
  }

 private:
  static constexpr std::uint32_t kWalksWithoutMemory = 1000;

  template <class Key>
  using Index = LazyIndex<T, kHook, Key>;

  struct Indexes {
    Index<TagKey> by_tag;
    Index<ContextId> by_context;
    Index<std::uint64_t> by_name;
    std::uint32_t last_number = 0;
  };

  static std::uint32_t& number_of(T& item) { return (item.*kHook).number; }

  template <class Key>
  static Key key_of(const T& item) {
    if constexpr (std::is_same_v<Key, TagKey>) {
      return item.tag_key();
    } else if constexpr (std::is_same_v<Key, ContextId>) {
      return item.tag_key().first;
    } else {
      return item.name();
    }
  }

  template <class Key>
  T* earliest_with(const Key& key, Index<Key> Indexes::*which) {
    const auto fits = [&](const T& item) { return key_of<Key>(item) == key; };
    return search(which, fits, [&](const Index<Key>& index) { return index.find(key, fits); });
  }

  template <class Key, class Predicate, class LookUp>
  T* search(Index<Key> Indexes::*which, Predicate fits, LookUp look_up) {
    if (!indexes_ || (*indexes_.*which).empty()) [[likely]] {
      std::size_t passed = 0;
      T* item = find([&](const T& each) { return fits(each) || ++passed > kLongestPlainSearch; });
      if (passed <= kLongestPlainSearch) return item;
    }
    return search_by_index(which, fits, look_up);
  }

  template <class Key, class Predicate, class LookUp>
  [[gnu::noinline]] T* search_by_index(Index<Key> Indexes::*which, Predicate fits, LookUp look_up) {
    if (walks_left_ == 0) {
      try {
        Index<Key>& index = indexes().*which;
        T* const item = look_up(index);
        return item ? item : extend(index, fits);
      } catch (const std::bad_alloc&) {  // only speed depends on it, so the program gets the memory
        drop_indexes();
        walks_left_ = kWalksWithoutMemory;
      }
    }
    --walks_left_;
    return find(fits);
  }

  // With enough numbers left for all items.
  Indexes& indexes() {
    if (indexes_ && size() > std::numeric_limits<std::uint32_t>::max() - indexes_->last_number)
      drop_indexes();
    if (!indexes_) indexes_ = std::make_unique<Indexes>();
    return *indexes_;
  }

  template <class Key, class Predicate>
  T* extend(Index<Key>& index, Predicate fits) {
    T* item = index.last() ? next(*index.last()) : front();
    for (; item && !fits(*item); item = next(*item)) {
      if (number_of(*item) == 0) number_of(*item) = ++indexes_->last_number;
      index.add(key_of<Key>(*item), *item);
    }
    return item;
  }

  template <class Visit>
  void for_each_index_of(const T& item, Visit visit) {
    const auto visit_if_in = [&]<class Key>(Index<Key>& index) {
      if (index.has(item)) visit(index, key_of<Key>(item));
    };
    visit_if_in(indexes_->by_tag);
    visit_if_in(indexes_->by_context);
    visit_if_in(indexes_->by_name);
  }

  [[gnu::noinline]] void unindex(T& item) {
    for_each_index_of(item, [&](auto& index, const auto& key) { index.erase(key, item); });
    T* const behind = next(item);
    if (&item == front() && (!behind || number_of(*behind) == 0)) indexes_.reset();
  }

  [[gnu::noinline]] void drop_indexes() {
    for (T* item = front(); item && number_of(*item) != 0; item = next(*item)) number_of(*item) = 0;
    indexes_.reset();
  }

  std::unique_ptr<Indexes> indexes_;
  std::uint32_t walks_left_ = 0;  // before the next try to build an index
};

}  // namespace sluice
