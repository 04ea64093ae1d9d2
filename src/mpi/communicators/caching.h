// Setting and getting attributes, for any language. These are whole MPI calls.
#pragma once

#include "mpi/objects/attributes.h"

namespace sluice::mpi {

int set_comm_attribute(MPI_Comm comm, int key, AttributeValue value);
int get_comm_attribute(MPI_Comm comm, int key, void* value, int* flag, ValueKind wanted);
int set_type_attribute(MPI_Datatype type, int key, AttributeValue value);
int get_type_attribute(MPI_Datatype type, int key, void* value, int* flag, ValueKind wanted);
int set_window_attribute(MPI_Win win, int key, AttributeValue value);
int get_window_attribute(MPI_Win win, int key, void* value, int* flag, ValueKind wanted);
int create_key(const char* function, Keyval::Owner owner, MPI_Copy_function* on_copy,
               MPI_Delete_function* on_delete, int* key, void* state);
int free_key(const char* function, Keyval::Owner owner, int* key);

// The end of a call that gets an attribute.
void hand_over(std::optional<void*> found, void* value, int* flag);

}  // namespace sluice::mpi
