#include "mpi/collectives/call_history.h"

#include <utility>

#include "protocol/rank/collective/stamp.h"

namespace sluice::mpi {
namespace {

// Ranks may mix the forms of a function that differ only in their counts' width, or in hints.
Stamp stamp_of(std::string_view function) {
  for (const std::string_view form : {"_c", "_with_info"}) {
    if (function.ends_with(form)) function.remove_suffix(form.size());
  }
  std::uint64_t letters = 0;
  for (const char letter : function) letters = letters * 31 + letter;
  return collective::stamped(0, letters);
}

}  // namespace

void CallHistory::on_call(std::string_view function, CallKind kind) {
  const Stamp called = stamp_of(function);
  if (has_open_call() && called != function_) give_up_refused_call();
  is_in_doubt_ |= state_ == State::kOpen;
  state_ = State::kOpen;
  kind_ = kind;
  function_ = called;
}

void CallHistory::on_no_memory(std::string_view function, CallKind kind) {
  if (state_ == State::kOpen && stamp_of(function) == function_) {
    state_ = State::kToBeRepeated;
  } else if (kind == CallKind::kConstructor) {
    on_call(function, kind);  // the others may have finished it, so a second attempt is in doubt
  }
}

void CallHistory::catch_up(collective::Team& team) {
  team.skip(std::exchange(skipped_operations_, 0), std::exchange(skipped_series_, 0));
  team.set_history(stamp());
}

void CallHistory::on_accepted() {
  earlier_calls_ = stamp();
  state_ = State::kAccepted;
  is_in_doubt_ = false;
}

Stamp CallHistory::stamp() const {
  if (!has_open_call()) return earlier_calls_;
  return collective::stamped(earlier_calls_, function_ + (is_in_doubt_ ? 1 : 0));
}

// All attempts count as one call, which the others have made, unless they could not have.
void CallHistory::give_up_refused_call() {
  is_in_doubt_ = false;
  if (kind_ != CallKind::kConstructor) {
    earlier_calls_ = stamp();
    ++(kind_ == CallKind::kSeries ? skipped_series_ : skipped_operations_);
  }
  state_ = State::kAccepted;
}

}  // namespace sluice::mpi
