// Fetches a job's status. Everything here throws LaunchError with a line for the user.
#pragma once

#include "launch/report/report.h"
#include "launch/run_options.h"
#include "launch/status/status_socket.h"

namespace sluice::cli {

// The id of this user's only job on this host, or of the only one that begins with `wanted`.
std::string choose_local_job(const std::string& wanted);

// None if the job is no longer there.
std::optional<launch::Json> ask_local_job(const std::string& job_id, launch::StatusDetail detail);
std::optional<launch::Json> ask_remote_job(const launch::HostAndPort& address,
                                           const std::string& secret, launch::StatusDetail detail);

}  // namespace sluice::cli
