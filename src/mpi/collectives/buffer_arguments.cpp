#include "mpi/collectives/buffer_arguments.h"

#include "mpi/objects/datatype/type_builder.h"

namespace sluice::mpi {

collective::View BufferArguments::view(const Even& memory) {
  return hold(memory.type).buffer(memory.address, memory.count);
}

collective::Blocks BufferArguments::blocks(const Even& memory, int ranks) {
  return {hold(memory.type).buffer(memory.address, total_count(memory.count, ranks)), ranks};
}

collective::Blocks BufferArguments::blocks(const Uneven& memory, int ranks) {
  const auto counts = memory.counts.checked(ranks, "counts");
  const auto displacements = memory.displacements.checked(ranks, "displacements");
  const Datatype& type = hold(memory.type);
  std::vector<Buffer> buffers(ranks);
  for (int rank = 0; rank < ranks; ++rank) {
    buffers[rank] = type.buffer(memory.address, counts[rank],
                                checked_product(displacements[rank], type.extent()));
  }
  return collective::Blocks(std::move(buffers));
}

collective::Blocks BufferArguments::blocks(const Mixed& memory, int ranks) {
  const auto counts = memory.counts.checked(ranks, "counts");
  const auto displacements = memory.displacements.checked(ranks, "displacements");
  const auto types = required_array(memory.types, ranks, "datatypes");
  std::vector<Buffer> buffers(ranks);
  for (int rank = 0; rank < ranks; ++rank) {
    if (counts[rank] == 0) continue;  // its datatype may be null
    const Datatype& type = hold(types[rank]);
    // Displacements from MPI_BOTTOM, which is null, are addresses.
    buffers[rank] =
        memory.address == MPI_BOTTOM
            ? type.buffer(reinterpret_cast<const void*>(displacements[rank]), counts[rank])
            : type.buffer(memory.address, counts[rank], displacements[rank]);
  }
  return collective::Blocks(std::move(buffers));
}

const Datatype& BufferArguments::hold(MPI_Datatype handle) {
  Datatype& type = Datatype::committed(handle);
  // The buffers of a contiguous type do not refer to it.
  if (!type.is_contiguous()) types_.emplace_back(type);
  return type;
}

}  // namespace sluice::mpi
