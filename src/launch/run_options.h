// What the user asked `sluice run` or `mpiexec` for.
#pragma once

#include <algorithm>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "protocol/common/job_settings.h"
#include "protocol/common/start_timeout.h"

namespace sluice::launch {

inline constexpr int kExitFailure = 1;
inline constexpr int kExitBadUsage = 2;
inline constexpr int kExitNoProgram = 127;

// The job cannot start. The text is one line, and says what to change.
struct LaunchError : std::runtime_error {
  explicit LaunchError(const std::string& line, int exit_code = kExitFailure)
      : std::runtime_error(line), exit_code(exit_code) {}
  int exit_code;
};

inline int exit_code_for(const std::exception& error) {
  const auto* refusal = dynamic_cast<const LaunchError*>(&error);
  return refusal ? refusal->exit_code : kExitFailure;
}

[[noreturn]] inline void refuse_usage(const std::string& line) {
  throw LaunchError(line, kExitBadUsage);
}

enum class Library : std::uint8_t {
  kSluice,
  kSystem,  // the MPICH that the program was built with
};

enum class OnDeadlock : std::uint8_t { kWarn, kAbort };

enum class BindTo : std::uint8_t { kCore, kNuma, kNone };

struct HostAndPort {
  std::string host;
  std::uint16_t port = 0;
};

struct JoinOptions {
  std::string host;
  std::uint16_t port = 0;  // 0: machine 0 takes any that is free
  NodeId self = 0;
  std::string secret;
  std::vector<std::string> other_hosts;  // more addresses of machine 0, to be tried in turn
  bool is_by_invitation = false;         // through another launcher; the user gave no --join
  std::string job_name;                  // empty if the commands tell one job from another
};

// One of the job's programs, which MPI calls an application context. There are two in
// `mpiexec -n 2 a : -n 3 b`.
struct AppContext {
  RankId first_rank = 0;                 // it has the ranks up to the next application's first
  std::vector<std::string> command;      // the program and its arguments
  std::vector<std::string> environment;  // NAME=VALUE, on top of the job's
  std::string directory;                 // empty for our own
};

// The command line fills this in and checks it. It does not change once the job has begun, and most
// of the launcher holds a reference to it.
struct RunOptions {
  JobSettings job;
  Library library = Library::kSluice;
  std::vector<AppContext> applications;
  std::vector<std::string> environment;  // NAME=VALUE for the ranks, on top of our own
  std::string report_path;               // empty for none
  std::string interface;                 // for the links; empty for the one that reaches machine 0
  Duration grace = std::chrono::seconds(10);
  bool local_nodes = false;    // every machine of the job is a process here
  bool is_below_srun = false;  // that of a `sluice run` which has spread itself over an allocation
  std::optional<JoinOptions> join;
  std::optional<HostAndPort> metrics;
  OnDeadlock on_deadlock = OnDeadlock::kWarn;
  std::optional<BindTo> bind_to;  // by default it depends on whether the ranks fill the cores
  std::optional<Duration> join_timeout;

  // The rank's MPI_APPNUM, which is an index into `applications`.
  int application_of(RankId rank) const {
    const auto next = std::ranges::upper_bound(applications, rank, {}, &AppContext::first_rank);
    return static_cast<int>(next - applications.begin()) - 1;
  }

  // The limit for the join, and then once more for the links.
  Duration start_timeout() const {
    return join_timeout.value_or(default_start_timeout(job.shape.nodes));
  }
};

}  // namespace sluice::launch
