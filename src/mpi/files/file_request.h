// The request of a nonblocking read or write. It is a generalized request, which one of the file's
// workers completes.
#pragma once

#include "mpi/files/open_file.h"

namespace sluice::mpi {

// Whether a call is made by all the ranks that opened the file, and so fails on all or none.
enum class Party : bool { kOneRank, kAllRanks };

// The access has its place in the file already. The advance is taken back when the program hears
// that the request has failed.
MPI_Request start_file_request(const char* name, OpenFile& file, Party party, Access access,
                               const OpenFile::Advance& advance);

// For a nonblocking collective call that this rank has refused. The program gets no request, but
// the other ranks must still hear of the error. Without memory to tell them in the background, this
// does so itself, and fails as a blocking call would.
void start_failed_collective(OpenFile& file, CollectiveFileCall& call);

}  // namespace sluice::mpi
