// Who a rank exchanges blocks with in a neighbourhood collective, and in what order.
#pragma once

#include <span>
#include <vector>

namespace sluice::collective {

// A rank may have any number of neighbours, but keeps only a few transfers pending. If each rank
// went through its own list in the program's order, two of them could each wait for a transfer that
// the other has not reached. So all ranks take the edges in one order, which both ends of an edge
// can work out alone: by the distance from source to destination round the team, and then by the
// edge's place among those that join the same two ranks. The first unfinished edge in that order
// has always been started at both ends.
class Neighbourhood {
 public:
  // One end of an edge: the rank at the other end, and the block of this rank's buffer.
  struct Neighbour {
    int rank;
    int block;
  };
  struct Transfer {
    Neighbour neighbour;
    bool is_send;
  };

  // Of several edges from one rank to another, the first in the source's list of destinations is
  // the first in the destination's list of sources, and so on. A negative rank stands for a
  // neighbour that is missing: its block is neither sent nor written.
  Neighbourhood(int self, int team_size, std::span<const Neighbour> sources,
                std::span<const Neighbour> destinations);

  // Neighbours whose blocks are in the order of the list.
  static std::vector<Neighbour> in_order(std::span<const int> ranks);

  int source_count() const { return source_count_; }
  int destination_count() const { return destination_count_; }
  const std::vector<Transfer>& transfers() const { return transfers_; }

 private:
  int source_count_;
  int destination_count_;
  std::vector<Transfer> transfers_;
};

}  // namespace sluice::collective
