#include "protocol/agent/link/link_table.h"

namespace sluice::link {

const Link* LinkTable::find(NodeId peer) const {
  const auto found = by_peer_.find(peer);
  return found == by_peer_.end() ? nullptr : &found->second->link;
}

Link& LinkTable::touch(NodeId peer) {
  Entry*& entry = by_peer_[peer];
  if (!entry) {
    entry = &entries_.emplace_back(context_, peer);
    entry->timer = timers_.emplace(kNever, entry);
  }
  touched_.include(*entry);
  return entry->link;
}

void LinkTable::for_each(FunctionRef<void(const Link&)> look) const {
  for (const Entry& entry : entries_) look(entry.link);
}

void LinkTable::touch_all(FunctionRef<void(Link&)> change) {
  // By index, because the listener may open more links meanwhile.
  for (std::size_t i = 0; i < entries_.size(); ++i) {
    touched_.include(entries_[i]);
    change(entries_[i].link);
  }
}

void LinkTable::advance(Time now) {
  while (next_timer() <= now) {
    Entry& entry = *timers_.begin()->second;
    set_timer(entry, kNever);
    touched_.include(entry);
  }
  while (!touched_.empty()) {
    Entry& entry = touched_.pop_front();
    entry.link.advance(now);
    // Traffic keeps moving a deadline later. A timer that fires early is cheaper than moving it.
    const Time deadline = entry.link.deadline();
    if (deadline < entry.timer->first) set_timer(entry, deadline);
  }
}

void LinkTable::advance_one(NodeId peer, Time now) { touch(peer).advance(now); }

void LinkTable::set_timer(Entry& entry, Time time) {
  auto node = timers_.extract(entry.timer);
  node.key() = time;
  entry.timer = timers_.insert(std::move(node));
}

}  // namespace sluice::link
