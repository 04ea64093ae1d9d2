// Opens a file on all of its ranks, and makes sure that they have the same one.
//
// Only the first rank creates it. If the machines have no file system in common, the others then
// fail, where they would otherwise each write a part of the data to a file of their own. If they
// do find one, they compare it with the first rank's in up to three ways:
//
//   1. By its identity. That cannot tell clones of a disk apart, and some file systems have none.
//   2. By a mark, which is a lock that the first rank holds meanwhile. A rank that cannot see it
//      has another file, or locks that hold on one machine only.
//   3. If a doubt is left, by probes: new hidden files. On a machine's own disk, a rank that
//      cannot find them has another disk. Elsewhere they show whether inode numbers can be
//      compared.
#pragma once

#include "mpi/files/open_file.h"

namespace sluice::mpi {

// Collective. It also gives the file its hidden files and its shared pointer, and returns where
// the pointers start.
MPI_Offset open_on_all_ranks(CollectiveFileCall& call, OpenFile& file);

}  // namespace sluice::mpi
