// Owns a machine's links, and knows which of them need attention without looking at the rest.
#pragma once

#include <deque>
#include <map>
#include <unordered_map>

#include "protocol/agent/link/link.h"

namespace sluice::link {

class LinkTable {
 public:
  explicit LinkTable(Context& context) : context_(context) {}

  const Link* find(NodeId peer) const;
  // For changing a link, which is made if need be. The next advance() attends to it.
  Link& touch(NodeId peer);
  void for_each(FunctionRef<void(const Link&)> look) const;
  void touch_all(FunctionRef<void(Link&)> change);

  void advance(Time now);
  void advance_one(NodeId peer, Time now);
  bool has_touched() const { return !touched_.empty(); }
  Time next_timer() const { return timers_.empty() ? kNever : timers_.begin()->first; }

 private:
  struct Entry;
  using Timers = std::multimap<Time, Entry*>;
  struct Entry {
    Entry(Context& context, NodeId peer) : link(context, peer) {}
    Link link;
    Timers::iterator timer;
    ListHook<Entry> touched;
  };

  void set_timer(Entry& entry, Time time);

  Context& context_;
  std::deque<Entry> entries_;  // never moved, never removed
  std::unordered_map<NodeId, Entry*> by_peer_;
  IntrusiveList<Entry, &Entry::touched> touched_;
  Timers timers_;  // one for each link, at or before its deadline
};

}  // namespace sluice::link
