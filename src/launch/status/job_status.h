// A snapshot of the job, as `sluice status --json` gives it and as the deadlock notice tells it.
#pragma once

#include "launch/report/report.h"
#include "protocol/agent/status/job_snapshot.h"

namespace sluice::launch {

// The report's fields so far, and then what is happening now.
Json job_status(const Report& so_far, const JobSnapshot& snapshot);

// What the snapshot says about the remedy, in one line.
std::string deadlock_advice(const JobSettings& job, const JobSnapshot& snapshot);

}  // namespace sluice::launch
