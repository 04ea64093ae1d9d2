#include "launch/ending.h"

#include "os/clock.h"
#include "os/exit_status.h"

namespace sluice::launch {

void Countdown::kill_within(Duration grace) { kill_at_ = std::min(kill_at_, os::now() + grace); }

bool Countdown::advance(FunctionRef<void()> kill) {
  if (deadline() == kNever) return false;
  if (os::now() >= kill_at_) {
    kill();
    kill_at_ = kNever;
    leave_at_ = std::min(leave_at_, os::now() + kFarewellLimit);
  }
  return os::now() >= leave_at_;
}

NodeId announcer_of(const JobFailure& failure, const JobShape& shape) {
  return shape.nodes > 1 && failure.cause.starts_with("machine 0 ") ? 1 : 0;
}

// `--local-nodes` needs no deputy: its launcher outlives machine 0, and has figures too.
FinalReport::FinalReport(const RunOptions& options, NodeId self) : options_(options), self_(self) {
  if (self == 1 && !options.local_nodes && !options.report_path.empty()) {
    change_before_job_ = std::async(std::launch::async, [this] { return last_change(); });
  }
}

std::optional<std::string> FinalReport::write(const Report& report) const try {
  if (is_ours(report.failure)) write_report(options_.report_path, report);
  return std::nullopt;
} catch (const LaunchError& error) {
  return error.what();
}

// The deputy leaves a file alone that has changed during the job. Machine 0 may only be cut off
// from us, and may have written it on a file system that we share.
bool FinalReport::is_ours(const std::optional<JobFailure>& failure) const {
  if (!change_before_job_.valid()) return self_ == 0 && !options_.report_path.empty();
  const std::filesystem::file_time_type before = change_before_job_.get();  // joins its thread
  return failure && announcer_of(*failure, options_.job.shape) == self_ &&
         !is_stream(options_.report_path) && last_change() == before;
}

std::filesystem::file_time_type FinalReport::last_change() const {
  std::error_code missing;  // then the answer is always the same
  return std::filesystem::last_write_time(options_.report_path, missing);
}

std::string interruption_cause(int signal) {
  return "sluice run was interrupted by " + os::signal_name(signal);
}

std::string forwarder_death_cause(int wait_status) {
  return "the process that forwards the ranks' output " + os::describe_exit(wait_status);
}

int shell_exit_code(int code) {
  return code != 0 && (code & 0xff) == 0 ? kExitFailure : code & 0xff;
}

}  // namespace sluice::launch
