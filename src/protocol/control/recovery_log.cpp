#include "protocol/control/recovery_log.h"

#include <algorithm>
#include <cmath>

namespace sluice {
namespace {

// Bucket i holds times up to kGrowth^i microseconds; the last, anything longer than half an hour.
constexpr double kGrowth = 1.01;
constexpr std::size_t kBuckets = 2150;

std::size_t bucket_of(Duration time) {
  const double microseconds = std::max(static_cast<double>(time.count()) / 1e3, 1.0);
  return std::min(static_cast<std::size_t>(std::ceil(std::log(microseconds) / std::log(kGrowth))),
                  kBuckets - 1);
}

}  // namespace

void RecoveryLog::add(const RecoveryRecord& record) {
  ++count_;
  longest_ = std::max(longest_, record.total());
  quiesced_ += record.drain + record.resume;
  histogram_.resize(kBuckets);
  ++histogram_[bucket_of(record.total())];

  if (latest_.size() == kKept) latest_.pop_front();
  latest_.push_back(record);

  if (record.total() <= kRecoveryBudget) return;
  ++over_budget_;
  slow_.push_back(record);
  if (slow_.size() > kKept)
    slow_.erase(std::ranges::min_element(slow_, {}, &RecoveryRecord::total));
}

RecoveryFigures RecoveryLog::figures() const {
  return {count_, over_budget_, percentile(0.50), percentile(0.99), longest_, quiesced_};
}

Duration RecoveryLog::percentile(double fraction) const {
  const double wanted = std::max(fraction * static_cast<double>(count_), 1.0);
  std::uint64_t seen = 0;
  for (std::size_t bucket = 0; bucket + 1 < histogram_.size(); ++bucket) {
    seen += histogram_[bucket];
    if (static_cast<double>(seen) >= wanted) {
      const double nanoseconds = std::ceil(1e3 * std::pow(kGrowth, static_cast<double>(bucket)));
      return std::min(longest_, Duration(static_cast<Duration::rep>(nanoseconds)));
    }
  }
  return longest_;
}

}  // namespace sluice
