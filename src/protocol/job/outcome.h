// How a job has ended, on one machine or on all.
#pragma once

#include "base/quantity.h"
#include "protocol/common/job_failure.h"

namespace sluice {

// EX_TEMPFAIL: the same job may well succeed on other machines.
inline constexpr std::int32_t kExitLostMachine = 75;
inline constexpr std::int32_t kExitTimeLimit = 124;  // as timeout(1) has it
inline constexpr std::int32_t kExitStopped = 143;    // as a shell has it for SIGTERM
constexpr bool is_code_of_a_stop(std::int32_t code) {
  return code == kExitStopped || code == kExitTimeLimit;
}
// In JobFailure::declared_by, for a failure that no agent knows of yet.
inline constexpr NodeId kDeclaredByLauncher = -1;

inline JobFailure launchers_failure(std::string cause, Blame blame = {},
                                    std::int32_t exit_code = 1) {
  return {kDeclaredByLauncher, exit_code, std::move(cause), blame};
}

inline JobFailure time_limit_failure(Duration limit) {
  return launchers_failure("the job has reached its --time-limit of " + format_duration(limit), {},
                           kExitTimeLimit);
}

inline constexpr const char* kStoppedByCommand = "the job was ended by sluice stop";
inline constexpr const char* kStoppedInGoodOrder =
    "the ranks were asked to stop, and have ended in good order; the job counts as unfinished";

inline JobFailure shutdown_failure(NodeId machine, const std::string& its_name) {
  return launchers_failure(its_name + " is shutting down", Blame::on_machine(machine));
}

struct Outcome {
  // From the mildest to the gravest.
  enum class Kind : std::uint8_t {
    kFinished,  // every rank has, with whatever exit code
    kSpoilt,    // they have ended, but were asked to, or some of their output or work may be lost
    kFailed,    // there was a job-fatal error
  };

  static Outcome spoilt(std::string cause, std::int32_t exit_code = 1) {
    return {Kind::kSpoilt, exit_code, std::move(cause)};
  }
  static Outcome of(const JobFailure& failure) {
    const bool has_lost_a_machine = failure.blame.kind == Blame::Kind::kMachine;
    return {Kind::kFailed, has_lost_a_machine ? kExitLostMachine : failure.exit_code, failure.cause,
            failure.blame, failure.declared_by};
  }

  JobFailure failure() const { return {declared_by, exit_code, cause, blame}; }

  // One machine that blames another may be the one that was cut off.
  bool is_blame_certain() const {
    return declared_by == kDeclaredByLauncher || declared_by == blame.machine;
  }

  // The first of the gravest stands, since the rest often follow from it. Only a failure replaces
  // an exit code that the program has chosen.
  void merge(const Outcome& later) {
    const std::int32_t first_code = exit_code != 0 ? exit_code : later.exit_code;
    if (later.kind > kind) *this = later;
    if (kind != Kind::kFailed) exit_code = first_code;
  }

  Kind kind = Kind::kFinished;
  std::int32_t exit_code = 0;
  std::string cause;  // unless it has finished
  Blame blame{};
  NodeId declared_by = kDeclaredByLauncher;
};

}  // namespace sluice
