// A lock for file systems whose own locks hold on one machine only. Whoever has created a file of a
// certain name holds it, until it removes that file. It is slow, and keeps no queue.
#pragma once

#include <string>

#include "base/function_ref.h"

namespace sluice::mpi {

// `call` is the MPI function. A waiter throws JobFailed as for LockNeed::kForPointer on the
// file `guarded`.
void run_holding_name(const char* call, const std::string& path, const std::string& guarded,
                      FunctionRef<void()> work);

}  // namespace sluice::mpi
