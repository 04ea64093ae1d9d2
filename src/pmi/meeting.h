// How ranks that another launcher has started meet their agent. docs/launching.md tells the story.
#pragma once

#include <string>

#include "pmi/client.h"
#include "protocol/common/job_shape.h"

namespace sluice::pmi {

// A machine's first rank runs `sluice agent` with these descriptors, the mapping, and its own name.
inline constexpr const char* kAgentCommand = "agent";
inline constexpr const char* kMappingVariable = "SLUICE_PROCESS_MAPPING";
inline constexpr const char* kProgramVariable = "SLUICE_PROGRAM";
inline constexpr const char* kWasStoppedVariable = "SLUICE_WAS_STOPPED";  // 1 if before MPI_Init
inline constexpr int kFirstRankSocket = 3;
inline constexpr int kLentLauncherSocket = 4;

// A program runs `sluice sentinel` as it loads the library. That gets a socket to the program and,
// under PMI-1, the launcher's socket, with the same numbers as an agent does.
inline constexpr const char* kSentinelCommand = "sentinel";
inline constexpr const char* kLauncherVariable = "SLUICE_LAUNCHER";  // its process
inline constexpr char kHasCalledLauncher = 'C';
inline constexpr char kDismissal = 'D';
inline constexpr char kIsExiting = 'E';  // followed by the low byte of the code

// Under srun, a rank below a wrapper runs `sluice guard` if it loses its agent. That is told the
// launcher's process too, and whether it may stop a wrapper that it cannot trace.
inline constexpr const char* kGuardCommand = "guard";
inline constexpr const char* kMayStopVariable = "SLUICE_MAY_STOP_WRAPPER";

// Under a PMIx launcher each rank first runs `sluice pmix-bridge`, and speaks PMI-1 to that.
inline constexpr const char* kBridgeCommand = "pmix-bridge";
inline constexpr int kBridgeSocket = 3;
// `sluice run` only poses as a PMIx launcher, to catch other MPI libraries. This is how ours knows.
inline constexpr const char* kPosedNamespacePrefix = "sluice-";
// A copy of the PMI_PORT at which `sluice run` poses, which tells it from another launcher's.
inline constexpr const char* kOwnPortVariable = "SLUICE_PMI_PORT";

// The others find the name of the agent's socket under this key, after these barriers.
inline std::string agent_key(NodeId node) { return "sluice-agent-" + std::to_string(node); }
inline int barrier_count(const JobShape& shape) { return shape.nodes > 1 ? 2 : 1; }

// The first rank is told the agent's pid at once.
// On the agent's socket, a rank sends its RankId and then its output streams, and is answered with
// the segment and the agent's doorbell, and then the agent's pid. It ends its side when it
// finalizes or dies. The agent's last byte says that all is done.
inline constexpr char kFarewell = 'F';
inline constexpr char kFarewellInShutdown = 'S';   // the ranks have finalized, but must not succeed
inline constexpr char kFarewellAtTimeLimit = 'T';  // likewise
inline constexpr char kFarewellAtStop = 'U';       // likewise

// Ends a job that cannot start, with one line. Many processes may have the same to say. Only one
// on each host does, and hosts cannot agree before the job has started. So the higher their `turn`,
// the longer they leave the launcher to kill them first.
[[noreturn]] void refuse_job(const Client& launcher, int turn, const std::string& line,
                             int exit_code = 1);
[[noreturn]] void refuse_job(const Client& launcher, const ProcessLost& loss);

}  // namespace sluice::pmi
