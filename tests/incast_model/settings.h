// The job that is modelled, and what its work costs a machine with one core.
#pragma once

#include "engine/timeline.h"
#include "protocol/agent/flow/credit_limits.h"
#include "protocol/common/job_settings.h"

namespace sluice::model {

using sim::in_ms;
using sim::Instant;
using namespace std::chrono_literals;

inline constexpr std::size_t kLongestMessage = 16 * kMiB;

struct Costs {
  Duration per_packet = 75us;  // to send one, and again to receive it
  double ns_per_byte = 3.5;    // likewise
  Duration per_message = 1us;  // in a rank
  Duration one_way = 500us;
  Duration wake_up{};  // before an idle agent gets the core, as when ranks compute on it

  Duration of_packet(std::size_t bytes) const {
    return per_packet + Duration(static_cast<Duration::rep>(ns_per_byte * bytes));
  }
};

// As in bench/receive_orders.
enum class Order : std::uint8_t { kArrival, kBySender, kRound, kByTag };

struct Settings {
  JobSettings job{.shape = {.ranks = 4096, .nodes = 1000}};
  CreditLimits credit;
  Costs costs;
  int steps = 3;
  int burst = 1;  // messages from each rank in a step
  int sending_percent = 100;
  bool is_uneven = false;
  Order order = Order::kArrival;
  std::size_t message_bytes = 8 * kKiB;
  bool has_mixed_sizes = false;
  std::size_t prefill_bytes = 56 * kMiB;  // wanted only after the last step
  Duration late = 200ms;
  Duration rank_skew{};
  bool has_halos = false;   // just before each burst, so that a drain has many links to wait for
  bool is_distant = false;  // so that the collector offers shortcuts, as real machines do
  bool collector_at_root = false;
  // As a multiple of what real machines had. Unless it is 0, delays are random too: see stalls.h.
  double stalls = 0;
  std::uint64_t seed = 0;  // which machines stall, and when

  RankId collector() const { return collector_at_root ? 0 : job.shape.ranks - 1; }
};

}  // namespace sluice::model
