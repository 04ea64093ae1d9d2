// A member that one thread may set while others read it.
#pragma once

#include <mutex>
#include <utility>

namespace sluice::mpi {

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
