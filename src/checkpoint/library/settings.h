// What the user has set in SLUICE_CHECKPOINT_...
#pragma once

#include <optional>

#include "checkpoint/library/team.h"
#include "checkpoint/rules/ledger.h"
#include "checkpoint/store/files.h"

namespace sluice::checkpoint {

// All but the first two are rank 0's.
struct Settings {
  Path local = "/dev/shm";
  std::uint64_t rack = 0;
  Path shared;  // or empty
  std::uint64_t share_every = 10;
  std::optional<Duration> interval;
  bool resends_messages = false;
  bool wants_fresh_start = false;
  bool wants_to_resume = false;
  Stamp insists_on;  // or no checkpoint

  static Settings read(const Team& team);
};

std::uint64_t draw_number();
std::string variable(const char* name);  // empty if it is not set
std::optional<std::int64_t> number_in(const std::string& text);

}  // namespace sluice::checkpoint
