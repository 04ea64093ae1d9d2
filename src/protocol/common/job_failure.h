// Why a job has failed. A machine keeps the first failure that it declares or hears of.
#pragma once

#include <string>

#include "base/types.h"

namespace sluice {

inline constexpr std::size_t kMaxCauseBytes = 400;

struct JobFailure {
  NodeId declared_by = 0;      // the machine that saw it
  std::int32_t exit_code = 1;  // never 0
  std::string cause;           // who, what and when, in one line
};

}  // namespace sluice
