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

// Whether a container hides our launchers, one of which is an `mpiexec -pmi-port`, and an mpiexec
// has left us its socket with this number or a higher one. Slurm and the launchers that serve PMIx
// pass on no descriptors, so none of them stands between that mpiexec and us.
bool is_below_a_hidden_pmi_port(int lowest_descriptor);

}  // namespace sluice
