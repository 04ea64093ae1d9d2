// Switches of a trial; see journal/small-exchanges.md.
#pragma once
#include <cstdlib>
namespace sluice {
inline const int kTrial = std::getenv("X") ? std::atoi(std::getenv("X")) : 0;
}
