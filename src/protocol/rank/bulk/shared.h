// What all of a rank's connections have in common. The TcpPath owns it.
#pragma once

#include "protocol/common/rank_counters.h"
#include "protocol/rank/base/routes.h"
#include "protocol/rank/bulk/bulk_path.h"
#include "protocol/rank/bulk/early_data.h"
#include "protocol/rank/bulk/path_health.h"

namespace sluice::bulk {

// No frame can be written during a stop, so a wait for one begins again each time that it is looked
// at. This keeps those looks apart, however short the wait is and however long the stop.
inline constexpr Duration kRestInAStop = std::chrono::milliseconds(100);

struct Shared {
  const BulkLimits limits;
  const std::size_t eager_bytes;
  const Port& port;
  RankConnections& sockets;
  Routes& routes;
  BulkPath::Owner& owner;
  RankCounters& counters;
  PathHealth health{limits};
  EarlyData early{limits};
  NudgeBudget nudges{};

  std::size_t longest_row_of_packets() const { return sizeof(NumberedPacket) + eager_bytes; }
};

}  // namespace sluice::bulk
