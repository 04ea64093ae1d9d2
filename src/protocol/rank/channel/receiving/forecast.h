// Continues the series of patterns that a program has received. A wrong guess costs only time.
#pragma once

#include <array>
#include <deque>
#include <optional>

#include "base/function_ref.h"
#include "protocol/rank/channel/listing.h"

namespace sluice {

// A program's loops change the source, the communicator and the tag by the same few *steps*, again
// and again. So the forecast repeats the steps that it has seen, whatever they are. Where a step
// would lead to a message that does not exist, a loop has ended, and it tries the other steps.
//
// Receives in a row with the same pattern are one *visit*.
class Forecast {
 public:
  using Exists = FunctionRef<bool(const Pattern&)>;

  // What the latest visits have lain within, and where they are drifting to.
  struct Bounds {
    RankId least_source = 0;
    RankId greatest_source = 0;
    KeyRange keys;
  };

  enum class Outcome : std::uint8_t { kSameVisit, kForeseen, kSurprise };
  Outcome on_receive(const Pattern& pattern);

  // The next visits, as far as they have been foreseen.
  const std::deque<Pattern>& ahead() const { return ahead_; }
  // Adds to them, until there are so many or no step leads anywhere.
  void extend(std::size_t visits, Exists exists);

  // In receives. The longest of the latest visits stands for the next ones.
  std::size_t usual_visit() const { return std::max<std::size_t>(std::ranges::max(visits_), 1); }
  std::size_t this_visit() const { return this_visit_; }
  // Nothing until there have been a few.
  std::optional<Bounds> bounds() const;

 private:
  static constexpr std::size_t kLongestPeriod = 32;

  // A wildcard is no number, so a step to one says only that.
  struct Step {
    static constexpr std::uint32_t kToWildcard = 1U << 31;
    static Step between(const Pattern& from, const Pattern& to);
    std::optional<Pattern> from(const Pattern& pattern) const;
    bool operator==(const Step&) const = default;
    bool changes_the_same_as(const Step& other) const {
      return !source == !other.source && !context == !other.context && !tag == !other.tag;
    }

    std::uint32_t source = 0, context = 0, tag = 0;
  };

  // The latest steps, and how well each period has explained them.
  class Trail {
   public:
    void take(const Step& step, const Pattern& to);
    // Nothing unless the steps have been repeating.
    std::optional<Step> periodic_step() const;
    const Pattern& end() const { return end_; }

   private:
    std::array<Step, kLongestPeriod> steps_{};  // the latest first
    std::array<std::uint32_t, kLongestPeriod>
        repeats_{};  // how often a step was the one that far back
    Pattern end_;
  };

  struct CommonStep {
    Step step;
    std::uint32_t weight = 0;
  };

  void count(const Step& step);
  bool extend_by_one(Exists exists);

  Trail seen_;
  Trail foreseen_;  // which ends at the last pattern ahead
  std::deque<Pattern> ahead_;
  std::size_t blind_steps_ = 0;         // at its end, to messages that are not known to exist
  std::array<CommonStep, 8> common_{};  // the heaviest first
  std::uint64_t visit_count_ = 0;
  std::size_t this_visit_ = 0;
  std::array<std::size_t, 16> visits_{};
  std::array<Pattern, 64> latest_{};
};

}  // namespace sluice
