// A wrapper can start the program with a new environment and no descriptors, as sudo does. Each
// rank would then take itself for the whole job, and its answers would look right. Only its
// ancestors still tell that it has a launcher.
#pragma once

namespace sluice {

// For a process that has found no launcher of its own. Throws std::runtime_error with a line for
// the user if it may be one of several ranks.
void refuse_to_run_alone_below_a_launcher();

}  // namespace sluice
