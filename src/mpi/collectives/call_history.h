// The collective calls that this rank has made on a communicator, including those that were refused
// before they began.
//
// Ranks match their messages by counting collectives, and a rank that is refused cannot know
// whether the others were. So it guesses whether the call counts, and sums up its calls and guesses
// in a stamp that all its messages bear. A wrong guess then gives errors, and not another call's
// data. docs/collectives.md has the rules.
#pragma once

#include <string_view>

#include "mpi/collectives/stray_calls.h"
#include "protocol/rank/collective/team.h"

namespace sluice::mpi {

enum class CallKind : std::uint8_t {
  kOperation,    // blocking or nonblocking
  kSeries,       // persistent
  kConstructor,  // of a communicator; no rank can finish one that another was refused
};

// It needs no lock, since a program makes one collective call at a time on a communicator.
class CallHistory {
 public:
  // The call has no valid communicator.
  static void on_stray_call(std::string_view function);
  // Before the arguments are looked at. The call is held to be refused until on_accepted().
  void on_call(std::string_view function, CallKind kind);
  // The call has failed with MPI_ERR_NO_MEM.
  void on_no_memory(std::string_view function, CallKind kind);
  // Before the call takes its number from the team.
  void catch_up(collective::Team& team);
  void on_accepted();

  // Whether the program itself has called what is about to begin.
  bool has_open_call() const { return is_open_; }
  // Of all calls, up to the newest.
  Stamp stamp() const;
  // Of the newest call.
  std::uint64_t function_hash() const { return function_hash_; }

 private:
  void give_up_refused_call();

  // Of the newest call.
  bool is_open_ = false;
  CallKind kind_ = CallKind::kOperation;
  const char* name_ = nullptr;
  std::uint64_t function_hash_ = 0;
  Stamp function_ = 0;
  // Of the same function just before it, or of any constructors before a constructor. Each may have
  // been an attempt at this call or a call of its own, so only equal counts are sure to be in step.
  std::uint32_t refusals_ = 0;
  StrayCalls strays_;

  Stamp earlier_calls_ = 0;
  std::uint32_t skipped_operations_ = 0;
  std::uint32_t skipped_series_ = 0;
};

}  // namespace sluice::mpi
