#include "protocol/agent/flow/inbox_queues.h"

#include "base/mark.h"

namespace sluice {
namespace {

// A collector's inbox is often full for less than this, and telling all its senders is dear.
constexpr Duration kBusyAfter = std::chrono::milliseconds(10);

}  // namespace

bool InboxQueues::deliver(const PacketHeader& header, ConstBytes payload) {
  if (!queues_.contains(header.destination) && put_in_inbox(header, payload)) return true;
  SLUICE_MARK("flow: queued behind a full inbox");
  queues_[header.destination].charged.emplace_back(header, payload);
  return false;
}

bool InboxQueues::put_in_inbox(const PacketHeader& header, ConstBytes payload) {
  if (!ranks_.deliver(header, payload)) return false;
  ++packets_delivered_;
  return true;
}

void InboxQueues::advance(Time now, ReturnCredit return_credit) {
  for (auto entry = queues_.begin(); entry != queues_.end();) {
    Queue& queue = entry->second;
    deliver_waiting(queue, return_credit);
    if (queue.set_aside.empty() && queue.charged.empty()) {
      entry = queues_.erase(entry);
      continue;
    }
    if (queue.packets_due == 0) {
      queue.packets_due = queue.charged.size();
      queue.due_at = now + kBusyAfter;
    }
    queue.is_busy |= now >= queue.due_at;
    ++entry;
  }
  for (auto& [rank, queue] : queues_) {
    if (queue.is_busy) set_aside(queue, return_credit);
  }
}

void InboxQueues::deliver_waiting(Queue& queue, ReturnCredit return_credit) {
  const auto deliver_first = [&](const std::list<QueuedPacket>& packets) {
    return !packets.empty() && put_in_inbox(packets.front().header(), packets.front().payload());
  };
  for (; deliver_first(queue.set_aside); queue.set_aside.pop_front()) {
    set_aside_bytes_ -= queue.set_aside.front().credit();
  }
  if (!queue.set_aside.empty()) return;
  for (; deliver_first(queue.charged); queue.charged.pop_front()) {
    return_credit(queue.charged.front());
    if (queue.packets_due > 0) --queue.packets_due;
  }
}

void InboxQueues::set_aside(Queue& queue, ReturnCredit return_credit) {
  while (!queue.charged.empty() &&
         set_aside_bytes_ + queue.charged.front().credit() <= most_set_aside_) {
    SLUICE_MARK("flow: set aside for a busy rank");
    set_aside_bytes_ += queue.charged.front().credit();
    return_credit(queue.charged.front());
    queue.set_aside.splice(queue.set_aside.end(), queue.charged, queue.charged.begin());
  }
}

Time InboxQueues::deadline() const {
  Time deadline = kNever;
  for (const auto& [rank, queue] : queues_) {
    if (!queue.is_busy) deadline = std::min(deadline, queue.due_at);
  }
  return deadline;
}

std::vector<RankId> InboxQueues::busy_ranks() const {
  std::vector<RankId> ranks;
  for (const auto& [rank, queue] : queues_) {
    if (queue.is_busy) ranks.push_back(rank);
  }
  return ranks;
}

}  // namespace sluice
