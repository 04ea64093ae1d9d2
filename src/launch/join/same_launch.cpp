#include "launch/join/same_launch.h"

namespace sluice::launch {

bool run_the_same_commands(const Application& one, const Application& other) {
  return one.commands == other.commands;
}

}  // namespace sluice::launch
