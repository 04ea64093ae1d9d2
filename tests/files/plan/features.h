// What sequences may contain. Leaving out what a library gets wrong lets the rest be tried on it.
#pragma once

namespace files {

struct Features {
  bool representations = true;  // other than "native"
  bool odd_types = true;    // empty parts, negative or moved bounds, overlaps, _c and MPI_BOTTOM
  bool end_of_file = true;  // reads and writes across it, and seeks from it
  bool nonblocking_collectives = true;
  bool hints = true;
  bool errors = true;
};

}  // namespace files
