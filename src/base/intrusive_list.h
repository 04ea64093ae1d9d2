// A doubly linked list threaded through its elements, so that queueing never allocates.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/check.h"

namespace sluice {

template <class T>
struct ListHook {
  T* previous = nullptr;
  T* next = nullptr;
  bool linked = false;
  std::uint32_t number = 0;  // for an index of the list; linking and unlinking clear it
};

template <class T, ListHook<T> T::*kHook>
class IntrusiveList {
 public:
  IntrusiveList() = default;
  IntrusiveList(const IntrusiveList&) = delete;
  IntrusiveList& operator=(const IntrusiveList&) = delete;

  bool empty() const { return front_ == nullptr; }
  std::size_t size() const { return size_; }
  T* front() const { return front_; }
  T* back() const { return back_; }
  static T* next(const T& item) { return (item.*kHook).next; }
  static bool is_linked(const T& item) { return (item.*kHook).linked; }

  void push_back(T& item) { insert_before(nullptr, item); }
  void push_front(T& item) { insert_before(front_, item); }

  // A null position is the end.
  void insert_before(T* position, T& item) {
    SLUICE_CHECK(!is_linked(item));
    T*& before = position ? (position->*kHook).previous : back_;
    item.*kHook = {before, position, true};
    (before ? (before->*kHook).next : front_) = &item;
    before = &item;
    ++size_;
  }

  void erase(T& item) {
    SLUICE_CHECK(is_linked(item));
    const ListHook<T> hook = item.*kHook;
    (hook.previous ? (hook.previous->*kHook).next : front_) = hook.next;
    (hook.next ? (hook.next->*kHook).previous : back_) = hook.previous;
    item.*kHook = {};
    --size_;
  }

  void replace(T& item, T& replacement) {
    insert_before(&item, replacement);
    erase(item);
  }

  T& pop_front() {
    T& item = *front_;
    erase(item);
    return item;
  }

  // For lists used as sets.
  void include(T& item) {
    if (!is_linked(item)) push_back(item);
  }
  void exclude(T& item) {
    if (is_linked(item)) erase(item);
  }

  template <class Predicate>
  T* find(Predicate predicate) const {
    T* item = front_;
    while (item && !predicate(*item)) item = next(*item);
    return item;
  }

 private:
  T* front_ = nullptr;
  T* back_ = nullptr;
  std::size_t size_ = 0;
};

}  // namespace sluice
