#include "mpi/collectives/call_history.h"

#include <utility>

#include "protocol/rank/collective/stamp.h"

namespace sluice::mpi {
namespace {

// Ranks may mix the forms of a function that differ only in their counts' width, or in hints.
std::uint64_t hash_of(std::string_view function) {
  for (const std::string_view form : {"_c", "_with_info"}) {
    if (function.ends_with(form)) function.remove_suffix(form.size());
  }
  std::uint64_t letters = 0;
  for (const char letter : function) letters = letters * 31 + letter;
  return letters;
}

Stamp stamp_of(std::string_view function) { return collective::stamped(0, hash_of(function)); }

}  // namespace

void CallHistory::on_stray_call(std::string_view function) { StrayCalls::note(stamp_of(function)); }

void CallHistory::on_call(std::string_view function, CallKind kind) {
  // A function always passes the same text, and programs repeat their calls.
  if (std::exchange(name_, function.data()) != function.data()) function_hash_ = hash_of(function);
  const Stamp called = collective::stamped(0, function_hash_);
  // The others still wait in a refused constructor, and this rank may come round to it again.
  const bool are_both_constructors = kind_ == CallKind::kConstructor && kind == kind_;
  if (is_open_ && called != function_ && !are_both_constructors) give_up_refused_call();
  if (is_open_) ++refusals_;
  refusals_ += strays_.take(called);
  is_open_ = true;
  kind_ = kind;
  function_ = called;
}

void CallHistory::on_no_memory(std::string_view function, CallKind kind) {
  const bool was_refused = is_open_ && stamp_of(function) == function_;
  // The others may have finished it, so a second attempt is in doubt.
  if (kind == CallKind::kConstructor && !was_refused) on_call(function, kind);
}

void CallHistory::catch_up(collective::Team& team) {
  team.skip(std::exchange(skipped_operations_, 0), std::exchange(skipped_series_, 0));
  team.set_history(stamp());
}

void CallHistory::on_accepted() {
  earlier_calls_ = stamp();
  is_open_ = false;
  refusals_ = 0;
}

Stamp CallHistory::stamp() const {
  if (!is_open_) return earlier_calls_;
  return collective::stamped(earlier_calls_, function_ + refusals_);
}

// All attempts count as one call, which the others have made, unless they could not have.
void CallHistory::give_up_refused_call() {
  refusals_ = 0;
  if (kind_ != CallKind::kConstructor) {
    earlier_calls_ = stamp();
    ++(kind_ == CallKind::kSeries ? skipped_series_ : skipped_operations_);
  }
  is_open_ = false;
}

}  // namespace sluice::mpi
