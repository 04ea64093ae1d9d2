// Attributes of communicators and datatypes.
#include "mpi/communicators/caching.h"

#include <bit>

#include "mpi/entry.h"
#include "mpi/objects/communicator/context_ids.h"
#include "mpi/objects/datatype/datatype.h"
#include "mpi/objects/error/error_codes.h"
#include "pmi/application_number.h"

namespace sluice::mpi {
namespace {

constexpr Keyval::Owner kCommunicator = Keyval::Owner::kCommunicator;
constexpr Keyval::Owner kDatatype = Keyval::Owner::kDatatype;

// The value of a predefined attribute is the address of an int. Null for any other key.
int* predefined_attribute(int key) {
  static int largest_tag = kLargestTag;
  static int host = MPI_PROC_NULL;
  static int rank_with_io = MPI_ANY_SOURCE;
  static int clocks_are_synchronized = 0;
  static int universe_size = runtime().shape().ranks;
  static int application = pmi::application_number;
  static thread_local int last_code = 0;
  switch (key) {
    case MPI_TAG_UB:
      return &largest_tag;
    case MPI_HOST:
      return &host;
    case MPI_IO:
      return &rank_with_io;
    case MPI_WTIME_IS_GLOBAL:
      return &clocks_are_synchronized;
    case MPI_UNIVERSE_SIZE:
      return &universe_size;
    case MPI_APPNUM:
      return &application;
    case MPI_LASTUSEDCODE:
      last_code = last_used_error_code();
      return &last_code;
    default:
      return nullptr;
  }
}

}  // namespace

void hand_over(std::optional<void*> found, void* value, int* flag) {
  required(flag, "flag") = found.has_value();
  if (found) required(static_cast<void**>(value), "value") = *found;
}

int create_key(const char* function, Keyval::Owner owner, MPI_Copy_function* on_copy,
               MPI_Delete_function* on_delete, int* key, void* state) {
  return enter(function, [&] {
    required(key, "key") = Keyval::create(owner, on_copy, on_delete, state)->give_to_program();
  });
}

int free_key(const char* function, Keyval::Owner owner, int* key) {
  return enter(function, [&] {
    Keyval& keyval = Keyval::from(required(key, "key"), owner);
    // MPICH lets a key that is still in use be freed again, as delete functions often do.
    if (keyval.times_held_by_program() > 0) keyval.take_from_program(*key, MPI_ERR_KEYVAL);
    *key = MPI_KEYVAL_INVALID;
  });
}

int set_comm_attribute(MPI_Comm comm, int key, AttributeValue value) {
  return enter("PMPI_Comm_set_attr", comm, [&] {
    Communicator::from(comm).attributes.set(comm, Keyval::from(key, kCommunicator), value);
  });
}

int get_comm_attribute(MPI_Comm comm, int key, void* value, int* flag, ValueKind wanted) {
  return enter("PMPI_Comm_get_attr", comm, [&] {
    const Attributes& attributes = Communicator::from(comm).attributes;
    // Fortran's number for a predefined key is C's plus one.
    int* predefined = predefined_attribute(key > 0 && key % 2 == 0 ? key - 1 : key);
    if (!predefined) {
      return hand_over(attributes.get(Keyval::from(key, kCommunicator), wanted), value, flag);
    }
    void* as_integer = std::bit_cast<void*>(MPI_Aint{*predefined});
    hand_over(wanted == ValueKind::kPointer ? predefined : as_integer, value, flag);
  });
}

int set_type_attribute(MPI_Datatype type, int key, AttributeValue value) {
  return enter("PMPI_Type_set_attr", [&] {
    Datatype::from(type).attributes.set(type, Keyval::from(key, kDatatype), value);
  });
}

int get_type_attribute(MPI_Datatype type, int key, void* value, int* flag, ValueKind wanted) {
  return enter("PMPI_Type_get_attr", [&] {
    const Attributes& attributes = Datatype::from(type).attributes;
    hand_over(attributes.get(Keyval::from(key, kDatatype), wanted), value, flag);
  });
}

extern "C" [[gnu::visibility("default")]] int MPIR_Dup_fn(int /*object*/, int /*key*/,
                                                          void* /*state*/, void* value, void* copy,
                                                          int* keep) {
  *static_cast<void**>(copy) = value;
  *keep = 1;
  return MPI_SUCCESS;
}

SLUICE_MPI(Comm_create_keyval)
(MPI_Copy_function* on_copy, MPI_Delete_function* on_delete, int* key, void* state) {
  return create_key(__func__, kCommunicator, on_copy, on_delete, key, state);
}

SLUICE_MPI(Comm_free_keyval)(int* key) { return free_key(__func__, kCommunicator, key); }

SLUICE_MPI(Comm_set_attr)(MPI_Comm comm, int key, void* value) {
  return set_comm_attribute(comm, key, {value});
}

SLUICE_MPI(Comm_get_attr)(MPI_Comm comm, int key, void* value, int* flag) {
  return get_comm_attribute(comm, key, value, flag, ValueKind::kPointer);
}

SLUICE_MPI(Comm_delete_attr)(MPI_Comm comm, int key) {
  return enter(__func__, comm, [&] {
    Communicator::from(comm).attributes.erase(comm, Keyval::from(key, kCommunicator));
  });
}

SLUICE_MPI(Type_create_keyval)
(MPI_Copy_function* on_copy, MPI_Delete_function* on_delete, int* key, void* state) {
  return create_key(__func__, kDatatype, on_copy, on_delete, key, state);
}

SLUICE_MPI(Type_free_keyval)(int* key) { return free_key(__func__, kDatatype, key); }

SLUICE_MPI(Type_set_attr)(MPI_Datatype type, int key, void* value) {
  return set_type_attribute(type, key, {value});
}

SLUICE_MPI(Type_get_attr)(MPI_Datatype type, int key, void* value, int* flag) {
  return get_type_attribute(type, key, value, flag, ValueKind::kPointer);
}

SLUICE_MPI(Type_delete_attr)(MPI_Datatype type, int key) {
  return enter(__func__,
               [&] { Datatype::from(type).attributes.erase(type, Keyval::from(key, kDatatype)); });
}

}  // namespace sluice::mpi
