// The data of pushed messages whose receives have not been started yet.
//
// It is only a cache, since the sender keeps each message until its receive has all of it. So it
// takes no slots of the pool, and what finds no room, or stays too long, is simply pulled again.
#pragma once

#include <memory>
#include <vector>

#include "protocol/rank/bulk/bulk_limits.h"

namespace sluice::bulk {

class EarlyData {
 public:
  struct Entry {
    RankId peer = 0;
    std::uint32_t id = 0;
    bool sender_waits = false;
    Bytes data{};
    Time expires = kNever;  // while its data is arriving
  };

  explicit EarlyData(const BulkLimits& limits) : limits_(limits) {}

  // Returns the place for the entry's data, which is empty if there is no room.
  Bytes add(Entry entry, std::size_t bytes);
  // False if there had been no room for it.
  bool on_arrived(RankId peer, std::uint32_t id, Time now);
  // Null unless all of its data has arrived.
  const Entry* find(RankId peer, std::uint32_t id, Time now) const;
  void remove(RankId peer, std::uint32_t id);

  // Nobody asks for a message that was cancelled, and in time its id is used again.
  void expire(Time now);
  Time deadline() const;

 private:
  const BulkLimits& limits_;
  std::unique_ptr<std::byte[]> memory_;  // touched only as far as it has been needed
  std::vector<Entry> entries_;           // by address
};

}  // namespace sluice::bulk
