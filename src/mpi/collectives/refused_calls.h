// Keeps a rank in step with the others after a collective call has been refused before it began,
// for its arguments or for want of memory.
//
// The others may have made that call, and the ranks match their messages by counting collectives.
// If the program calls the same function again, that is taken for a second attempt, and gets the
// same number. If it goes on to another, the refused call counts as made, so that what the others
// sent for it can match nothing.
#pragma once

#include <string_view>
#include <utility>

#include "protocol/rank/collective/team.h"

namespace sluice::mpi {

// It needs no lock, since a program makes one collective call at a time on a communicator.
class RefusedCalls {
 public:
  // Before the arguments are looked at. The call is held to be refused until on_accepted().
  void on_call(const char* function) {
    count_unless_repeated_by(function);
    function_ = function;
    ++attempts_;
  }

  // Before the call takes its number from the team.
  void catch_up(const char* function, collective::Team& team) {
    count_unless_repeated_by(function);
    team.skip(std::exchange(skipped_operations_, 0), std::exchange(skipped_series_, 0));
  }

  // After catch_up(): whether the program itself has called the collective.
  bool has_open_call() const { return attempts_ > 0; }
  void on_accepted() { attempts_ = 0; }

 private:
  static std::string_view in_int_form(std::string_view function) {
    return function.substr(0, function.size() - (function.ends_with("_c") ? 2 : 0));
  }

  void count_unless_repeated_by(const char* function) {
    if (attempts_ == 0 || function == function_) return;
    const std::string_view refused = in_int_form(function_);
    if (refused == in_int_form(function)) return;
    (refused.ends_with("_init") ? skipped_series_ : skipped_operations_) +=
        std::exchange(attempts_, 0);
  }

  const char* function_ = nullptr;
  std::uint32_t attempts_ = 0;  // at it, in a row
  std::uint32_t skipped_operations_ = 0;
  std::uint32_t skipped_series_ = 0;
};

}  // namespace sluice::mpi
