// How `sluice status` finds the agents on its own host. Each listens on an abstract Unix socket,
// which leaves nothing behind, and both ends ask the kernel whether the other is the same user.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "launch/net/keys.h"
#include "os/file_descriptor.h"
#include "protocol/common/job_settings.h"

namespace sluice::launch {

// A request is the same here and at the join's port. The answer has kStatusTextKey or kRefusalKey.
inline constexpr const char* kStatusKey = "status";  // its value is a StatusDetail
// Holds the answer as JSON text, whose fields keep their order.
inline constexpr const char* kStatusTextKey = "json";
inline constexpr const char* kDrainedHostKey = "drain";
inline constexpr const char* kWaitKey = "waits";  // why; the answer to the wish comes later
inline constexpr const char* kGrantKey = "granted";
inline constexpr const char* kExitCodeKey = "exit code";
// In place of an exit code, which under another launcher only that one learns.
inline constexpr int kEndedAtFinalize = -1;

// A job may be older than the command that asks it, so these keep their numbers.
enum class StatusDetail : std::uint8_t {
  kIdentity,  // which job this is, with no status poll
  kBrief,     // without the report's long lists
  kFull,
  kStacks,  // as kBrief, with the stacks of all ranks
  kEnd,     // an empty answer now, and kExitCodeKey when the job has ended
  kWish,    // with kDrainedHostKey, which is empty for a stop; kGrantKey in the answer grants it
};

inline constexpr Duration kTimeForStacks = std::chrono::seconds(10);  // at most

// It is the kernel's word that counts there, so the framing's key is no secret.
inline constexpr Key kLocalKey{};

// Eight digits that are the same on all of a job's machines, and say nothing about its key.
std::string job_id_of(const JobKey& key);

// In place of a machine: the front or a keeper, which outlives the agents and knows the exit code.
inline constexpr NodeId kKeeperOfHost = -1;

// These give no descriptor if they fail.
os::FileDescriptor listen_for_status(const std::string& job_id, NodeId self);
os::FileDescriptor call_for_status(const std::string& job_id, NodeId node);

// The machines of each of this user's jobs that seem to be here, in order. A job of which
// only the front or a keeper is here, as between two attempts, has none.
std::map<std::string, std::vector<NodeId>> find_local_jobs();

}  // namespace sluice::launch
