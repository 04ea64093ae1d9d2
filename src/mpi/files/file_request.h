// Nonblocking file calls. ROMIO's request for one moves only when it is tested, and must be tested
// as part of its FileOperation. So the program gets a polled request of ours, which does that.
//
// ROMIO cannot run two collective calls on a file at once. They would share one buffer, and their
// messages would be matched with each other's. So each is started when the one before has finished.
#pragma once

#include "mpi/files/transfer.h"

namespace sluice::mpi {

MPI_Request start_file_request(const char* name, std::shared_ptr<OpenFile> file, Party party,
                               Transfer transfer);

bool has_pending_collectives(const OpenFile& file);
// For a blocking collective call, which has to wait its turn too.
void finish_pending_collectives(const OpenFile& file);

}  // namespace sluice::mpi
