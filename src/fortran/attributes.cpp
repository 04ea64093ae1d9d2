// In Fortran an attribute, and a key's state, is an integer: as wide as an address, or in MPI-1 an
// INTEGER. C keeps it in the bits of a pointer.
#include <bit>

#include "fortran/by_hand.h"
#include "mpi/compatibility/fortran_support.h"

namespace sluice::fortran::by_hand {
namespace {

using mpi::ValueKind;

void* to_bits(MPI_Aint value) { return std::bit_cast<void*>(value); }

template <class Integer>
Integer from_bits(void* bits) {
  return static_cast<Integer>(std::bit_cast<MPI_Aint>(bits));
}

template <class... Arguments>
int call_subroutine(auto* function, Arguments*... arguments) {
  using Subroutine = void(Arguments * ..., int*);
  int code = MPI_SUCCESS;
  reinterpret_cast<Subroutine*>(reinterpret_cast<void (*)()>(function))(arguments..., &code);
  return code;
}

template <class Integer>
int call_copy(MPI_Copy_function* function, int owner, int key, void* state, ValueKind /*kind*/,
              void* value, void** copy, int* keep) {
  auto own_state = from_bits<Integer>(state);
  auto own_value = from_bits<Integer>(value);
  Integer own_copy = 0;
  const int code = call_subroutine(function, &owner, &key, &own_state, &own_value, &own_copy, keep);
  *copy = to_bits(own_copy);
  return code;
}

template <class Integer>
int call_delete(MPI_Delete_function* function, int owner, int key, ValueKind /*kind*/, void* value,
                void* state) {
  auto own_state = from_bits<Integer>(state);
  auto own_value = from_bits<Integer>(value);
  return call_subroutine(function, &owner, &key, &own_value, &own_state);
}

template <class Integer>
int create_key(auto* create, MPI_Copy_function* copy, MPI_Delete_function* erase, int* key,
               Integer state) {
  const int code = create(copy, erase, key, to_bits(state));
  if (code == MPI_SUCCESS) {
    mpi::MPII_Keyval_set_proxy(*key, call_copy<Integer>, call_delete<Integer>);
  }
  return code;
}

template <class Integer>
int get(auto* get_bits, int owner, int key, Integer* value, int* flag, ValueKind kind) {
  void* bits = nullptr;
  const int code = get_bits(owner, key, static_cast<void*>(&bits), flag, kind);
  if (code == MPI_SUCCESS && *flag) *value = from_bits<Integer>(bits);
  return code;
}

}  // namespace

int comm_create_keyval(MPI_Copy_function* copy, MPI_Delete_function* erase, int* key,
                       MPI_Aint state) {
  return create_key(MPI_Comm_create_keyval, copy, erase, key, state);
}

int comm_set_attr(MPI_Comm comm, int key, MPI_Aint value) {
  return mpi::MPII_Comm_set_attr(comm, key, to_bits(value), ValueKind::kAddressInteger);
}

int comm_get_attr(MPI_Comm comm, int key, MPI_Aint* value, int* flag) {
  return get(mpi::MPII_Comm_get_attr, comm, key, value, flag, ValueKind::kAddressInteger);
}

int type_create_keyval(MPI_Copy_function* copy, MPI_Delete_function* erase, int* key,
                       MPI_Aint state) {
  return create_key(MPI_Type_create_keyval, copy, erase, key, state);
}

int type_set_attr(MPI_Datatype type, int key, MPI_Aint value) {
  return mpi::MPII_Type_set_attr(type, key, to_bits(value), ValueKind::kAddressInteger);
}

int type_get_attr(MPI_Datatype type, int key, MPI_Aint* value, int* flag) {
  return get(mpi::MPII_Type_get_attr, type, key, value, flag, ValueKind::kAddressInteger);
}

int win_create_keyval(MPI_Copy_function* copy, MPI_Delete_function* erase, int* key,
                      MPI_Aint state) {
  return create_key(MPI_Win_create_keyval, copy, erase, key, state);
}

int win_set_attr(MPI_Win window, int key, MPI_Aint value) {
  return mpi::MPII_Win_set_attr(window, key, to_bits(value), ValueKind::kAddressInteger);
}

int win_get_attr(MPI_Win window, int key, MPI_Aint* value, int* flag) {
  return get(mpi::MPII_Win_get_attr, window, key, value, flag, ValueKind::kAddressInteger);
}

int keyval_create(MPI_Copy_function* copy, MPI_Delete_function* erase, int* key, int state) {
  return create_key(MPI_Keyval_create, copy, erase, key, state);
}

int attr_put(MPI_Comm comm, int key, int value) {
  return mpi::MPII_Comm_set_attr(comm, key, to_bits(value), ValueKind::kInteger);
}

int attr_get(MPI_Comm comm, int key, int* value, int* flag) {
  return get(mpi::MPII_Comm_get_attr, comm, key, value, flag, ValueKind::kInteger);
}

void copy_attribute(int* /*owner*/, int* /*key*/, void* /*state*/, const MPI_Aint* value,
                    MPI_Aint* copy, int* keep, int* code) {
  *copy = *value;
  *keep = 1;
  *code = MPI_SUCCESS;
}

void copy_integer_attribute(int* /*owner*/, int* /*key*/, void* /*state*/, const int* value,
                            int* copy, int* keep, int* code) {
  *copy = *value;
  *keep = 1;
  *code = MPI_SUCCESS;
}

void copy_no_attribute(int* /*owner*/, int* /*key*/, void* /*state*/, void* /*value*/,
                       void* /*copy*/, int* keep, int* code) {
  *keep = 0;
  *code = MPI_SUCCESS;
}

void delete_nothing(int* /*owner*/, int* /*key*/, void* /*value*/, void* /*state*/, int* code) {
  *code = MPI_SUCCESS;
}

}  // namespace sluice::fortran::by_hand
