#include "protocol/agent/recovery/recovery_log.h"

#include <algorithm>
#include <cmath>

#include "base/mark.h"
#include "base/trial.h"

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

// A machine that stalls also delays its link and its data, so the more direct evidence counts more.
Duration weight(const Stall& stall) {
  if (stall.kind == Stall::Kind::kTimer) return stall.length * 4;
  // Parents on that side wait for their children a little longer than their root does.
  if (stall.kind == Stall::Kind::kCutOff) return stall.length * 13 / 4;
  return stall.length * (stall.kind == Stall::Kind::kDrain ? 2 : 3);
}

}  // namespace

void Stall::keep_weightier(const Stall& other) {
  if (weight(other) > weight(*this)) *this = other;
}

void TimeHistogram::add(Duration time) {
  ++count_;
  if (time > kRecoveryBudget) ++over_budget_;
  longest_ = std::max(longest_, time);
  buckets_.resize(kBuckets);
  ++buckets_[bucket_of(time)];
}

Duration TimeHistogram::percentile(double fraction) const {
  const double wanted = std::max(fraction * static_cast<double>(count_), 1.0);
  std::uint64_t seen = 0;
  for (std::size_t bucket = 0; bucket + 1 < buckets_.size(); ++bucket) {
    seen += buckets_[bucket];
    if (static_cast<double>(seen) >= wanted) {
      const double nanoseconds = std::ceil(1e3 * std::pow(kGrowth, static_cast<double>(bucket)));
      return std::min(longest_, Duration(static_cast<Duration::rep>(nanoseconds)));
    }
  }
  return longest_;
}

void RecoveryLog::add_fence(std::uint64_t epoch, const Fence& fence) {
  require_of_peer(epoch > count_, "resume repeated");
  unconfirmed_.resize(std::max<std::size_t>(unconfirmed_.size(), epoch - count_));
  std::vector<Fence>& decisions = unconfirmed_[epoch - count_ - 1];
  if (std::ranges::count(decisions, fence) > 0) return;
  const Fence known = union_of(decisions);
  decisions.push_back(fence);
  for (const NodeId node : fence.machines) {
    if (!known.has_machine(node)) ++times_fenced_[node];
  }
  const Fence all = union_of(decisions);
  machines_fenced_ += all.machines.size() - known.machines.size();
  links_fenced_ += all.links.size() - known.links.size();
  peak_machines_fenced_ = std::max(peak_machines_fenced_, machines_fenced_);
  peak_links_fenced_ = std::max(peak_links_fenced_, links_fenced_);
  largest_fence_ = std::max<std::uint64_t>(largest_fence_, fence.size());
}

void RecoveryLog::keep_only(std::size_t root, std::vector<Fence>& decisions) {
  SLUICE_MARK("recovery: the later of two decisions was struck from the log");
  const Fence all = union_of(decisions);
  const Fence kept = decisions.at(root);
  for (const NodeId node : all.machines) {
    if (!kept.has_machine(node) && --times_fenced_[node] == 0) times_fenced_.erase(node);
  }
  machines_fenced_ -= all.machines.size() - kept.machines.size();
  links_fenced_ -= all.links.size() - kept.links.size();
  decisions = {kept};
}

void RecoveryLog::add(RecoveryRecord record, std::optional<std::size_t> earlier_root) {
  ++count_;
  if (!unconfirmed_.empty()) {
    record.decisions = std::move(unconfirmed_.front());
    unconfirmed_.pop_front();
  }
  if (record.decisions.size() == 2 && earlier_root) keep_only(*earlier_root, record.decisions);
  if (record.decisions.size() == 2) SLUICE_MARK("recovery: the log kept both roots' decisions");
  if (TRIAL(TRACE)) {
    const Fence all = union_of(record.decisions);
    std::fprintf(stderr, "R|%s|%lu %.1f %.1f %.1f %.1f %zu %zu %d\n", trial::variant_of(count_).c_str(), count_,
                 record.total().count() / 1e6, record.alert.count() / 1e6, record.drain.count() / 1e6,
                 record.resume.count() / 1e6, all.machines.size(), all.links.size(), record.last_machine);
  }
  times_.add(record.total());
  strict_times_.add(record.strict_total());
  // All recoveries that fence a machine which is cut off last until it is back, and so overlap.
  const Duration stopped = std::max(record.began + record.alert, quiesced_until_);
  quiesced_until_ = std::max(record.began + record.total(), stopped);
  quiesced_ += quiesced_until_ - stopped;

  if (latest_.size() == kKept) latest_.pop_front();
  latest_.push_back(record);

  if (record.total() <= kRecoveryBudget) return;
  slow_.push_back(std::move(record));
  if (slow_.size() > kKept)
    slow_.erase(std::ranges::min_element(slow_, {}, &RecoveryRecord::total));
}

RecoveryFigures RecoveryLog::figures() const {
  RecoveryFigures figures{.count = count_,
                          .time = times_.figures(),
                          .strict_time = strict_times_.figures(),
                          .quiesced = quiesced_,
                          .unconfirmed = unconfirmed_.size(),
                          .machines_fenced = machines_fenced_,
                          .links_fenced = links_fenced_,
                          .peak_machines_fenced = peak_machines_fenced_,
                          .peak_links_fenced = peak_links_fenced_,
                          .largest_fence = largest_fence_};
  for (const auto& [node, times] : times_fenced_) figures.most_fenced.add({node, times});
  return figures;
}

}  // namespace sluice
