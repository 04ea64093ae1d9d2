// How `sluice status` finds the agents on its own host. Each listens on an abstract Unix socket,
// which leaves nothing behind, and both ends ask the kernel whether the other is the same user.
#pragma once

#include <map>
#include <string>

#include "launch/net/secure_connection.h"
#include "protocol/job_settings.h"

namespace sluice::launch {

// It is the kernel's word that counts there, so the framing's key is no secret.
inline constexpr Key kLocalKey{};

// Eight digits that are the same on all of a job's machines, and say nothing about its key.
std::string job_id_of(const JobKey& key);

// These give no descriptor if they fail.
os::FileDescriptor listen_for_status(const std::string& job_id, NodeId self);
os::FileDescriptor call_for_status(const std::string& job_id, NodeId node);

// The machines of each of this user's jobs that seem to be here, in order.
std::map<std::string, std::vector<NodeId>> find_local_jobs();

}  // namespace sluice::launch
