// The file that `--report` asks for. docs/launching.md lists its fields.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/control/job_totals.h"
#include "protocol/control/recovery_log.h"
#include "protocol/control/verdict.h"

namespace sluice::launch {

struct Measurements {
  JobTotals totals;
  RecoveryLog recoveries;
};

struct Report {
  JobSettings job;
  std::vector<std::string> host_names;  // by machine
  Duration elapsed{};
  int exit_code = 0;
  std::optional<Verdict> verdict;
  std::optional<Measurements> measurements;  // none if machine 0's agent died with them
};

std::string report_json(const Report& report);

// Both throw LaunchError. A reader of the file sees the old report or the new one, never a part.
void check_report_path(const std::string& path);
void write_report(const std::string& path, const Report& report);

}  // namespace sluice::launch
