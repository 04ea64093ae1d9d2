// The ways in which a collective's arguments describe memory.
#pragma once

#include "mpi/objects/datatype/datatype.h"
#include "protocol/collective/memory/blocks.h"

namespace sluice::mpi {

// `count` elements: in all, or for each rank in turn.
struct Even {
  const void* address;
  int count;
  MPI_Datatype type;
};

// A count for each rank, and a displacement in elements.
struct Uneven {
  const void* address;
  const int* counts;
  const int* displacements;
  MPI_Datatype type;
};

// A count and a datatype for each rank, and a displacement in bytes.
struct Mixed {
  const void* address;
  const int* counts;
  const int* displacements;
  const MPI_Datatype* types;
};

// Checks such arguments, and keeps alive the datatypes that the results refer to.
class BufferArguments {
 public:
  collective::View view(const Even& memory);
  collective::Blocks blocks(const Even& memory, int ranks);
  collective::Blocks blocks(const Uneven& memory, int ranks);
  collective::Blocks blocks(const Mixed& memory, int ranks);

 private:
  const Datatype& hold(MPI_Datatype handle);

  std::vector<Ref<Datatype>> types_;
};

}  // namespace sluice::mpi
