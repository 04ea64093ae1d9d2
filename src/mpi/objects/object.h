// What communicators, groups, datatypes and the like have in common: a handle, and a life that
// lasts until the program has freed them and no pending operation needs them.
#pragma once

#include <utility>

#include "mpi/objects/deferred_work.h"
#include "mpi/objects/handle_table.h"

namespace sluice::mpi {

// A counted reference to an Object.
template <class T>
class Ref {
 public:
  Ref() = default;
  Ref(T& object) : object_(&object) { object.retain(); }  // NOLINT(google-explicit-constructor)
  Ref(const Ref& other) : object_(other.object_) {
    if (object_) object_->retain();
  }
  Ref(Ref&& other) noexcept : object_(std::exchange(other.object_, nullptr)) {}
  Ref& operator=(Ref other) noexcept {
    std::swap(object_, other.object_);
    return *this;
  }
  ~Ref() {
    if (object_) object_->release();
  }

  T& operator*() const { return *object_; }
  T* operator->() const { return object_; }
  explicit operator bool() const { return object_ != nullptr; }

 private:
  T* object_ = nullptr;
};

// T derives from this. Its destructor may run under the runtime's lock, so it must call neither
// the runtime nor the program. If T has a member `attributes`, they are deleted first, and outside
// that lock.
template <class T, int kNullHandle>
class Object {
 public:
  Object(const Object&) = delete;
  Object& operator=(const Object&) = delete;

  template <class... Arguments>
  static Ref<T> create(Arguments&&... arguments) {
    Ref<T> object = *new T(std::forward<Arguments>(arguments)...);
    object->handle_ = table_.insert(*object);
    return object;
  }

  // Predefined objects are never counted and never destroyed.
  template <class... Arguments>
  static T& create_predefined(int handle, Arguments&&... arguments) {
    T& object = *new T(std::forward<Arguments>(arguments)...);
    object.handle_ = handle;
    object.predefined_ = true;
    return object;
  }

  // The same, for one that has no fixed handle.
  template <class... Arguments>
  static T& create_permanent(Arguments&&... arguments) {
    T& object = create_predefined(kNullHandle, std::forward<Arguments>(arguments)...);
    object.handle_ = table_.insert(object);
    return object;
  }

  // Null unless the handle is of a live object from create().
  static T* find_created(int handle) { return table_.find(handle); }

  int handle() const { return handle_; }
  bool is_predefined() const { return predefined_; }

  // Returns the handle, which the program must free once for each time that it was given.
  int give_to_program() {
    if (!predefined_) ++held_by_program_;
    retain();
    return handle_;
  }
  int times_held_by_program() const { return held_by_program_; }
  // Whether the program's handle is all that keeps it alive.
  bool is_used_by_program_alone() const { return references_ == 1 && held_by_program_ == 1; }
  // For MPI_*_free. It may destroy the object.
  void take_from_program(int& handle, int error_class) {
    if (!predefined_) {
      if (held_by_program_ == 0) fail(error_class, "the handle has been freed already");
      --held_by_program_;
    }
    handle = kNullHandle;
    release();
  }

  void retain() const {
    if (!predefined_) references_.fetch_add(1, std::memory_order_relaxed);
  }
  void release() const {
    if (!predefined_ && references_.fetch_sub(1, std::memory_order_acq_rel) == 1) destroy();
  }

 protected:
  Object() = default;
  ~Object() = default;

 private:
  [[gnu::noinline]] void destroy() const {
    if constexpr (requires(T & object) { object.attributes; }) {
      auto& attributes = const_cast<T*>(static_cast<const T*>(this))->attributes;
      if (!attributes.empty()) {
        retain();  // the delete callbacks get a valid handle
        return DeferredWork::run_outside_lock([this, &attributes] {
          attributes.clear_ignoring_errors(handle_);
          release();
        });
      }
    }
    if (handle_ != kNullHandle) table_.erase(handle_);
    delete static_cast<const T*>(this);
  }

  static inline constinit HandleTable<T, kNullHandle> table_;

  int handle_ = kNullHandle;
  bool predefined_ = false;
  mutable std::atomic<int> references_ = 0;
  std::atomic<int> held_by_program_ = 0;
};

}  // namespace sluice::mpi
