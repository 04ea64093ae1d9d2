// A survey's picture, as `sluice status --json` gives it and as the deadlock notice tells it.
#pragma once

#include "launch/report/report.h"
#include "protocol/status/job_picture.h"

namespace sluice::launch {

// The report's fields so far, and then what is happening now.
Json job_status(const Report& so_far, const JobPicture& picture);

// What the picture says about the remedy, in one line.
std::string deadlock_advice(const JobSettings& job, const JobPicture& picture);

}  // namespace sluice::launch
