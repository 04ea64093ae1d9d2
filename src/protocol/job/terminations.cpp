#include "protocol/job/terminations.h"

#include <algorithm>
#include <utility>

namespace sluice {

void Terminations::on_keeper_signalled(NodeId machine, bool is_on_purpose, bool had_ranks,
                                       Time now) {
  first_signalled_at_ = std::min(first_signalled_at_, now);
  Machine& signalled = machines_.at(machine);
  // Hosts that shut down in turn are no stop of the whole job.
  signalled.is_signalled |= is_on_purpose || now <= first_signalled_at_ + kSignalSpread;
  signalled.is_on_purpose |= is_on_purpose;
  if (!signalled.has_account) signalled.was_cut_short |= had_ranks;
}

void Terminations::on_agents_account(NodeId machine, const StopRequests& account) {
  orders_.merge({.by_user = account.by_user,
                 .by_time_limit = account.by_time_limit,
                 .has_met_ranks = account.has_met_ranks});
  machines_.at(machine).has_account = true;
  machines_[machine].was_cut_short = account.machine >= 0;
}

bool Terminations::on_hearsay(NodeId machine) {
  if (!machines_.at(machine).has_account) machines_[machine].was_cut_short = true;
  return !std::exchange(machines_[machine].was_spoken_of, true);
}

// One that has shut down earlier is no evidence.
std::uint32_t Terminations::signalled_spares() const {
  return std::ranges::count_if(
      spares_signalled_at_, [this](Time at) { return at + kSignalSpread >= first_signalled_at_; });
}

StopRequests Terminations::requests() const {
  StopRequests all = orders_;
  all.signalled_hosts = signalled_spares();
  for (NodeId id = 0; id < std::ssize(machines_); ++id) {
    all.merge({.signalled_hosts = machines_[id].is_signalled,
               .machine = machines_[id].was_cut_short ? id : -1});
  }
  return all;
}

// Unless it was sent on purpose, SIGTERM on a job's only host is as likely to be a shutdown.
std::uint32_t Terminations::all_hosts(std::int32_t unsignalled_spares,
                                      bool do_all_share_a_host) const {
  const auto hosts = static_cast<std::uint32_t>(machines_.size()) + signalled_spares();
  if (std::ranges::all_of(machines_, &Machine::is_on_purpose)) return hosts;
  return std::max<std::uint32_t>(hosts + unsignalled_spares,
                                 do_all_share_a_host ? machines_.size() + 1 : 0);
}

}  // namespace sluice
