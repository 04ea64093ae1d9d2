// Switches for the trials of journal/real-programs.md. Several remove a guarantee.
#pragma once
#include <cstdlib>
namespace sluice {
inline const int kTrial = std::getenv("X") ? std::atoi(std::getenv("X")) : 0;
}
