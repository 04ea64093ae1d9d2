#include "protocol/channel/receiving/seats.h"

#include <algorithm>
#include <bit>

#include "base/check.h"
#include "base/mark.h"

namespace sluice {

std::optional<Pattern> Seats::admit(const Pattern& pattern) {
  const int row = choose_row();
  std::vector<Pattern>& seats = rows_[row];
  std::optional<Pattern> evicted;
  if (seats.size() == (row == 0 ? front_seats_ : back_seats_)) {
    if (row > 0) SLUICE_MARK("probe: a pattern lost its seat in a back row");
    evicted = seats[(dice_() >> 32) % seats.size()];
    release(*evicted);
  }
  const bool is_new = places_.emplace(pattern, Place{row, seats.size()}).second;
  SLUICE_CHECK(is_new);
  seats.push_back(pattern);
  return evicted;
}

void Seats::release(const Pattern& pattern) {
  const auto found = places_.find(pattern);
  if (found == places_.end()) return;
  const Place place = found->second;
  std::vector<Pattern>& seats = rows_[place.row];
  seats[place.seat] = seats.back();
  places_.at(seats.back()) = place;
  seats.pop_back();
  places_.erase(found);
}

// Once the front row is full, one newcomer in 32 goes behind it, one in 128 further still, and so
// on.
int Seats::choose_row() {
  if (rows_[0].size() < front_seats_) return 0;
  return std::clamp((std::countl_zero(dice_()) - 3) / 2, 0, kBackRows);
}

}  // namespace sluice
