// Spanning trees over a team that enter each site once. Each rank works out only its own part.
#pragma once

#include <array>

#include "protocol/rank/collective/butterfly.h"

namespace sluice::collective {

inline constexpr int kNobody = -1;
// Peers send w(w-1) messages where a root and its children would send 2(w-1).
inline constexpr int kMostPeers = 4;
// The most sites, or groups of them, that one step of a short allreduce joins.
inline constexpr int kWidestCrossing = 32;
// Some algorithms have work or messages that grow faster than the team does.
inline constexpr int kMostRanksOfASmallTeam = 64;

// A neighbour in a tree, and the ranks for which it speaks.
struct Branch {
  int rank;
  RankRange ranks;
};

class Branches {
 public:
  Branches() {}  // leaves the array uninitialised

  void push_back(const Branch& branch) {
    SLUICE_CHECK(size_ < static_cast<int>(items_.size()));
    items_[size_++] = branch;
  }
  int size() const { return size_; }
  const Branch& operator[](int index) const { return items_[index]; }
  Branch* begin() { return items_.data(); }
  Branch* end() { return items_.data() + size_; }
  const Branch* begin() const { return items_.data(); }
  const Branch* end() const { return items_.data() + size_; }

 private:
  std::array<Branch, 128> items_;  // enough for millions of ranks
  int size_ = 0;
};

// Whether the first ranks of all sites are peers. In a larger team a rank's waiting neighbours
// share its writes, and a tree has fewer messages.
bool are_all_sites_peers(const Team& team);
// Whether every rank is one.
inline bool has_only_peers(const Team& team) {
  return team.widest_site() == 1 && are_all_sites_peers(team);
}

// What a peer does in one round. A source speaks for all the ranks that it has heard from.
struct Swap {
  Branches sources;
  Branches targets;
};

// Wide and shallow, for short messages. Every subtree is a range of consecutive ranks.
struct Tree {
  // A narrow one is for messages whose copying outweighs their latency. A square one joins many
  // sites by rows, and the rows' first ranks are peers. That takes three crossings, all along the
  // links of the agents' grid if the team has every machine.
  enum class Width : std::uint8_t { kWide, kNarrow, kSquare };

  Tree(const Team& team, int root, Width width = Width::kWide);
  // For results that all ranks need. If the top level is narrow, it has no root: its ranks are
  // peers that tell one another in rounds, which saves the hop back down.
  explicit Tree(const Team& team, Width width = Width::kWide);

  int rounds() const { return butterfly().rounds(); }
  Swap swap(int round) const;
  // The rank that has, after this round, what this one tells that peer.
  int way_to(int peer, int round) const {
    return peers[butterfly().stop_on_the_way(own_peer, peer, round)].rank;
  }
  Butterfly butterfly() const {
    return {peers.size(),
            peers.size() <= most_peers_in_one_round ? peers.size() : kWidestLastRound};
  }

  int parent = kNobody;
  RankRange ranks;    // this rank's subtree
  Branches children;  // the smallest subtrees first
  Branches peers;     // in rank order, with this rank if it is one
  int own_peer = 0;
  int most_peers_in_one_round = kMostPeers;
};

// For long messages that flow through in pieces: a site feeds at most `fan_out` others, and with 0
// each site is a tree of its own. Only the ranks of its branches have a meaning.
struct Pipeline {
  Pipeline(const Team& team, int root, int fan_out);

  int parent = kNobody;
  Branches children;  // in this site
  Branches next_sites;
  bool joins_sites = false;  // this rank has its parent, or some child, in another site
};

}  // namespace sluice::collective
