// MPI's portable representation of data, "external32": every number is big-endian, and has the
// same size on every machine.
#pragma once

#include "mpi/objects/datatype/datatype.h"

namespace sluice::mpi::external32 {

// The bytes that one item of this type takes.
std::uint64_t size_of(const Datatype& type);

// `data` holds whole items of the type, and `packed` has exactly their external size.
void pack(const Datatype& type, const Buffer& data, Bytes packed);
void unpack(const Datatype& type, ConstBytes packed, const Buffer& data);

}  // namespace sluice::mpi::external32
