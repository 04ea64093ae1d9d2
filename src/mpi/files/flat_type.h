// A datatype as a plain list of runs of bytes. ROMIO takes many nested types apart wrongly, and
// knows nothing of their sizes in external32, so it sees only such lists.
#pragma once

#include <vector>

#include "mpi/objects/datatype/datatype.h"

namespace sluice::mpi {

enum class Representation : bool { kNative, kExternal32 };

struct Run {
  MPI_Offset place;
  MPI_Offset bytes;
};

struct FlatType {
  // In the order of the type's stream. None is empty, and none begins where the one before ends.
  std::vector<Run> runs;
  // Has the size and the bounds that the type has in the file.
  Ref<const Datatype> in_file;
};

FlatType flatten(const Datatype& type, Representation representation);

}  // namespace sluice::mpi
