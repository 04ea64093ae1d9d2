// What a program hangs on a communicator, a datatype or a window: values under keys.
#pragma once

#include <list>
#include <mutex>
#include <optional>
#include <vector>

#include "mpi/objects/attribute_callers.h"
#include "mpi/objects/object.h"

namespace sluice::mpi {

struct AttributeValue {
  void* bits;
  ValueKind kind = ValueKind::kPointer;
};

CopyCaller call_c_copy_function;
DeleteCaller call_c_delete_function;

struct Keyval : Object<Keyval, MPI_KEYVAL_INVALID> {
  enum class Owner : std::uint8_t { kCommunicator, kDatatype, kWindow };

  Keyval(Owner kind, MPI_Copy_function* copy, MPI_Delete_function* erase, void* state)
      : owner(kind), on_copy(copy), on_delete(erase), extra_state(state) {}
  static Keyval& from(int handle, Owner owner);

  Owner owner;
  MPI_Copy_function* on_copy;
  MPI_Delete_function* on_delete;
  void* extra_state;
  CopyCaller* call_copy = call_c_copy_function;
  DeleteCaller* call_delete = call_c_delete_function;
};

// These call the program's callbacks, with `owner` as the handle: hold no Call around them.
class Attributes {
 public:
  // C sees an integer that Fortran has set through a pointer to it.
  std::optional<void*> get(const Keyval& key, ValueKind wanted) const;
  void set(int owner, Keyval& key, AttributeValue value);
  void erase(int owner, const Keyval& key);
  void copy_to(int owner, Attributes& duplicate) const;
  void clear(int owner);  // the newest first
  // For when the last user of a freed object lets go of it, and no call is left to return an error.
  void clear_ignoring_errors(int owner);
  bool empty() const;

 private:
  struct Attribute {
    Ref<Keyval> key;
    AttributeValue value;
    bool is_being_deleted = false;

    const Keyval* address_of_key() const { return &*key; }
  };
  void delete_value(int owner, const Keyval& key, std::unique_lock<std::mutex>& lock);
  void forget(const Keyval& key);
  std::vector<Attribute> snapshot() const;

  mutable std::mutex mutex_;
  std::list<Attribute> attributes_;  // get() hands out addresses
};

}  // namespace sluice::mpi
