// What an endpoint and its parts are told when they are made.
#pragma once

#include <functional>

#include "protocol/common/bulletin_memory.h"
#include "protocol/common/job_settings.h"
#include "protocol/common/packet.h"
#include "protocol/rank/bulk/bulk_limits.h"
#include "protocol/rank/bulk/rdma/config.h"
#include "protocol/rank/channel/collector_limits.h"
#include "protocol/rank/fabric/config.h"

namespace sluice {

class Datagrams;

// What the search past a full pool may remember. A program that needs more only waits longer.
// Only the simulator changes these, so that its small programs exceed them.
struct SearchLimits {
  // For the patterns that are being polled, and again for their offers. See
  // receiving/pattern_cache.h.
  std::size_t cached_patterns = 256;
  std::size_t cached_patterns_per_rank = 2;
  std::size_t patterns_per_back_tier = 32;
  // Of all channels together. See receiving/tag_hints.h.
  std::size_t tag_hints = 4096;
  // See receiving/backlog_index.h. The first two are shared, and come on top of the third.
  std::size_t listed_tags = 65'536;
  std::size_t listed_tags_per_kib_of_pool = 4;
  std::size_t listed_tags_per_sender = 48;
  // Beside an eighth of the pool's size. See receiving/offer_cache.h.
  std::size_t offer_bytes = 2 * kMiB;
  // In close succession. See receiving/read_ahead.h.
  std::size_t searches_until_guessing = 4;
};

struct EndpointConfig {
  RankId self = 0;
  std::int32_t ranks = 1;
  RecoveryScope recovery = RecoveryScope::kGlobal;
  Bytes pool;                             // for unexpected messages
  Bytes send_area;                        // for copies of unacknowledged ones
  ConstBytes outbox{};                    // the port's; see deferred_copies.h
  std::size_t max_payload = kMaxPayload;  // the eager limit, and the size of a chunk
  std::uint32_t counter_origin = 0;       // see kCounterOrigin
  SearchLimits search{};
  std::size_t channels_never_retired = 1024;  // with no more than this, idle ones stay as they are
  RankConnections* connections = nullptr;  // without them, large messages cross machines in chunks
  BulkLimits bulk{};
  CollectorLimits collector{};
  rdma::Config rdma{};             // it needs the connections too, to fall back on
  BulletinMemory bulletins{};      // without it, all collectives use messages
  Datagrams* datagrams = nullptr;  // without them, all postcards are packets
  fabric::Config fabric{};
  // It must not return. Without it, the process aborts.
  std::function<void()> on_out_of_memory{};
};

}  // namespace sluice
