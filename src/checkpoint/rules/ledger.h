// The names of checkpoints, and the record of which one is the newest.
//
// Each restore begins an *epoch*, above all that it has heard of. The epoch is part of the name of
// all that is then written, so an old attempt can neither overwrite nor outrank a newer one.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>

#include "base/types.h"

namespace sluice::checkpoint {

struct Stamp {
  std::uint64_t epoch = 0;
  std::uint64_t number = 0;   // from 1; 0 stands for the start from nothing
  std::uint64_t lineage = 0;  // drawn at that start

  bool is_checkpoint() const { return number != 0; }
  auto operator<=>(const Stamp&) const = default;
};

// A scheduler's job, or zeros. A requeue keeps its id, and gives it another turn.
struct BatchJob {
  std::uint64_t id = 0;
  std::uint64_t turn = 0;

  bool operator==(const BatchJob&) const = default;
};

// What is known of a lineage, beside its ledger. The kind of mark says what the number is.
struct Mark {
  std::uint64_t lineage = 0;
  std::uint64_t number = 0;

  bool operator==(const Mark&) const = default;
};

// Every machine notes one at a restore, and at each commit once all copies are whole.
struct Ledger {
  std::uint64_t epoch = 0;
  Stamp newest;
  RankId ranks = 0;  // 0 if unknown
  std::int32_t attempt = 0;
  Duration cost{};                // of a checkpoint, for the next attempt's schedule
  std::uint64_t run = 0;          // drawn for each launch, and kept through its restarts
  std::uint64_t fresh_since = 0;  // the user has discarded all epochs below this one
  std::uint64_t job = 0;          // 0 in format 1
  BatchJob batch_job;
  bool follows_a_launch = false;  // its script had run the same command before, in that turn

  bool is_behind(const Ledger& other) const {
    return epoch != other.epoch ? epoch < other.epoch : newest < other.newest;
  }
  bool operator==(const Ledger&) const = default;
};

// An epoch is a date in ms, and then 20 bits that are drawn. So a machine that comes back from an
// earlier run is outranked, and two runs that know nothing of each other have different epochs even
// if their clocks are behind. Format 1 had only the date.
inline constexpr std::uint64_t kLastEpochOfFormat1 = std::uint64_t{1} << 50;

inline std::uint64_t epoch_above(std::uint64_t highest, std::uint64_t date, std::uint64_t drawn) {
  constexpr std::uint64_t kDraws = 1 << 20;
  return std::max({highest / kDraws + 1, date, kLastEpochOfFormat1 / kDraws + 1}) * kDraws +
         drawn % kDraws;
}

// One rank's part of a checkpoint is a *piece*. It is stored as the program wrote it, or as a copy
// in one file.
enum class Form : std::uint8_t { kFiles, kCopy };

}  // namespace sluice::checkpoint
