#pragma once

namespace sluice {

// The descriptor of the page that `sluice run` shares with libsluice-checkpoint. MPI_Init marks it
// as close-on-exec in a rank of that `sluice run`. Any other job has only inherited it, from a task
// that has run a launcher of its own.
inline constexpr const char* kDeskVariable = "SLUICE_DESK";

}  // namespace sluice
