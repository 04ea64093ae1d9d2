#include "launch/status/observatory.h"

#include <fmt/format.h>

#include "launch/status/job_status.h"
#include "launch/status/local_socket.h"
#include "launch/status/rank_groups.h"
#include "os/clock.h"
#include "protocol/status/standstill.h"

namespace sluice::launch {

Observatory::Observatory(const Launch& launch, const Place& place, Machine& machine,
                         os::EventLoop& loop)
    : launch_(launch), place_(place), machine_(machine), began_(os::now()) {
  // Another user can take the name first, which must not stop the job.
  if (os::FileDescriptor listener = listen_locally(place_.job_id, place_.self)) {
    const auto on_message = [this](Door::Caller caller, const Message& request) {
      on_request(*local_door_, caller, request);
    };
    local_door_.emplace(loop, std::move(listener), kLocalKey, 0,
                        Door::Handlers{on_message, [](Door::Caller) {}});
  }
  if (place_.self == 0 && launch.options.metrics) {
    metrics_.emplace(loop, listen_for_metrics(*launch.options.metrics), [this] {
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
  if (last_figures_ && os::now() >= figures_due_) {
    last_figures_->store(machine_.totals(), machine_.recoveries().figures());
    figures_due_ = os::now() + std::chrono::seconds(1);
  }
  if (const std::unique_ptr<JobPicture> picture = machine_.take_picture()) {
    for (const Request& request : std::exchange(waiting_, {})) {
      answer(request, status_from(*picture, request.detail));
    }
    if (place_.self == 0 && picture->proves_deadlock()) announce_deadlock(*picture);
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
  return {.job = launch_.options.job,
          .host_names = place_.host_names,
          .elapsed = os::now() - began_,
          .verdict = machine_.verdict()};
}

Json Observatory::status_from(const JobPicture& picture, StatusDetail detail) const {
  Report report = report_so_far();
  Measurements& measured = report.measurements.emplace(picture.totals(), picture.recoveries);
  // Machine 0 still has what the silent ones last told it.
  if (place_.self == 0 && !picture.silent_machines().empty()) measured.totals = machine_.totals();
  if (detail == StatusDetail::kFull) {
    measured.pool_history = machine_.pool_history();
  } else if (measured.recoveries) {
    measured.recoveries = RecoveryAccount{measured.recoveries->figures};
  }
  return job_status(report, picture);
}

Json Observatory::status_without_survey() const {
  Report report = report_so_far();
  if (place_.self == 0) report.measurements = measurements();
  Json status = job_status(report, {});
  status["state"] = machine_.verdict() ? "failed" : "ending";
  return status;
}

void Observatory::answer(const Request& request, Json status) const {
  if (!request.door->is_inside(request.caller)) return;
  status["job"] = place_.job_id;
  status["program"] = launch_.options.command.front();
  SecureConnection& connection = request.door->connection(request.caller);
  connection.send({{kStatusTextKey, status.dump(-1, ' ', false, Json::error_handler_t::replace)}});
  connection.hang_up();
}

void Observatory::announce_deadlock(const JobPicture& picture) {
  if (std::exchange(has_announced_deadlock_, true)) return;
  const JobSettings& job = launch_.options.job;
  const bool aborts = launch_.options.on_deadlock == OnDeadlock::kAbort;
  const std::string advice = deadlock_advice(job, picture);
  launch_.console.say(fmt::format(
      "deadlock: every rank has been blocked for {} s with nothing in flight; {}\n{}{:8}{}",
      kDeadlockAfter / std::chrono::seconds(1), advice,
      describe_groups(group_ranks(picture, job.shape, place_.host_names)), "",
      aborts ? "Ending the job, as --on-deadlock abort asks."
             : "The job is left as it is; --on-deadlock abort would end it."));
  if (aborts) machine_.fail("deadlock: " + advice, kExitFailure, os::now());
}

}  // namespace sluice::launch
