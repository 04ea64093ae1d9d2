// A nonblocking collective that moves data, with every block recorded on both sides.
#pragma once

#include <string>

#include "buffer.h"

namespace audit {

class Exchange {
 public:
  // `dice` chooses the operation, its root and its sizes, so it must be the same on every rank.
  Exchange(std::string name, MPI_Comm everyone, uint64_t dice);
  void finish();

 private:
  struct Blocks {
    std::vector<int> lengths;
    std::vector<int> offsets;
    Bytes bytes;
  };

  bool flows(int from, int to) const;
  int length(int from, int to) const;
  void lay_out();
  void start(MPI_Comm everyone);

  std::string name_;
  uint64_t dice_;
  int kind_;
  int root_;
  bool is_even_;
  Blocks out_;
  Blocks in_;
  MPI_Request request_ = MPI_REQUEST_NULL;
};

}  // namespace audit
