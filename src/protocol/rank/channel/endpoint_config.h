// What an endpoint and its parts are told when they are made.
#pragma once

#include "protocol/common/job_settings.h"
#include "protocol/common/packet.h"
#include "protocol/rank/bulk/bulk_limits.h"
#include "protocol/rank/bulk/rdma/config.h"
#include "protocol/rank/channel/search_limits.h"

namespace sluice {

struct EndpointConfig {
  RankId self = 0;
  std::int32_t ranks = 1;
  RecoveryScope recovery = RecoveryScope::kGlobal;
  Bytes pool;                             // for unexpected messages
  Bytes send_area;                        // for copies of unacknowledged ones
  std::size_t max_payload = kMaxPayload;  // the eager limit, and the size of a chunk
  std::uint32_t counter_origin = 0;       // tests start the counters near their wrap-around
  SearchLimits search{};
  RankConnections* connections = nullptr;  // without them, large messages cross machines in chunks
  BulkLimits bulk{};
  rdma::Config rdma{};  // it needs the connections too, to fall back on
};

}  // namespace sluice
