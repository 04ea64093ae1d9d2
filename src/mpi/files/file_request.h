// Nonblocking file calls. ROMIO's request for one moves only when it is tested, and must be tested
// as part of its FileOperation. So the program gets a polled request of ours, which does that.
//
// ROMIO cannot run two collective calls on a file at once. They would share one buffer, and their
// messages would be matched with each other's. So each is started when the one before has finished.
#pragma once

#include <functional>

#include "mpi/files/open_file.h"
#include "mpi/objects/datatype/datatype.h"

namespace sluice::mpi {

// Calls ROMIO, and has it put its request in the place given. For a collective call that may happen
// later, so it must own what it needs.
using StartInRomio = std::function<int(MPI_Request*)>;

// The type is kept until the request is freed, since ROMIO uses it later and keeps no reference.
MPI_Request start_file_request(const char* name, std::shared_ptr<OpenFile> file, Party party,
                               Ref<Datatype> type, StartInRomio start);

bool has_pending_collectives(const OpenFile& file);
// For a blocking collective call, which has to wait its turn too.
void finish_pending_collectives(const OpenFile& file);

}  // namespace sluice::mpi
