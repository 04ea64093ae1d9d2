// MPI-1's names, which later standards replaced and older codes still call.
#include "mpi/entry.h"
#include "mpi/objects/datatype/datatype.h"

namespace sluice::mpi {

SLUICE_MPI(Address)(void* location, MPI_Aint* address) {
  return PMPI_Get_address(location, address);
}

SLUICE_MPI(Type_hvector)
(int count, int length, MPI_Aint stride, MPI_Datatype old, MPI_Datatype* result) {
  return PMPI_Type_create_hvector(count, length, stride, old, result);
}

SLUICE_MPI(Type_hindexed)
(int count, int lengths[], MPI_Aint displacements[], MPI_Datatype old, MPI_Datatype* result) {
  return PMPI_Type_create_hindexed(count, lengths, displacements, old, result);
}

SLUICE_MPI(Type_struct)
(int count, int lengths[], MPI_Aint displacements[], MPI_Datatype types[], MPI_Datatype* newtype) {
  return PMPI_Type_create_struct(count, lengths, displacements, types, newtype);
}

SLUICE_MPI(Type_extent)(MPI_Datatype type, MPI_Aint* extent) {
  return enter(__func__, [&] { required(extent, "extent") = Datatype::from(type).extent(); });
}

SLUICE_MPI(Type_lb)(MPI_Datatype type, MPI_Aint* bound) {
  return enter(__func__, [&] { required(bound, "bound") = Datatype::from(type).lower_bound(); });
}

SLUICE_MPI(Type_ub)(MPI_Datatype handle, MPI_Aint* bound) {
  return enter(__func__, [&] {
    const Datatype& type = Datatype::from(handle);
    required(bound, "bound") = type.lower_bound() + type.extent();
  });
}

SLUICE_MPI(Keyval_create)
(MPI_Copy_function* on_copy, MPI_Delete_function* on_delete, int* key, void* state) {
  return PMPI_Comm_create_keyval(on_copy, on_delete, key, state);
}

SLUICE_MPI(Keyval_free)(int* key) { return PMPI_Comm_free_keyval(key); }

SLUICE_MPI(Attr_put)(MPI_Comm comm, int key, void* value) {
  return PMPI_Comm_set_attr(comm, key, value);
}

SLUICE_MPI(Attr_get)(MPI_Comm comm, int key, void* value, int* flag) {
  return PMPI_Comm_get_attr(comm, key, value, flag);
}

SLUICE_MPI(Attr_delete)(MPI_Comm comm, int key) { return PMPI_Comm_delete_attr(comm, key); }

SLUICE_MPI(Errhandler_create)(MPI_Handler_function* function, MPI_Errhandler* handler) {
  return PMPI_Comm_create_errhandler(function, handler);
}

SLUICE_MPI(Errhandler_set)(MPI_Comm comm, MPI_Errhandler handler) {
  return PMPI_Comm_set_errhandler(comm, handler);
}

SLUICE_MPI(Errhandler_get)(MPI_Comm comm, MPI_Errhandler* handler) {
  return PMPI_Comm_get_errhandler(comm, handler);
}

}  // namespace sluice::mpi
