// An operation's use of its team's bulletins. It is to them what Transfers is to messages.
#pragma once

#include "protocol/rank/collective/operation.h"
#include "protocol/rank/collective/stamp.h"

namespace sluice::collective {

// It may be made only if Operation::can_meet(). Await turn() first, and call end() last. In each
// round, await room() before post(). A note may be read until the rank leaves its round.
class Meeting {
 public:
  using RankSet = Seat::RankSet;

  struct [[nodiscard]] Wait {
    bool is_over;

    bool await_ready() const { return is_over; }
    void await_suspend(std::coroutine_handle<>) const {}
    void await_resume() const {}
  };

  explicit Meeting(Operation& op) : op_(op), seat_(op.begin_meeting()) {}
  // Of only some ranks, which are then counted as in that seat. It needs no can_meet().
  Meeting(Operation& op, Seat& seat) : op_(op), seat_(op.begin_meeting(seat)) {}

  static RankSet only(int rank) { return RankSet{1} << rank; }
  static RankSet first(int ranks) { return ranks == 0 ? 0 : ~RankSet{0} >> (64 - ranks); }
  RankSet everyone() const { return first(op_.size()); }

  Wait turn() {
    op_.has_begun_ = true;
    return {seat_.await_turn(op_.visitor_)};
  }
  Wait room(std::size_t bytes) { return {seat_.await_room(bytes)}; }
  Wait notes(RankSet ranks) { return {seat_.await_notes(ranks)}; }
  Wait any_note(RankSet ranks) { return {seat_.await_any_note(ranks)}; }
  // Of the ranks that were awaited last.
  RankSet missing() const { return seat_.missing(); }

  Bytes draft() const { return seat_.room(); }
  // `length` is that of all that the rank has to tell, in this round and later ones.
  void post(std::uint64_t length) {
    seat_.post(length, op_.is_sound() ? op_.stamp_for(length) : kSpoiltStamp);
  }
  const Seat::Note& note(int rank) const { return seat_.note(rank); }
  // Notes a mismatch if there is one, and otherwise returns true.
  bool check_stamp(int rank) const {
    const Seat::Note& its = note(rank);
    const bool agrees = !its.is_missing && its.stamp == op_.stamp_for(its.length);
    if (!agrees) op_.note(Mismatch::kOtherStamp);
    return agrees;
  }

  void next_round() { seat_.next_round(); }
  void end() { seat_.leave_line(op_.visitor_); }

 private:
  Operation& op_;
  Seat& seat_;
};

}  // namespace sluice::collective
