// Machine 0 writes the report. If it is lost, machine 1 writes one with the cause and no figures,
// so that an earlier job's report is not taken for this one's.
#pragma once

#include <filesystem>
#include <future>
#include <optional>

#include "launch/run_options.h"
#include "protocol/control/verdict.h"

namespace sluice::launch {

// Who speaks for a failed job: machine 0, or machine 1 if machine 0 is what failed.
inline NodeId announcer_of(const Verdict& verdict, const JobShape& shape) {
  return shape.nodes > 1 && verdict.cause.starts_with("machine 0 ") ? 1 : 0;
}

// Make it as the job begins.
class ReportDeputy {
 public:
  ReportDeputy(const RunOptions& options, NodeId self);

  // Not if the file has changed: machine 0 may only be cut off, and share our file system.
  // This may wait for the file server.
  bool must_write(const std::optional<Verdict>& verdict) const;

 private:
  std::filesystem::file_time_type last_change() const;

  const RunOptions& options_;
  const bool is_deputy_;
  // Found by another thread, since the file server may be slow and the job's links are waiting.
  std::shared_future<std::filesystem::file_time_type> change_before_job_;
};

}  // namespace sluice::launch
