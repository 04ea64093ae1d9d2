// A pool that is full for certain, for the length of a scope.
#pragma once

#include "program.h"

namespace sluice_test {

inline constexpr int kFillerTag = 1, kWantedTag = 2, kMarkerTag = 3;
inline int pool_bytes = 0;  // set by main()

// Fills a collector's pool twice over from all other ranks but `spared`, and empties it at the end
// of the scope. Each sender's marker travels behind its filler, so once the markers are in, the
// pool has overflowed for certain.
class FullPool {
 public:
  explicit FullPool(int collector, int spared = -1) : collector_(collector) {
    for (int rank = 0; rank < Size(); ++rank) {
      if (rank != collector && rank != spared) senders_.push_back(rank);
    }
    each_ = 2 * pool_bytes / kResultBytes / static_cast<int>(senders_.size()) + 1;
    Stream markers(kMarkerTag);
    if (Rank() == collector) {
      for (int sender : senders_) markers.Receive(sender, 8);
    } else if (Rank() != spared) {
      for (int i = 0; i < each_; ++i) filler_.StartSend(collector);
      markers.StartSend(collector, 8);
      markers.FinishSends();
    }
    MPI_Barrier(MPI_COMM_WORLD);
  }

  ~FullPool() {
    MPI_Barrier(MPI_COMM_WORLD);
    for (std::size_t i = 0; Rank() == collector_ && i < senders_.size() * each_; ++i) {
      filler_.Receive(MPI_ANY_SOURCE);
    }
    filler_.FinishSends();
    MPI_Barrier(MPI_COMM_WORLD);  // or the wildcards above could match later messages
  }

 private:
  int collector_;
  int each_;
  std::vector<int> senders_;
  Stream filler_{kFillerTag};
};

}  // namespace sluice_test
