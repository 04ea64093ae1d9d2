#include "protocol/control/recovery.h"

#include <utility>

#include "base/mark.h"

namespace sluice {
namespace {

// During a recovery a machine sets a timer this often, only to see whether it fires late.
constexpr Duration kTick = std::chrono::milliseconds(20);

// A machine that stalls also delays its link and its data, so the more direct evidence counts more.
Duration weight(const Stall& stall) {
  if (stall.kind == Stall::Kind::kTimer) return stall.length * 4;
  return stall.length * (stall.kind == Stall::Kind::kLink ? 3 : 2);
}

Duration plausible(Duration reported) {
  require_of_peer(reported >= Duration{} && reported < std::chrono::hours(24), "impossible time");
  return reported;
}

}  // namespace

Recovery::Recovery(const Tree& tree, NodeId self, std::uint64_t first_epoch, LinkSet& links,
                   Traffic& traffic, Time now)
    : tree_(tree),
      self_(self),
      writer_(links, self),
      traffic_(traffic),
      job_started_(now),
      epoch_(first_epoch) {}

void Recovery::on_overflow(RankId rank, Time rejected_at) {
  overflows_.push_back({rank, rejected_at});
  if (phase_ == Phase::kStopped) {
    SLUICE_MARK("recovery: an overflow joined the running recovery");
    return;
  }
  if (phase_ == Phase::kResuming) SLUICE_MARK("recovery: an overflow during the fan-out");
  alert_due_ = true;
}

void Recovery::on_record(NodeId from, RecordKind kind, ConstBytes body, Time now) {
  switch (kind) {
    case RecordKind::kAlert:
      tree_.index_of_child(from);
      // A child cannot resume before its parent, so it sent this before the stop reached it.
      if (phase_ == Phase::kStopped) SLUICE_MARK("recovery: an alert crossed the stop");
      alert_due_ |= phase_ != Phase::kStopped;
      return;
    case RecordKind::kStop:
      tree_.require_parent(from);
      require_of_peer(phase_ == Phase::kRunning && take_value<EpochBody>(body).epoch == epoch_ + 1,
                      "stop out of turn");
      return stop(now);
    case RecordKind::kDrained:
      return on_drained(from, take_value<DrainedBody>(body), now);
    case RecordKind::kResume:
      tree_.require_parent(from);
      require_of_peer(phase_ == Phase::kStopped && reported_balance_ &&
                          take_value<EpochBody>(body).epoch == epoch_,
                      "resume out of turn");
      return resume(now);
    default:
      return on_resumed(from, take_value<ResumedBody>(body), now);
  }
}

void Recovery::advance(Time now) {
  if (now >= tick_) {
    note({Stall::Kind::kTimer, self_, now - tick_});
    tick_ = now + kTick;
  }
  // Only a time that was read after resuming is sure not to be too early.
  if (std::exchange(just_resumed_, false)) all_resumed_by_ = now;
  if (phase_ == Phase::kResuming && children_awaited_ == 0) finish(now);
  if (alert_due_ && tree_.is_root() && phase_ == Phase::kRunning) stop(now);
  if (alert_due_ && !tree_.is_root() && !std::exchange(alert_sent_, true)) {
    writer_.send(tree_.parent(), RecordKind::kAlert, EpochBody{epoch_});
  }
  if (phase_ == Phase::kStopped && children_awaited_ == 0) report_drain(now);
}

void Recovery::stop(Time now) {
  ++epoch_;
  phase_ = Phase::kStopped;
  alert_due_ = alert_sent_ = false;
  stopped_at_ = now;
  tick_ = now + kTick;
  lead_ = {};
  stall_ = {};
  reported_balance_.reset();
  child_balances_.assign(tree_.child_count(), std::nullopt);
  child_stopped_by_.assign(tree_.child_count(), kNever);
  tell_children(RecordKind::kStop);
  traffic_.set_stopped(true);
}

void Recovery::on_drained(NodeId child, const DrainedBody& report, Time now) {
  const std::size_t index = tree_.index_of_child(child);
  require_of_peer(report.epoch == epoch_, "drain report of another epoch");
  if (phase_ != Phase::kStopped) {
    SLUICE_MARK("recovery: a child counted packets from a machine that resumed before it");
    return;
  }
  child_stopped_by_[index] = std::min(child_stopped_by_[index], now - plausible(report.spent));
  if (!std::exchange(child_balances_[index], report.balance)) {
    --children_awaited_;
    note({Stall::Kind::kLink, child, now - stopped_at_ - plausible(report.spent)});
  }
}

void Recovery::report_drain(Time now) {
  std::uint64_t balance = traffic_.sent_minus_received();
  for (const std::optional<std::uint64_t>& child : child_balances_) balance += *child;
  if (tree_.is_root()) {
    if (balance == 0) resume(now);
  } else if (std::exchange(reported_balance_, balance) != balance) {
    writer_.send(tree_.parent(), RecordKind::kDrained,
                 DrainedBody{epoch_, balance, now - stopped_at_});
  }
}

void Recovery::resume(Time now) {
  phase_ = Phase::kResuming;
  resumed_at_ = now;
  just_resumed_ = true;
  tell_children(RecordKind::kResume);
  traffic_.set_stopped(false);
  for (const Overflow& overflow : overflows_) {
    note_lead(stopped_at_ - overflow.rejected_at, overflow.rank);
    traffic_.on_recovered(overflow.rank);
  }
  overflows_.clear();
}

void Recovery::on_resumed(NodeId child, const ResumedBody& report, Time now) {
  const std::size_t index = tree_.index_of_child(child);
  require_of_peer(phase_ == Phase::kResuming && report.epoch == epoch_ &&
                      std::exchange(child_balances_[index], std::nullopt),
                  "resume confirmed out of turn");
  --children_awaited_;
  all_resumed_by_ = std::max(all_resumed_by_, sent_by(index, report, now) - plausible(report.age));
  note_lead(lead_of(report), static_cast<RankId>(report.first_rank));
  note({report.stall.kind, report.stall.node, plausible(report.stall.length)});
  note({Stall::Kind::kLink, child, now - resumed_at_ - plausible(report.spent)});
}

// A confirmation travels with the burst that follows a resume, and may be slow. The child's drain
// report had the network to itself, and says when it stopped; so the faster way up is what counts.
Time Recovery::sent_by(std::size_t child, const ResumedBody& report, Time now) const {
  const Time by_its_clock =
      child_stopped_by_[child] + plausible(report.standstill) + plausible(report.spent);
  // A longer gap may be a machine that was suspended, clock and all, before it resumed.
  constexpr Duration kSlowestConfirmation = std::chrono::seconds(1);
  return now - by_its_clock > kSlowestConfirmation ? now : std::min(now, by_its_clock);
}

// The child stopped after this machine did, and resumed after it did. Each fact bounds how early
// the subtree's rejections can have been, and a stall on the way down loosens only one of them.
Duration Recovery::lead_of(const ResumedBody& report) const {
  const Duration by_stop = plausible(report.lead);
  const Duration by_resume = by_stop + plausible(report.standstill) - (resumed_at_ - stopped_at_);
  return std::min(by_stop, by_resume);
}

void Recovery::finish(Time now) {
  phase_ = Phase::kRunning;
  tick_ = kNever;
  if (!tree_.is_root()) {
    return writer_.send(tree_.parent(), RecordKind::kResumed,
                        ResumedBody{epoch_, lead_, resumed_at_ - stopped_at_, now - all_resumed_by_,
                                    now - resumed_at_, stall_, first_rank_});
  }
  log_.add({.began = stopped_at_ - lead_ - job_started_,
            .alert = lead_,
            .drain = resumed_at_ - stopped_at_,
            .resume = all_resumed_by_ - resumed_at_,
            .first_rank = first_rank_,
            .stall = stall_});
}

RecoveryProgress Recovery::progress(Time now) const {
  RecoveryProgress progress{.is_under_way = !is_idle()};
  if (!overflows_.empty()) progress.age = now - overflows_.front().rejected_at;
  if (phase_ == Phase::kRunning) return progress;
  progress.age = std::max(progress.age, now - stopped_at_);
  // A child's balance comes with its drain report, and goes with its confirmation of the resume.
  const auto awaited = std::ranges::find_if(child_balances_, [&](const auto& balance) {
    return balance.has_value() == (phase_ == Phase::kResuming);
  });
  if (awaited != child_balances_.end()) {
    progress.awaited_child = tree_.children()[awaited - child_balances_.begin()];
  }
  return progress;
}

void Recovery::tell_children(RecordKind kind) {
  for (const NodeId child : tree_.children()) writer_.send(child, kind, EpochBody{epoch_});
  children_awaited_ = tree_.child_count();
}

void Recovery::note_lead(Duration lead, RankId rank) {
  if (lead <= lead_) return;
  lead_ = lead;
  first_rank_ = rank;
}

void Recovery::note(const Stall& stall) {
  if (weight(stall) > weight(stall_)) stall_ = stall;
}

}  // namespace sluice
