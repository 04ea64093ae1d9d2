// Guesses from a program's latest receives what it will receive next. A wrong guess costs only
// time.
#pragma once

#include <algorithm>
#include <optional>

#include "protocol/rank/base/tagged_list.h"

namespace sluice {

// It knows two habits. A program may walk through its senders by rank, and take some messages at
// each *visit*: all that the sender has, or only one if it goes round them. Or it may take one tag
// from any source for a long while, and then perhaps the next.
class ReceiveHabits {
 public:
  void on_receive(const Pattern& pattern) {
    if (const TagKey key{pattern.context, pattern.tag}; key != tag_) {
      tag_ = key;
      with_previous_tag_ = std::exchange(with_this_tag_, 0);
    }
    ++with_this_tag_;
    if (pattern.source == kAnySource) {
      named_in_a_row_ = 0;
      return;
    }
    if (pattern.source != source_) begin_visit(pattern.source);
    ++named_in_a_row_;
    ++in_this_visit_;
  }

  bool walks_senders() const { return named_in_a_row_ >= kReceivesForAHabit; }
  RankId source() const { return source_; }
  bool ascends() const { return ascends_; }
  // In messages. The longest of the recent visits stands for the next ones.
  std::uint64_t visit() const { return std::max(longest_finished_visit(), in_this_visit_); }
  // A visit that is longer than all before it is taken to be half over.
  std::uint64_t rest_of_this_visit() const {
    const std::uint64_t usual = longest_finished_visit();
    return in_this_visit_ > usual ? in_this_visit_ : usual - in_this_visit_;
  }

  // The present tag of a program that stays with each for long.
  std::optional<TagKey> steady_tag() const {
    const bool is_steady = std::max(with_this_tag_, with_previous_tag_) >= kReceivesForAHabit;
    return is_steady && tag_.second != kAnyTag ? std::optional(tag_) : std::nullopt;
  }

 private:
  static constexpr std::uint64_t kReceivesForAHabit = 16;
  static constexpr std::uint64_t kVisitsPerSpell = 64;

  std::uint64_t longest_finished_visit() const {
    return std::max(longest_in_spell_, longest_in_previous_spell_);
  }

  void begin_visit(RankId source) {
    if (++visits_ % kVisitsPerSpell == 0)
      longest_in_previous_spell_ = std::exchange(longest_in_spell_, 0);
    longest_in_spell_ = std::max(longest_in_spell_, std::exchange(in_this_visit_, 0));
    // A single step the other way is only the start of the next round.
    const bool went_up = source > std::exchange(source_, source);
    if (std::exchange(last_went_up_, went_up) == went_up) ascends_ = went_up;
  }

  RankId source_ = 0;
  bool ascends_ = true;
  bool last_went_up_ = true;
  std::uint64_t named_in_a_row_ = 0;
  std::uint64_t visits_ = 0;
  std::uint64_t in_this_visit_ = 0;
  std::uint64_t longest_in_spell_ = 0;
  std::uint64_t longest_in_previous_spell_ = 0;

  TagKey tag_{0, kAnyTag};
  std::uint64_t with_this_tag_ = 0;
  std::uint64_t with_previous_tag_ = 0;
};

}  // namespace sluice
