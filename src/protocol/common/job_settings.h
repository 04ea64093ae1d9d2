// The choices on which every machine of a job must agree.
#pragma once

#include <array>

#include "base/types.h"
#include "protocol/common/job_shape.h"
#include "protocol/common/liveness.h"

namespace sluice {

// Derived from the user's secret and from fresh randomness, so no two jobs share one.
using JobKey = std::array<std::byte, 32>;

enum class Routing : std::uint8_t {
  kAutomatic,  // direct in small jobs, relayed in large ones
  kDirect,     // a link for every pair of machines that exchange data
  kRelayed,    // through a grid, with direct links for a few heavy pairs
};

enum class RecoveryScope : std::uint8_t {
  kGlobal,  // an overflow stops and drains the whole job, but for a few machines that stay silent
  kStrict,  // the same, with no exceptions
  kLocal,   // only the rejected senders pause
};

// How the data of large messages crosses machines.
struct BulkTransport {
  bool uses_libfabric = false;
  std::array<char, 39> provider{};  // ends in a zero. If empty: any that drives an RDMA device

  bool operator==(const BulkTransport&) const = default;
};

inline constexpr std::size_t kSmallestPool = 16 * kKiB;

struct JobSettings {
  JobShape shape;
  std::uint64_t pool_bytes = 64 * kMiB;
  std::uint64_t send_limit_bytes = 16 * kMiB;
  std::int32_t tree_radix = 16;
  Routing routing = Routing::kAutomatic;
  RecoveryScope recovery = RecoveryScope::kGlobal;
  SilenceLimit silence_limit{};
  bool shortcuts = true;  // small messages may go from rank to rank by UDP
  BulkTransport bulk{};

  bool operator==(const JobSettings&) const = default;
};

}  // namespace sluice
