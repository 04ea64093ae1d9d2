// The calls whose growth is measured. Each turn has new data, and checks all that it receives.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "common/job.h"

namespace bench {

// How the work that a call asks of each rank grows with the job, apart from logarithms.
enum class Need { kConstant, kLinear };

struct Case {
  std::string name;
  Need need;
  std::function<void(const Group& world, int turn, int bytes)> run;
};

const std::vector<Case>& all_cases();

}  // namespace bench
