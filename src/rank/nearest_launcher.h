// A task may run a launcher of its own, whose tasks then have the variables of both. They belong to
// the nearer one. By following the outer one, separate jobs would become one world.
#pragma once

#include <cstdint>

namespace sluice {

enum class Launcher : std::uint8_t {
  kSluiceRun,
  kPmi,
  kPmix,
  kUnusable,  // it serves neither protocol, and has only passed on an outer launcher's variables
  kNone,      // no variable names a launcher that we could join
};

Launcher nearest_launcher();

}  // namespace sluice
