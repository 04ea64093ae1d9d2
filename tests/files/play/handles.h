// The library's objects for the model's types and hints.
#pragma once

#include <mpi.h>

#include <map>
#include <stdexcept>
#include <string>
#include <utility>

#include "files/model/type.h"

namespace files {

// The library did not do what the model says.
struct Disagreement : std::runtime_error {
  using std::runtime_error::runtime_error;
};

void expect_success(int code);
void expect_equal(const char* what, Int got, Int expected);

// A committed datatype. The types that it was made from have already been freed.
class Datatype {
 public:
  explicit Datatype(const Type& type);
  // `count` items at an absolute address, for use with MPI_BOTTOM.
  Datatype(const Type& type, Int count, const void* address);
  Datatype(const Datatype&) = delete;
  ~Datatype() { release(handle_); }

  operator MPI_Datatype() const { return handle_; }
  // Frees a datatype unless it is predefined.
  static void release(MPI_Datatype handle);

 private:
  MPI_Datatype handle_;
};

using Hints = std::map<std::string, std::string>;

class Info {
 public:
  explicit Info(const Hints& hints);
  Info(const Info&) = delete;
  ~Info();

  operator MPI_Info() const { return handle_; }

 private:
  MPI_Info handle_ = MPI_INFO_NULL;
};

}  // namespace files
