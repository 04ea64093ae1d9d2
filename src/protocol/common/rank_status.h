// What a rank publishes about itself four times a second.
#pragma once

#include <array>
#include <string_view>

#include "protocol/common/endpoint_status.h"

namespace sluice {

// A rank whose status is older than this has stopped, or is deep in one call.
inline constexpr Duration kStatusLifetime = std::chrono::seconds(1);

enum class Activity : std::int32_t {
  kStarting,   // before MPI_Init
  kComputing,  // it has made no call since the last look
  kCalling,    // it has, and is not waiting
  kWaiting,
  kBlocked,  // waiting with every thread that may call MPI, and with nothing to read or send
  // The agent's view of a rank that does not publish.
  kBusy,
  kSilent,
  kFinished,
};

struct RankStatus {
  Activity activity = Activity::kStarting;
  std::int32_t pid = 0;
  std::array<char, 32> call{};  // the one that it waits in, or else its last
  Duration lasted{};            // the activity, with no call begun and, if blocked, no packet moved
  Duration age{};               // of this status, when the agent read it
  std::uint64_t recent_pool_peak_bytes = 0;
  EndpointStatus endpoint;

  std::string_view call_name() const { return {call.begin(), std::ranges::find(call, '\0')}; }
  bool is_waiting() const {
    return activity == Activity::kWaiting || activity == Activity::kBlocked;
  }
};

}  // namespace sluice
