// Decides which patterns a bounded table keeps, when a program may poll any number of them in turn.
//
// A pattern must stay until its answer has come, or until the program is back to collect it, and
// nobody knows how long that is. If all seats were alike, the chance of lasting through a round of
// N patterns would fall exponentially with N. So behind the front row are rows that each see a
// quarter as many newcomers as the one before. Whatever N is, some row outlasts a round, and a
// newcomer's chance of sitting there falls only as 1 / N.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <random>
#include <vector>

#include "protocol/channel/envelope.h"
#include "protocol/channel/search_limits.h"

namespace sluice {

class Seats {
 public:
  Seats(const SearchLimits& limits, std::int32_t ranks)
      : front_seats_(limits.seats + limits.seats_per_rank * ranks),
        back_seats_(limits.seats_per_back_row) {}

  // Every newcomer gets a seat. Returns the pattern that has lost it, if any.
  std::optional<Pattern> admit(const Pattern& pattern);
  // It need not have one.
  void release(const Pattern& pattern);

 private:
  // A seat in the last row lasts for billions of newcomers.
  static constexpr int kBackRows = 12;

  struct Place {
    int row = 0;
    std::size_t seat = 0;
  };

  int choose_row();

  std::size_t front_seats_;
  std::size_t back_seats_;
  std::array<std::vector<Pattern>, 1 + kBackRows> rows_;
  std::map<Pattern, Place> places_;
  // By chance, because any fixed order would starve a program that polls in step with it. Only the
  // upper bits are good.
  std::linear_congruential_engine<std::uint64_t, 6364136223846793005, 1442695040888963407, 0> dice_;
};

}  // namespace sluice
