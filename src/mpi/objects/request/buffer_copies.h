// Copies that a request uses in place of the program's buffers. The Fortran layer makes them.
#pragma once

#include <memory>

namespace sluice::mpi {

class BufferCopies {
 public:
  virtual ~BufferCopies() = default;
  virtual void copy_in() = 0;   // each time that a persistent request is started
  virtual void copy_out() = 0;  // each time that the program learns that it is done

  // Those that the request had before these. They are only read, and only have to last.
  std::unique_ptr<BufferCopies> earlier;
};

}  // namespace sluice::mpi
