// A nonblocking file call. ROMIO's request for it moves only when it is tested, and must be tested
// as part of its FileOperation. So the program gets a polled request of ours, which does that.
#pragma once

#include "mpi/files/open_file.h"
#include "mpi/objects/datatype/datatype.h"

namespace sluice::mpi {

// `start` calls ROMIO, and has it put its request in the place given. The type is kept until the
// request is freed, since ROMIO uses it later and keeps no reference.
MPI_Request start_file_request(const char* name, std::shared_ptr<OpenFile> file, Party party,
                               Ref<Datatype> type, FunctionRef<int(MPI_Request*)> start);

}  // namespace sluice::mpi
