// `sluice pmix-bridge`: lets a rank that a PMIx launcher has started speak PMI-1.
//
// A rank lends its PMI-1 socket to the agent that it starts, but a PMIx connection cannot be lent.
// So this process holds the connection in the rank's name, and serves whoever has the socket. It
// lives only as long as MPI_Init, and keeps libpmix and its threads out of the program.
#pragma once

namespace sluice::launch {

[[noreturn]] void run_pmix_bridge();

}  // namespace sluice::launch
