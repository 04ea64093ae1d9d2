// The group of a communicator as its collectives see it: who is in it, and where they run.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/wrapping.h"
#include "protocol/common/envelope.h"
#include "protocol/common/job_shape.h"
#include "protocol/rank/bulletin/bulletins.h"
#include "protocol/rank/collective/reducing/length_forecast.h"
#include "protocol/rank/collective/tuning.h"

namespace sluice {
class Mailbox;
}

namespace sluice::collective {

// Consecutive ranks of a team.
struct RankRange {
  int first;
  int end;

  int size() const { return end - first; }
  bool contains(int rank) const { return first <= rank && rank < end; }
};

// Which operation of a team this is. All members agree on it.
struct Serial {
  Tag tag = 0;               // of its messages
  std::uint32_t number = 0;  // it counts the operations of the team, or of its series, and wraps
  Stamp history = 0;         // of the calls that led to it, which a member's mistake can alter
};

struct CarrierPlan;

// What all ranks of a team have agreed on.
struct CarriersTerms {
  Duration round_trip{};
  bool all_can_carry = false;  // all spin, and have their seats
};

// What a team has learnt from its blocking short allreduces. See reducing/carrying.h.
struct RepeatedSums {
  int count = 0;
  SeatHold seat;  // among the carriers of this site
  CarriersTerms terms;
  std::shared_ptr<const CarrierPlan> plan;
  std::shared_ptr<Mailbox> mailbox;  // if this rank has partners in the plan
  bool has_met_partners = false;
  LengthForecast forecast;
};

// In this folder a plain `int` rank counts within the team; a RankId counts within the job.
class Team {
 public:
  // `context` is odd.
  Team(const JobShape& shape, int size, std::function<RankId(int)> job_rank, int self,
       ContextId context, const Tuning& tuning = {});
  // `members` is borrowed; if it is empty, the team is the whole job.
  Team(const JobShape& shape, std::span<const RankId> members, int self, ContextId context,
       const Tuning& tuning = {});

  int size() const { return site_starts_.back(); }
  int self() const { return self_; }
  RankId job_rank(int rank) const { return job_rank_(rank); }
  ContextId context() const { return context_; }
  const Tuning& tuning() const { return tuning_; }
  void set_round_trip(Duration round_trip) { tuning_.round_trip = round_trip; }

  // A site is a run of consecutive ranks on one machine. Usually a machine has just one.
  int sites() const { return static_cast<int>(site_starts_.size()) - 1; }
  RankRange site(int index) const { return {site_starts_[index], site_starts_[index + 1]}; }
  int site_of(int rank) const;
  int widest_site() const { return widest_site_; }
  bool has_equal_sites() const { return size() / sites() == widest_site_; }
  int own_site() const { return own_site_; }

  // Makes this the team of an intercommunicator, whose two sides are the ranks below `boundary` and
  // the rest.
  void divide(const JobShape& shape, int boundary);
  bool is_divided() const { return side_ != nullptr; }
  // Neither divided nor a side.
  bool is_plain() const { return !is_divided() && !is_side_; }
  RankRange own_side() const { return side_range(self_ < boundary_); }
  RankRange other_side() const { return side_range(self_ >= boundary_); }
  // This rank's side, as a team of its own.
  const Team& side() const { return *side_; }

  // Has the team use bulletins, if it is on one machine and a hall is free. All members must call
  // this or none, and last, since it cannot be taken back. False if the halls are damaged.
  [[nodiscard]] bool take_seat(Bulletins& bulletins);
  Seat* seat() const { return seat_.get(); }

  // So far above an operation's tag lies a second one of its own. A series has none.
  static constexpr std::uint32_t kSecondTags = 1U << 29;
  static bool is_of_a_series(Tag tag) { return tag >= static_cast<Tag>(kTagsOfEachKind); }

  // Members start their operations in the same order, so they agree on these numbers.
  Serial next_operation() {
    const std::uint32_t number = operations_++;
    return {static_cast<Tag>(number % kSecondTags), number, history_};
  }
  // For the newest operation, if it has not begun and never will.
  void take_back_operation() { --operations_; }
  // For a persistent collective: the first of a series of operations that run one after another.
  // They share a tag that nothing else will ever have, so they need no order relative to the team's
  // other operations. Members reserve their series in the same order.
  Serial reserve_series() {
    SLUICE_CHECK(has_series_left());
    return {static_cast<Tag>(kTagsOfEachKind + series_++), 0, history_};
  }
  std::uint32_t series_reserved() const { return series_; }
  bool has_series_left() const { return series_ < kTagsOfEachKind; }
  // Passes over numbers that the other members have used without this one.
  void skip(std::uint32_t operations, std::uint32_t series) {
    operations_ += operations;
    series_ += series;
  }
  // For the operations and series from now on.
  void set_history(Stamp history) { history_ = history; }

  // Whether an uneven alltoall shortly before this operation had many long blocks, or a rank with
  // work for parcels. Only blocking operations may use these, since only they end in the same
  // order on all members.
  bool was_dense_before(std::uint32_t number) const { return is_recent(last_dense_, number); }
  bool was_busy_before(std::uint32_t number) const { return is_recent(last_busy_, number); }
  void note_dense(std::uint32_t number) const { last_dense_ = number; }
  void note_busy(std::uint32_t number) const { last_busy_ = number; }
  RepeatedSums& sums() const { return sums_; }

 private:
  static constexpr std::uint32_t kTagsOfEachKind = 1U << 30;

  bool is_recent(std::optional<std::uint32_t> earlier, std::uint32_t number) const {
    return earlier && number - *earlier < tuning_.run_ahead;
  }
  RankRange side_range(bool lower) const {
    return lower ? RankRange{0, boundary_} : RankRange{boundary_, size()};
  }

  std::function<RankId(int)> job_rank_;
  int self_;
  ContextId context_;
  Tuning tuning_;
  std::vector<int> site_starts_;  // and the team's size
  int own_site_;
  int widest_site_ = 0;
  int boundary_ = 0;
  bool is_side_ = false;
  std::unique_ptr<const Team> side_;
  std::uint32_t operations_ = kCounterOrigin;
  SeatHold seat_;
  std::uint32_t series_ = 0;
  Stamp history_ = 0;
  mutable std::optional<std::uint32_t> last_dense_;
  mutable std::optional<std::uint32_t> last_busy_;
  mutable RepeatedSums sums_;
};

}  // namespace sluice::collective
