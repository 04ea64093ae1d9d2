#include "protocol/rank/channel/receiving/forecast.h"

namespace sluice {
namespace {

// A program may pass over a few senders or tags, and a few messages may not have come yet.
constexpr std::size_t kLongestGap = 16;
// A period's score is a moving average over some 32 steps, out of this.
constexpr std::uint32_t kFullScore = 1 << 16;

// The span of the values, which are in the order of time. If the newest have left the oldest
// behind, it reaches further that way.
std::pair<std::int32_t, std::int32_t> span_of(std::span<const std::int32_t> values) {
  constexpr std::int64_t kSpansAhead = 8;
  const auto all = std::ranges::minmax(values);
  const auto oldest = std::ranges::minmax(values.first(values.size() / 4));
  const auto newest = std::ranges::minmax(values.last(values.size() / 4));
  const std::int64_t reach = kSpansAhead * (std::int64_t{all.max} - all.min);
  const auto moved = [](std::int32_t value, std::int64_t by) {
    return static_cast<std::int32_t>(
        std::clamp<std::int64_t>(value + by, 0, KeyRange::kGreatestTag));
  };
  return {newest.max < oldest.min ? moved(all.min, -reach) : all.min,
          newest.min > oldest.max ? moved(all.max, reach) : all.max};
}

}  // namespace

Forecast::Step Forecast::Step::between(const Pattern& from, const Pattern& to) {
  const auto change = [](std::int32_t before, std::int32_t after) {
    return after < 0 ? kToWildcard : static_cast<std::uint32_t>(after) - std::max(before, 0);
  };
  return {change(from.source, to.source), to.context - from.context, change(from.tag, to.tag)};
}

std::optional<Pattern> Forecast::Step::from(const Pattern& pattern) const {
  bool is_valid = true;
  const auto changed = [&](std::int32_t before, std::uint32_t change, std::int32_t wildcard) {
    if (change == kToWildcard) return wildcard;
    const auto after = static_cast<std::int32_t>(std::max(before, 0) + change);
    is_valid &= after >= 0;
    return after;
  };
  const Pattern next{changed(pattern.source, source, kAnySource), pattern.context + context,
                     changed(pattern.tag, tag, kAnyTag)};
  return is_valid && next != pattern ? std::optional(next) : std::nullopt;
}

void Forecast::Trail::take(const Step& step, const Pattern& to) {
  for (std::size_t back = 0; back < kLongestPeriod; ++back) {
    repeats_[back] += (steps_[back] == step ? kFullScore / 32 : 0) - repeats_[back] / 32;
  }
  std::shift_right(steps_.begin(), steps_.end(), 1);
  steps_.front() = step;
  end_ = to;
}

std::optional<Forecast::Step> Forecast::Trail::periodic_step() const {
  const auto back = static_cast<std::size_t>(std::ranges::max_element(repeats_) - repeats_.begin());
  if (repeats_[back] < kFullScore / 2) return std::nullopt;
  return steps_[back];
}

void Forecast::count(const Step& step) {
  constexpr std::uint64_t kVisitsPerHalving = 64;
  auto found = std::ranges::find(common_, step, &CommonStep::step);
  if (found == common_.end()) *--found = {step, 0};
  ++found->weight;
  for (; found != common_.begin() && std::prev(found)->weight <= found->weight; --found) {
    std::iter_swap(found, std::prev(found));
  }
  if (visit_count_ % kVisitsPerHalving != 0) return;
  for (CommonStep& each : common_) each.weight -= each.weight / 2;
}

Forecast::Outcome Forecast::on_receive(const Pattern& pattern) {
  if (visit_count_ > 0 && pattern == seen_.end()) {
    ++this_visit_;
    return Outcome::kSameVisit;
  }
  visits_[visit_count_ % visits_.size()] = std::exchange(this_visit_, 1);
  latest_[visit_count_ % latest_.size()] = pattern;
  const Step step = visit_count_++ > 0 ? Step::between(seen_.end(), pattern) : Step{};
  if (step != Step{}) count(step);
  seen_.take(step, pattern);

  const auto near_end = ahead_.begin() + std::ptrdiff_t(std::min(ahead_.size(), kLongestGap));
  const auto found = std::find(ahead_.begin(), near_end, pattern);
  const bool was_foreseen = found != near_end;
  ahead_.erase(ahead_.begin(), was_foreseen ? std::next(found) : ahead_.end());
  if (ahead_.empty()) {
    foreseen_ = seen_;
    blind_steps_ = 0;
  }
  return was_foreseen ? Outcome::kForeseen : Outcome::kSurprise;
}

void Forecast::extend(std::size_t visits, Exists exists) {
  while (ahead_.size() < visits && blind_steps_ < kLongestGap && extend_by_one(exists)) {
  }
}

bool Forecast::extend_by_one(Exists exists) {
  const auto try_step = [&](const Step& step, bool is_blind) {
    const std::optional<Pattern> next = step.from(foreseen_.end());
    if (!next || (!is_blind && !exists(*next))) return false;
    foreseen_.take(step, *next);
    ahead_.push_back(*next);
    blind_steps_ = is_blind ? blind_steps_ + 1 : 0;
    return true;
  };
  const Step likeliest = foreseen_.periodic_step().value_or(common_.front().step);
  const auto try_others = [&](bool of_the_same_loop) {
    return std::ranges::any_of(common_, [&](const CommonStep& other) {
      return other.step != likeliest &&
             other.step.changes_the_same_as(likeliest) == of_the_same_loop &&
             try_step(other.step, false);
    });
  };
  return try_step(likeliest, false) || try_others(true) || try_others(false) ||
         try_step(likeliest, true);
}

std::optional<Forecast::Bounds> Forecast::bounds() const {
  constexpr std::uint64_t kFewestVisits = 8;
  if (visit_count_ < kFewestVisits) return std::nullopt;
  std::vector<std::int32_t> sources;
  std::vector<std::int32_t> tags;
  std::vector<ContextId> contexts;
  for (auto age = std::min<std::uint64_t>(visit_count_, latest_.size()); age > 0; --age) {
    const Pattern& visit = latest_[(visit_count_ - age) % latest_.size()];
    sources.push_back(visit.source);
    tags.push_back(visit.tag);
    contexts.push_back(visit.context);
  }
  const auto [least_source, greatest_source] = span_of(sources);
  const auto [least_tag, greatest_tag] = span_of(tags);
  const auto [least_context, greatest_context] = std::ranges::minmax(contexts);
  const bool has_any_source = std::ranges::min(sources) == kAnySource;
  return Bounds{has_any_source ? 0 : least_source,
                has_any_source ? std::numeric_limits<RankId>::max() : greatest_source,
                {{least_context, least_tag}, {greatest_context, greatest_tag}}};
}

}  // namespace sluice
