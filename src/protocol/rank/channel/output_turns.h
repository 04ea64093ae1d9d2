// The order in which channels that have packets due get the room on their paths.
#pragma once

#include <limits>

#include "base/intrusive_list.h"

namespace sluice {

// A channel's turn lasts until it has sent everything, or its path is full. One that has sent
// something then goes to the back. One that found no room at all keeps its place, so it comes
// before those that have had some, however fast their programs give them more to send.
template <class T, ListHook<T> T::*kHook>
class OutputTurns {
  using Queue = IntrusiveList<T, kHook>;

 public:
  enum class Sent : std::uint8_t { kNothing, kSome, kAll };

  static bool is_listed(const T& channel) { return Queue::is_linked(channel); }
  bool empty() const { return local_.empty() && remote_.empty(); }
  void include(T& channel, bool is_local) { (is_local ? local_ : remote_).include(channel); }

  template <class Emit>
  void serve(Emit emit) {
    if (empty()) return;
    // Each rank of this machine has an inbox of its own, so a full one says nothing of the others.
    serve(local_, std::numeric_limits<std::size_t>::max(), emit);
    // Thousands of channels may share the full outbox, and the rank is woken when that has room. A
    // few are tried nevertheless, since they may have lanes.
    serve(remote_, 8, emit);
  }

 private:
  template <class Emit>
  static void serve(Queue& queue, std::size_t most_refusals, Emit emit) {
    Queue unserved;
    Queue served;
    while (!queue.empty() && unserved.size() + served.size() < most_refusals) {
      T& channel = *queue.front();
      const Sent sent = emit(channel);
      queue.erase(channel);
      if (sent == Sent::kNothing) unserved.push_front(channel);
      if (sent == Sent::kSome) served.push_back(channel);
    }
    while (!unserved.empty()) queue.push_front(unserved.pop_front());
    while (!served.empty()) queue.push_back(served.pop_front());
  }

  Queue local_;
  Queue remote_;
};

}  // namespace sluice
