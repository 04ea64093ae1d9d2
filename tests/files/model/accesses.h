// The standard's rules of consistency: which accesses need a synchronisation between them.
#pragma once

#include <algorithm>
#include <limits>
#include <vector>

#include "files/model/view.h"

namespace files {

struct Access {
  int rank;
  bool writes;
  Spans spans;
  int pending = 0;  // the number of its transfer, until that is complete

  // Whatever asks for the size counts as a read of every byte.
  static Access to_size(int rank) { return {rank, false, {{0, std::numeric_limits<Int>::max()}}}; }
  Int end() const { return spans.empty() ? 0 : spans.back().end(); }
};

// The accesses since all ranks last synchronised.
class Accesses {
 public:
  void synchronise(Int file_size) {
    accesses_.clear();
    agreed_size_ = file_size;
  }
  void add(Access access) { accesses_.push_back(std::move(access)); }
  void complete(int transfer) {
    for (Access& access : accesses_) {
      if (access.pending == transfer) access.pending = 0;
    }
  }

  bool conflict_with(const Access& next) const {
    return std::ranges::any_of(accesses_, [&](const Access& earlier) {
      if (earlier.rank == next.rank && !earlier.pending) return false;
      if (!earlier.writes && !next.writes) return false;
      const bool race_for_the_end = earlier.writes != next.writes && earlier.end() > agreed_size_ &&
                                    next.end() > agreed_size_;
      return race_for_the_end || intersect(earlier.spans, next.spans);
    });
  }

 private:
  std::vector<Access> accesses_;
  Int agreed_size_ = 0;
};

}  // namespace files
