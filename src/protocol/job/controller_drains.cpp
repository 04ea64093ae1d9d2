// When the Controller lets a host leave. A drain must never be what ends a job, or loses its work.
#include <fmt/format.h>

#include "protocol/job/controller.h"

namespace sluice {
namespace {

constexpr Duration kPunctual = kPulseInterval + kPulseInterval / 4;

}  // namespace

// It counts the keepers that have spoken since that time. Without one, it counts all for which
// there is hope: also one whose pulse is late, or that has yet to call.
std::int32_t Controller::spares_left_without(const std::vector<KeeperId>& leavers,
                                             std::optional<Time> since, Time now) const {
  constexpr Duration kHopeless = 3 * kPulseInterval;
  std::int32_t staying = 0;
  for (KeeperId id = 0; id < std::ssize(keepers_); ++id) {
    const Keeper& keeper = keepers_[id];
    if (std::ranges::count(leavers, id) > 0 || prospect_of(id, now) == Prospect::kLost) continue;
    if (keeper.spoke_at == Time::min()) {
      staying += !since && !was_ever_lost(id, losses());
    } else if (!since) {
      staying += now - keeper.heard_at <= kHopeless;
    } else {
      staying += keeper.spoke_at >= *since &&
                 (keeper.state == State::kReady || std::ranges::count(roster(), id) > 0);
    }
  }
  return staying - config_.machines;
}

std::string Controller::reason_to_refuse_drain(const std::vector<KeeperId>& named, Time now) {
  if (std::ranges::find_first_of(named, roster()) != named.end()) {
    if (is_over_ || !may_restart())
      return "the job has no restart left, so it cannot do without that host";
    if (const std::optional<std::string> obstacle = port_.obstacle_to_restart())
      return "the job could not be restarted: " + *obstacle;
    if (config_.machines == 1 && copy_map().is_in_use()) {
      return "that host has the job's only checkpoint; a job on one machine can be moved only with "
             "SLUICE_CHECKPOINT_SHARED";
    }
  }
  if (spares_left_without(named, std::nullopt, now) < 0)
    return "the job has no spare left to take the place of that host";
  return port_.obstacle_to_drain(named).value_or("");
}

bool Controller::is_a_machine_leaving() const {
  return is_running_ && std::ranges::any_of(roster(), [this](KeeperId id) {
           return keepers_[id].leave != Leave::kNone;
         });
}

// Its drain waits, but its time may be running out. The commit that is due can serve it too.
void Controller::give_notice_to(const std::string& host) {
  if (!is_a_machine_leaving()) return;
  for (const KeeperId id : roster()) {
    if (machine_of(id) && port_.is_called(id, host) &&
        std::exchange(keepers_[id].had_notice_in, record_.attempt) != record_.attempt)
      port_.give_notice(id);
  }
}

// Nothing if the drain need not wait, and an empty reason if only for a pulse.
//
// A commit puts each piece on two machines, so the first host to leave an attempt takes no only
// copy. But the ranks may have committed for that one already, without knowing of a second. That
// waits until their end, when it is certain where the pieces are.
//
// The last spare goes only once all have spoken again, since one of them may have been lost a
// moment ago. The same goes for those who have the other copies.
std::optional<std::string> Controller::reason_for_drain_to_wait(const std::vector<KeeperId>& named,
                                                                Time asked_at, Time now) const {
  const CopyMap copies = copy_map();
  const auto is_needed = [&](KeeperId id) { return machine_of(id) || copies.holds_any(id); };
  if (is_a_machine_leaving() && std::ranges::any_of(named, is_needed))
    return "another host is leaving, and the ranks may be writing their checkpoint";
  const auto can_do_without = [&](Time since) {
    std::vector<bool> stays(keepers_.size());
    for (KeeperId id = 0; id < std::ssize(keepers_); ++id) {
      stays[id] = prospect_of(id, now) != Prospect::kLost && keepers_[id].spoke_at >= since &&
                  std::ranges::count(named, id) == 0;
    }
    return copies.can_do_without(named, stays);
  };
  if (!can_do_without(now - kFresh))
    return "it has the only copy of a part of the checkpoint, until the ranks have made another";
  const std::int32_t left = spares_left_without(named, now - kPunctual, now);
  if (left < 0 || (left == 0 && spares_left_without(named, asked_at, now) < 0) ||
      !can_do_without(std::max(asked_at, now - kPunctual)))
    return "";
  return std::nullopt;
}

std::optional<std::string> Controller::drain(const std::string& host, Time now) {
  if (config_.restarts == 0) return "a job without --restarts cannot do without any of its hosts";
  std::vector<KeeperId> named;
  for (KeeperId id = 0; id < std::ssize(keepers_); ++id) {
    if (port_.is_called(id, host)) named.push_back(id);
  }
  if (named.empty()) return fmt::format("the job has no host '{}'", host);
  std::erase_if(named, [this](KeeperId id) { return keepers_[id].leave != Leave::kNone; });
  if (named.empty()) return "";
  if (std::string refusal = reason_to_refuse_drain(named, now); !refusal.empty()) return refusal;
  Drain& asked = drains_.try_emplace(host, Drain{now}).first->second;
  const std::optional<std::string> reason = reason_for_drain_to_wait(named, asked.asked_at, now);
  if (!is_running_ && reason.value_or("").empty()) await_more_drains(now);
  if (reason) {
    if (!reason->empty()) asked.why_it_waits = *reason;
    return std::nullopt;
  }
  for (const KeeperId id : named) {
    on_leave(id, Leave::kDrained, now);
    port_.send_away(id);
  }
  port_.say(fmt::format("draining {}", host));
  return "";
}

// Hosts that leave together then cost one restart.
void Controller::await_more_drains(Time now) { begin_no_attempt_before(now + kPulseInterval / 2); }

std::string Controller::why_wish_waits(const Wish& wish) const {
  const auto asked = drains_.find(wish.drained_host);
  return asked == drains_.end() ? "" : asked->second.why_it_waits;
}

}  // namespace sluice
