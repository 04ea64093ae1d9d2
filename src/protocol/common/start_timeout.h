// How long the machines of a starting job wait for each other, unless --join-timeout says
// otherwise.
#pragma once

#include "base/types.h"

namespace sluice {

// A larger job has more paths to open through the network, and more chances of a slow one.
constexpr Duration default_start_timeout(std::int32_t machines) {
  return std::chrono::seconds(60 + machines / 4);
}

// A start that takes longer than this tells the user whom it waits for, and again at this interval.
inline constexpr Duration kStartNoticeInterval = std::chrono::seconds(15);

}  // namespace sluice
