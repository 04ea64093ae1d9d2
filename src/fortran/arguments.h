// How a Fortran argument becomes a C one. Integers, handles, statuses and LOGICALs need nothing.
#pragma once

#include <mpi.h>

#include <string>

#include "fortran/markers.h"

namespace sluice::fortran {

// In mpi_f08, IERROR is optional.
inline void set_error(int* variable, int code) {
  if (variable) *variable = code;
}

// Becomes whichever pointer the function wants, such as one to a callback.
class AnyPointer {
 public:
  explicit AnyPointer(void* pointer) : pointer_(pointer) {}
  template <class T>
  operator T*() const {  // NOLINT(google-explicit-constructor)
    return reinterpret_cast<T*>(pointer_);
  }

 private:
  void* pointer_;
};

std::string trimmed(const char* characters, std::size_t length);
std::string trimmed_at_end(const char* characters, std::size_t length);

// These are made as temporaries in a call, and give Fortran the result when it has returned.

// Has room for any string that C returns. The variable keeps its value if C writes nothing.
class OutputString {
 public:
  OutputString(char* variable, std::size_t length);
  ~OutputString();
  OutputString(const OutputString&) = delete;
  OutputString& operator=(const OutputString&) = delete;
  operator char*() { return in_c_.data(); }  // NOLINT(google-explicit-constructor)

 private:
  char* variable_;
  std::size_t length_;
  std::string in_c_;
};

class OutputFile {
 public:
  explicit OutputFile(int* variable) : variable_(variable), in_c_(PMPI_File_f2c(*variable)) {}
  ~OutputFile() { *variable_ = PMPI_File_c2f(in_c_); }
  OutputFile(const OutputFile&) = delete;
  OutputFile& operator=(const OutputFile&) = delete;
  operator MPI_File*() { return &in_c_; }  // NOLINT(google-explicit-constructor)

 private:
  int* variable_;
  MPI_File in_c_;
};

class OutputStorage {
 public:
  explicit OutputStorage(void* variable) : variable_(static_cast<void**>(variable)) {}
  ~OutputStorage() { *variable_ = f08_storage(*variable_); }
  OutputStorage(const OutputStorage&) = delete;
  OutputStorage& operator=(const OutputStorage&) = delete;
  operator void*() { return variable_; }  // NOLINT(google-explicit-constructor)

 private:
  void** variable_;
};

}  // namespace sluice::fortran
