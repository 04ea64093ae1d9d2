// Strings on their way to and from the program.
#pragma once

#include <string>
#include <string_view>

#include "mpi/objects/error/error.h"

namespace sluice::mpi {

// Cuts the text to fit, with its terminator, in `capacity` bytes. Returns the length written.
inline int copy_out(std::string_view text, char* out, std::size_t capacity) {
  const std::size_t length = text.copy(&required(out, "string"), capacity - 1);
  out[length] = '\0';
  return static_cast<int>(length);
}

inline std::string object_name_from(const char* name) {
  return std::string(std::string_view(&required(name, "name")).substr(0, MPI_MAX_OBJECT_NAME - 1));
}

}  // namespace sluice::mpi
