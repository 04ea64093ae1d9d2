#include "protocol/rank/bulk/flight_limit.h"

#include <algorithm>

#include "base/mark.h"

namespace sluice::bulk {
namespace {

// The budget may have been measured while the other connections were idle, and now they may all
// begin at once. So a burst starts with a part of it, and earns the rest by what it delivers.
constexpr double kShareAtBurstStart = 0.25;
constexpr std::uint64_t kFirstBudgetInLeastFlights = 16;
constexpr Duration kShortestWait = std::chrono::microseconds(50);
constexpr Duration kLongestWait = std::chrono::milliseconds(50);

double ratio(Duration a, Duration b) {
  return static_cast<double>(a.count()) / static_cast<double>(std::max(b, Duration{1}).count());
}

}  // namespace

FlightLimit::FlightLimit(const BulkLimits& limits, RankConnections& connections, ConnectionId id)
    : limits_(limits),
      connections_(connections),
      id_(id),
      round_trip_(connections.least_round_trip(id)),
      least_(limits.least_flight_bytes),
      budget_(kFirstBudgetInLeastFlights * least_) {}

void FlightLimit::share_among(std::size_t connections) {
  const std::size_t whole = std::min(connections, limits_.least_flights_of_a_rank);
  least_ = std::max<std::size_t>(limits_.least_flight_bytes * whole / connections, 1);
  budget_ = written_ == 0 ? kFirstBudgetInLeastFlights * least_ : std::max(budget_, least_);
}

std::size_t FlightLimit::allow(std::size_t wanted_bytes, Time now) {
  measure(now);
  const std::uint64_t in_flight = written_ - acknowledged_;
  const bool was_just_held = held_since_ != kNever && now - held_since_ < horizon();
  if (in_flight == 0 && !was_just_held) burst_began_ = written_;
  const std::uint64_t most = limit();
  const std::uint64_t room = most - std::min(most, in_flight);
  const std::uint64_t worth_a_write = std::min<std::uint64_t>(wanted_bytes, most / 4 + 1);
  if (room >= worth_a_write) {
    retry_at_ = held_since_ = kNever;
    return std::min<std::uint64_t>(wanted_bytes, room);
  }
  SLUICE_MARK("bulk: a write waited for acknowledgements");
  held_since_ = std::min(held_since_, now);
  // While the budget grows, the connection is faster than it says.
  const auto expected = std::chrono::duration_cast<Duration>(
      horizon() * (budget_is_growing_ ? 0 : static_cast<double>(worth_a_write) / budget_));
  retry_at_ =
      now + std::clamp(std::max(expected, (now - held_since_) / 4), kShortestWait, kLongestWait);
  return 0;
}

void FlightLimit::on_written(std::size_t bytes, Time now) {
  written_ += bytes;
  if (!sample_ && bytes > 0) sample_ = {now, acknowledged_, written_};
}

void FlightLimit::measure(Time now) {
  // The kernel's count may include the handshake.
  acknowledged_ =
      written_ - std::min(connections_.bytes_unacknowledged(id_), written_ - acknowledged_);
  if (!sample_) return;
  const Duration age = now - sample_->began;
  const bool is_delivered = acknowledged_ >= sample_->written;
  if (!is_delivered && age < horizon()) return;
  const auto budget = static_cast<double>(budget_);
  const double measured =
      static_cast<double>(acknowledged_ - sample_->acknowledged) * ratio(horizon(), age);
  // If all has been delivered, the connection may have been idle since, and so may be faster.
  const double least = is_delivered ? budget : static_cast<double>(least_);
  budget_ = static_cast<std::uint64_t>(std::clamp(measured, least, 2 * budget));
  budget_is_growing_ = measured >= 2 * budget;
  if (!is_delivered) round_trip_ = connections_.least_round_trip(id_);
  sample_.reset();
}

std::uint64_t FlightLimit::limit() const {
  const double share = std::max(kShareAtBurstStart, ratio(2 * round_trip_, horizon()));
  const auto at_start = static_cast<std::uint64_t>(share * static_cast<double>(budget_));
  return std::clamp<std::uint64_t>(at_start + (acknowledged_ - burst_began_), least_, budget_);
}

}  // namespace sluice::bulk
