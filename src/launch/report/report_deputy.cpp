#include "launch/report/report_deputy.h"

#include "launch/report/report.h"

namespace sluice::launch {

// With `--local-nodes` the launcher outlives machine 0, and has figures too.
ReportDeputy::ReportDeputy(const RunOptions& options, NodeId self)
    : options_(options),
      is_deputy_(self == 1 && !options.local_nodes && !options.report_path.empty()) {
  if (is_deputy_)
    change_before_job_ = std::async(std::launch::async, [this] { return last_change(); });
}

bool ReportDeputy::must_write(const std::optional<Verdict>& verdict) const {
  if (!is_deputy_) return false;
  const std::filesystem::file_time_type before = change_before_job_.get();  // joins its thread
  return verdict && announcer_of(*verdict, options_.job.shape) == 1 &&
         !is_stream(options_.report_path) && last_change() == before;
}

std::filesystem::file_time_type ReportDeputy::last_change() const {
  std::error_code missing;  // then the answer is always the same
  return std::filesystem::last_write_time(options_.report_path, missing);
}

}  // namespace sluice::launch
