// Setting and getting attributes, for any language. These are whole MPI calls.
#pragma once

#include "mpi/objects/attributes.h"

namespace sluice::mpi {

int set_comm_attribute(MPI_Comm comm, int key, AttributeValue value);
int get_comm_attribute(MPI_Comm comm, int key, void* value, int* flag, ValueKind wanted);
int set_type_attribute(MPI_Datatype type, int key, AttributeValue value);
int get_type_attribute(MPI_Datatype type, int key, void* value, int* flag, ValueKind wanted);

}  // namespace sluice::mpi
