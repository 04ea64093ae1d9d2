// Folds thousands of ranks into a few groups of the same state, and names the odd ones out.
#pragma once

#include "launch/report/report.h"
#include "protocol/agent/status/job_snapshot.h"

namespace sluice::launch {

// The largest group first. docs/operating.md lists the fields.
Json group_ranks(const JobSnapshot& snapshot, const Report& job);

// A line for each group, and for each rank that it names.
std::string describe_groups(const Json& groups);

}  // namespace sluice::launch
