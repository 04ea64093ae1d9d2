// What a program hangs on a communicator or a datatype: a name, and values under keys.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "mpi/objects/object.h"

namespace sluice::mpi {

struct Keyval : Object<Keyval, MPI_KEYVAL_INVALID> {
  enum class Owner : std::uint8_t { kCommunicator, kDatatype };

  Keyval(Owner kind, MPI_Copy_function* copy, MPI_Delete_function* erase, void* state)
      : owner(kind), on_copy(copy), on_delete(erase), extra_state(state) {}
  static Keyval& from(int handle, Owner owner);

  Owner owner;
  MPI_Copy_function* on_copy;
  MPI_Delete_function* on_delete;
  void* extra_state;
};

// These call the program's callbacks, with `owner` as the handle: hold no Call around them.
class Attributes {
 public:
  std::optional<void*> get(const Keyval& key) const;
  void set(int owner, Keyval& key, void* value);
  void erase(int owner, const Keyval& key);
  void copy_to(int owner, Attributes& duplicate) const;
  void clear(int owner);  // the newest first

 private:
  struct Attribute {
    Ref<Keyval> key;
    void* value;
  };
  std::vector<Attribute> snapshot() const;

  mutable std::mutex mutex_;
  std::vector<Attribute> attributes_;
};

// A member that one thread may set while others read it.
template <class T>
class Guarded {
 public:
  T get() const {
    const std::lock_guard lock(mutex_);
    return value_;
  }
  void set(T value) {
    const std::lock_guard lock(mutex_);
    std::swap(value_, value);
  }

 private:
  mutable std::mutex mutex_;
  T value_;
};

}  // namespace sluice::mpi
