#include "launch/status/observatory.h"

#include <fmt/format.h>

#include "launch/status/job_status.h"
#include "launch/status/rank_groups.h"
#include "launch/status/status_socket.h"
#include "os/clock.h"
#include "protocol/status/standstill.h"

namespace sluice::launch {

Observatory::Observatory(const RunOptions& options, Speaker say, Machine& machine,
                         os::EventLoop& loop)
    : options_(options),
      say_(std::move(say)),
      machine_(machine),
      self_(machine.config().self),
      job_id_(job_id_of(machine.config().key)),
      began_(os::now()) {
  // Another user can take the name first, which must not stop the job.
  if (os::FileDescriptor listener = listen_for_status(job_id_, self_)) {
    const auto on_message = [this](Door::Caller caller, const Message& request) {
      on_request(*local_door_, caller, request);
    };
    local_door_.emplace(loop, std::move(listener), kLocalKey, 0,
                        Door::Handlers{on_message, [](Door::Caller) {}});
  }
  if (self_ == 0 && options.metrics) {
    metrics_.emplace(loop, listen_for_metrics(*options.metrics), [this] {
      Report report = report_so_far();
      report.measurements = {machine_.totals(), RecoveryAccount{machine_.recoveries().figures()}};
      return metrics_text(report);
    });
  }
}

void Observatory::on_request(Door& door, Door::Caller caller, const Message& request) {
  const Request asked{&door, caller, request.at(kStatusKey).get<StatusDetail>()};
  if (asked.detail == StatusDetail::kIdentity) return answer(asked, report_fields(report_so_far()));
  waiting_.push_back(asked);
  machine_.survey(os::now());
}

void Observatory::turn() {
  if (self_ == 0 && start_notice_.take_turn(os::now())) announce_awaited_links();
  if (on_figures_ && os::now() >= figures_due_) {
    on_figures_(machine_.totals(), machine_.recoveries().figures());
    figures_due_ = os::now() + std::chrono::seconds(1);
  }
  if (const std::unique_ptr<JobPicture> picture = machine_.take_picture()) {
    for (const Request& request : std::exchange(waiting_, {})) {
      answer(request, status_from(*picture, request.detail));
    }
    if (self_ == 0 && picture->proves_deadlock()) announce_deadlock(*picture);
  } else if (!waiting_.empty() && machine_.has_ended()) {
    for (const Request& request : std::exchange(waiting_, {})) {
      answer(request, status_without_survey());
    }
  }
}

Measurements Observatory::measurements() const {
  return {machine_.totals(), machine_.recoveries().account(), machine_.pool_history()};
}

Report Observatory::report_so_far() const {
  return {.job = options_.job,
          .host_names = machine_.config().host_names,
          .world_ranks = machine_.config().world_ranks,
          .elapsed = os::now() - began_,
          .verdict = machine_.verdict()};
}

Json Observatory::status_from(const JobPicture& picture, StatusDetail detail) const {
  Report report = report_so_far();
  Measurements& measured =
      report.measurements.emplace(Measurements{picture.totals(), picture.recoveries});
  // Machine 0 still has what the silent ones last told it.
  if (self_ == 0 && !picture.silent_machines().empty()) measured.totals = machine_.totals();
  if (detail == StatusDetail::kFull) {
    measured.pool_history = machine_.pool_history();
  } else if (measured.recoveries) {
    measured.recoveries = RecoveryAccount{measured.recoveries->figures};
  }
  return job_status(report, picture);
}

Json Observatory::status_without_survey() const {
  Report report = report_so_far();
  if (self_ == 0) report.measurements = measurements();
  Json status = job_status(report, {});
  status["state"] = machine_.verdict() ? "failed" : "ending";
  return status;
}

void Observatory::answer(const Request& request, Json status) const {
  if (!request.door->is_inside(request.caller)) return;
  status["job"] = job_id_;
  status["program"] = options_.applications.front().command.front();
  SecureConnection& connection = request.door->connection(request.caller);
  connection.send({{kStatusTextKey, status.dump(-1, ' ', false, Json::error_handler_t::replace)}});
  connection.hang_up();
}

void Observatory::announce_awaited_links() {
  constexpr std::size_t kMostNamed = 4;
  const StartProgress progress = machine_.start_progress(os::now());
  const std::vector<std::string>& hosts = machine_.config().host_names;
  const auto name = [&](NodeId node) {
    const bool is_known = static_cast<std::size_t>(node) < hosts.size();
    return fmt::format("machine {} ({})", node, is_known ? hosts[node] : "?");
  };
  std::vector<std::string> waits;
  for (const Leaders::Entry& entry : progress.longest_waits.entries()) {
    if (waits.size() == kMostNamed) break;
    const StartProgress::Wait wait = StartProgress::wait_in(entry);
    waits.push_back(fmt::format("{} waits for {}", name(wait.machine), name(wait.peer)));
  }
  if (waits.empty() || machine_.has_ended()) return;
  say_(start_notice_.line(fmt::format("{} of {} machines have all their links; {}",
                                      progress.machines_linked, options_.job.shape.nodes,
                                      fmt::join(waits, ", "))));
}

void Observatory::announce_deadlock(const JobPicture& picture) {
  if (std::exchange(has_announced_deadlock_, true)) return;
  const JobSettings& job = options_.job;
  const bool aborts = options_.on_deadlock == OnDeadlock::kAbort;
  const std::string advice = deadlock_advice(job, picture);
  say_(fmt::format(
      "deadlock: every rank has been blocked for {} s with nothing in flight; {}\n{}{:8}{}",
      kDeadlockAfter / std::chrono::seconds(1), advice,
      describe_groups(group_ranks(picture, report_so_far())), "",
      aborts ? "Ending the job, as --on-deadlock abort asks."
             : "The job is left as it is; --on-deadlock abort would end it."));
  if (aborts) machine_.fail("deadlock: " + advice, kExitFailure, os::now());
}

}  // namespace sluice::launch
