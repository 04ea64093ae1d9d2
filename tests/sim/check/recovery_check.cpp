#include "check/recovery_check.h"

#include "base/mark.h"
#include "engine/violation.h"
#include "world/world.h"

namespace sluice::sim {

RecoveryCheck::RecoveryCheck(World& world)
    : world_(world),
      stops_(world.scenario.job.shape.nodes),
      sent_at_stop_(world.scenario.job.shape.nodes),
      alerts_(world.scenario.job.shape.ranks) {}

RecoveryCheck::Phase RecoveryCheck::phase() const {
  const NodeId nodes = world_.scenario.job.shape.nodes;
  if (recoveries_.empty() || recoveries_.back().resumed == nodes) {
    const bool alerting = std::ranges::any_of(alerts_, &std::optional<Instant>::has_value);
    return alerting ? Phase::kAlerting : Phase::kCalm;
  }
  if (recoveries_.back().stopped < nodes) return Phase::kStopping;
  return recoveries_.back().resumed == 0 ? Phase::kDraining : Phase::kResuming;
}

void RecoveryCheck::on_alert(RankId rank) {
  SIM_EXPECT(!alerts_[rank], "P3: rank {} raised an alert while its last was unanswered", rank);
  const Phase now = phase();
  if (now == Phase::kAlerting) SLUICE_MARK("sim: second overflow during the alert");
  if (now == Phase::kStopping) SLUICE_MARK("sim: second overflow during the stop");
  if (now == Phase::kDraining) SLUICE_MARK("sim: second overflow during the drain");
  if (now == Phase::kResuming) SLUICE_MARK("sim: second overflow during the resume");
  alerts_[rank] = world_.timeline.now();
  ++alert_count_;
}

void RecoveryCheck::on_fault(bool fatal) const {
  const Phase now = phase();
  if (fatal) {
    if (now == Phase::kAlerting) SLUICE_MARK("sim: fatal fault during the alert");
    if (now == Phase::kStopping) SLUICE_MARK("sim: fatal fault during the stop");
    if (now == Phase::kDraining) SLUICE_MARK("sim: fatal fault during the drain");
    if (now == Phase::kResuming) SLUICE_MARK("sim: fatal fault during the resume");
  } else {
    if (now == Phase::kAlerting) SLUICE_MARK("sim: short outage during the alert");
    if (now == Phase::kStopping) SLUICE_MARK("sim: short outage during the stop");
    if (now == Phase::kDraining) SLUICE_MARK("sim: short outage during the drain");
    if (now == Phase::kResuming) SLUICE_MARK("sim: short outage during the resume");
  }
}

void RecoveryCheck::on_stop(NodeId node) {
  world_.outcome.on_activity();
  SIM_EXPECT(world_.scenario.job.recovery == RecoveryScope::kGlobal,
             "machine {} stopped, although recovery is local", node);
  if (stops_[node]++ == recoveries_.size()) {
    recoveries_.push_back({.first_stop = world_.timeline.now()});
    SIM_EXPECT(recoveries_.size() <= alert_count_, "P3: more recoveries than alerts");
  }
  ++recoveries_[stops_[node] - 1].stopped;
  sent_at_stop_[node] = world_.hosts[node].machine().traffic().packets_sent;
}

void RecoveryCheck::on_resume(NodeId node) {
  world_.outcome.on_activity();
  SIM_EXPECT(world_.hosts[node].machine().traffic().packets_sent == sent_at_stop_[node],
             "P3: machine {} sent packets while it was stopped", node);
  Recovery& recovery = recoveries_[stops_[node] - 1];
  recovery.last_resume = world_.timeline.now();
  if (recovery.resumed++ > 0) return;
  SIM_EXPECT(recovery.stopped == world_.scenario.job.shape.nodes,
             "P3: machine {} resumed when only {} had stopped", node, recovery.stopped);
  std::uint64_t sent = 0;
  std::uint64_t received = 0;
  for (const Host& host : world_.hosts) {
    sent += host.machine().traffic().packets_sent;
    received += host.machine().traffic().packets_received;
  }
  SIM_EXPECT(sent == received, "P3: machine {} resumed with {} packets still on the network", node,
             sent - received);
}

void RecoveryCheck::on_recovered(RankId rank, NodeId node) {
  SIM_EXPECT(alerts_[rank], "P3: rank {} was told of a recovery that it had not asked for", rank);
  const Instant rejected = *std::exchange(alerts_[rank], std::nullopt);
  if (world_.scenario.job.recovery == RecoveryScope::kLocal) return;
  SIM_EXPECT(stops_[node] > 0, "P3: rank {} recovered without a stop", rank);
  std::optional<Instant>& first = recoveries_[stops_[node] - 1].first_rejection;
  first = std::min(first.value_or(rejected), rejected);
}

void RecoveryCheck::finish(const RecoveryLog& log) const {
  std::uint64_t episodes = 0;
  for (const Rank& rank : world_.ranks) episodes += rank.counters().overflow_episodes;
  SIM_EXPECT(recoveries_.size() <= episodes, "P3: {} recoveries for {} episodes",
             recoveries_.size(), episodes);
  SIM_EXPECT(log.count() == recoveries_.size(), "P3: {} recoveries were reported, of {}",
             log.count(), recoveries_.size());
  std::size_t number = recoveries_.size() - log.latest().size();
  for (const RecoveryRecord& record : log.latest()) {
    const Recovery& recovery = recoveries_[number++];
    SIM_EXPECT(recovery.resumed == world_.scenario.job.shape.nodes,
               "P3: recovery {} never ended everywhere", number);
    const Instant began =
        std::min(recovery.first_rejection.value_or(recovery.first_stop), recovery.first_stop);
    SIM_EXPECT(record.total() >= recovery.last_resume - began,
               "P3: recovery {} took {} ms, but was reported as {} ms", number,
               in_ms(recovery.last_resume - began), in_ms(record.total()));
    SIM_EXPECT(log.longest() >= record.total(), "P3: the longest recovery is understated");
  }
}

}  // namespace sluice::sim
