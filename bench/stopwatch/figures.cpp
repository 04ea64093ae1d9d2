#include "stopwatch/figures.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <nlohmann/json.hpp>
#include <span>

namespace bench {
namespace {

using Json = nlohmann::ordered_json;

constexpr double kNever = std::numeric_limits<double>::infinity();
constexpr double kResumesWithinMs = 20;  // of waking, or the promise does not excuse it
constexpr double kCountedFreezeMs = 20;

// One machine in one round, on the common clock.
struct Sighting {
  double first_send = 0;
  double error = 0;
  std::optional<Gap> stop;
  bool is_excused = false;      // it had resumed within 20 ms of waking
  bool may_be_excused = false;  // nothing proves that it had not
};

double rounded(double ms) { return std::round(ms * 100) / 100; }

const Gap* longest_proven(const std::vector<Gap>& gaps) {
  const auto longest = std::ranges::max_element(
      gaps, {}, [](const Gap& gap) { return gap.proven ? gap.proven->length() : -kNever; });
  return longest != gaps.end() && longest->proven ? &*longest : nullptr;
}

// A machine that was frozen or busy throughout its stop has no proof of it. Its stop is then its
// longest gap among those that overlap the stops which other machines have proved.
std::optional<Gap> find_stop(const Group& machines, const std::vector<Gap>& gaps) {
  const Gap* stop = longest_proven(gaps);
  std::array latest{-kNever, -kNever};
  if (stop != nullptr) latest = {-stop->whole.begin, stop->proven->end};
  MPI_Allreduce(MPI_IN_PLACE, latest.data(), 2, MPI_DOUBLE, MPI_MAX, machines.comm);
  if (stop != nullptr) return *stop;
  std::optional<Gap> longest;
  for (const Gap& gap : gaps) {
    const bool overlaps = gap.whole.end > -latest[0] && gap.whole.begin < latest[1];
    if (overlaps && (!longest || gap.whole.length() > longest->whole.length())) longest = gap;
  }
  return longest;
}

Sighting sighting_of(const Group& machines, const MachineLog& log, MachineLog::Round round) {
  const CommonClock clock(log.before, log.after);
  for (Gap& gap : round.gaps) {
    gap.whole = clock.of(gap.whole);
    if (gap.proven) gap.proven = clock.of(*gap.proven);
  }
  Sighting seen{clock.of(round.first_send), clock.error(), find_stop(machines, round.gaps)};
  const bool is_collector = machines.rank == machines.size - 1;
  if (!seen.stop || is_collector) return seen;
  const Gap& stop = *seen.stop;
  for (const Span local : log.freezes) {
    const Span freeze = clock.of(local);
    if (freeze.begin > stop.whole.end) break;
    seen.is_excused |=
        freeze.end > stop.whole.begin && stop.whole.end <= freeze.end + kResumesWithinMs;
    seen.may_be_excused |= !stop.proven || stop.proven->end <= freeze.end + kResumesWithinMs;
  }
  return seen;
}

// The first rejection came before every stop, and a recovery lasts until the last resume. So it is
// at least as long as any one proven stop, and as the time from the first proof to the last.
template <typename Counts>
double at_least(std::span<const Sighting> machines, Counts counts) {
  double stopped_by = kNever;
  for (const Sighting& seen : machines) {
    if (!seen.stop || !seen.stop->proven) continue;
    stopped_by = std::min(stopped_by, seen.stop->proven->begin + seen.error);
  }
  double bound = 0;
  for (const Sighting& seen : machines) {
    if (!seen.stop || !seen.stop->proven || !counts(seen)) continue;
    const Span proven = *seen.stop->proven;
    bound = std::max({bound, proven.length(), proven.end - seen.error - stopped_by});
  }
  return rounded(bound);
}

// The most machines whose gaps cover one instant, by the benefit of their clocks' errors.
double share_with_common_instant(std::span<const Sighting> machines) {
  std::vector<std::pair<double, int>> edges;
  for (const Sighting& seen : machines) {
    if (!seen.stop) continue;
    edges.emplace_back(seen.stop->whole.begin - seen.error, 1);
    edges.emplace_back(seen.stop->whole.end + seen.error, -1);
  }
  std::ranges::sort(edges);
  int open = 0;
  int most = 0;
  for (const auto& edge : edges) most = std::max(most, open += edge.second);
  return most / static_cast<double>(machines.size());
}

// Over the machines that count: the longest gap, and from the first send to the last gap's end.
template <typename Counts>
Json gap_figures(std::span<const Sighting> machines, Counts counts) {
  const Sighting& first = *std::ranges::min_element(
      machines, {}, [](const Sighting& seen) { return seen.first_send - seen.error; });
  double longest = 0;
  double end_to_end = 0;
  double error = 0;
  Json last_machine;
  for (const Sighting& seen : machines) {
    if (!seen.stop || !counts(seen)) continue;
    longest = std::max(longest, seen.stop->whole.length());
    if (seen.stop->whole.end - first.first_send + seen.error + first.error > end_to_end + error) {
      end_to_end = seen.stop->whole.end - first.first_send;
      error = seen.error + first.error;
      last_machine = &seen - machines.data();
    }
  }
  return {{"longest_gap_ms", rounded(longest)},
          {"end_to_end_ms", rounded(end_to_end)},
          {"error_ms", rounded(error)},
          {"last_machine", last_machine}};
}

Json figures_of(std::span<const Sighting> machines, double epoch) {
  const auto everyone = [](const Sighting&) { return true; };
  Json strict = gap_figures(machines, everyone);
  strict["at_least_ms"] = at_least(machines, everyone);
  Json running = gap_figures(machines, [](const Sighting& seen) { return !seen.is_excused; });
  running["at_least_ms"] =
      at_least(machines, [](const Sighting& seen) { return !seen.may_be_excused; });

  std::vector<int> excused;
  int proven = 0;
  double first_send = kNever;
  double stopped_by = kNever;
  for (const Sighting& seen : machines) {
    if (seen.is_excused) excused.push_back(static_cast<int>(&seen - machines.data()));
    first_send = std::min(first_send, seen.first_send);
    if (!seen.stop || !seen.stop->proven) continue;
    ++proven;
    stopped_by = std::min(stopped_by, seen.stop->proven->begin);
  }
  return {{"first_send_ms", rounded(first_send - epoch)},
          {"stopped_by_ms", proven > 0 ? Json(rounded(stopped_by - epoch)) : Json()},
          {"machines_proven_stopped", proven},
          {"common_instant_share", share_with_common_instant(machines)},
          {"running", running},
          {"strict", strict},
          {"collector_at_least_ms",
           at_least(machines, [&](const Sighting& seen) { return &seen == &machines.back(); })},
          {"excused", excused}};
}

void print_round(std::size_t number, const Json& round) {
  const auto describe = [&](const char* which) {
    const auto figure = [&](const char* name) { return round[which][name].get<double>(); };
    return fmt::format("{} at least {:.1f}, longest gap {:.1f}, end to end {:.1f} +- {:.1f} ms",
                       which, figure("at_least_ms"), figure("longest_gap_ms"),
                       figure("end_to_end_ms"), figure("error_ms"));
  };
  fmt::print("  {:3}: {}; {}; {:.1f}% at one instant; {} excused\n", number, describe("running"),
             describe("strict"), 100 * round["common_instant_share"].get<double>(),
             round["excused"].size());
}

}  // namespace

void print_figures(const Group& machines, int ranks, const MachineLog& log) {
  const bool prints = machines.rank == 0;
  Json rounds = Json::array();
  for (const MachineLog::Round& round : log.rounds) {
    const Sighting own = sighting_of(machines, log, round);
    std::vector<Sighting> all(prints ? machines.size : 0);
    MPI_Gather(&own, sizeof own, MPI_BYTE, all.data(), sizeof own, MPI_BYTE, 0, machines.comm);
    if (!prints) continue;
    rounds.push_back(figures_of(all, log.before.at));
    print_round(rounds.size(), rounds.back());
  }

  auto freezes = static_cast<double>(std::ranges::count_if(
      log.freezes, [](const Span& freeze) { return freeze.length() > kCountedFreezeMs; }));
  MPI_Allreduce(MPI_IN_PLACE, &freezes, 1, MPI_DOUBLE, MPI_SUM, machines.comm);
  const auto worst_priority = static_cast<int>(machines.maximum(static_cast<int>(log.priority)));
  if (!prints) return;
  const double seconds = (log.after.at - log.before.at) / 1e3;
  const Json figures{
      {"ranks", ranks},
      {"machines", machines.size},
      {"seconds", rounded(seconds)},
      {"freezes_per_machine_minute", rounded(freezes * 60 / seconds / machines.size)},
      {"freeze_log_priority", std::array{"real-time", "raised", "ordinary"}.at(worst_priority)},
      {"rounds", rounds}};
  fmt::print("{} ranks, {} rounds, every byte checked\n{}\n", ranks, rounds.size(), figures.dump());
  std::fflush(stdout);
}

}  // namespace bench
