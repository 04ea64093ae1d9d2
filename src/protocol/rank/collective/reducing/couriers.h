// Shares out the exchange between three or four sites among several ranks of each.
//
// In a short allreduce over so few sites, their first ranks all tell one another. A rank that did
// this alone would send three messages across the network and receive three, one after another, and
// each takes a system call of several microseconds. Meanwhile the other ranks of its site would
// only wait. So the first rank keeps one of the exchanges, and the next two ranks, its couriers,
// take one each. The data still crosses the network once. With more sites it crosses several times,
// and those crossings take most of the time, so there are no couriers.
#pragma once

#include "protocol/rank/collective/transfers.h"
#include "protocol/rank/collective/tree.h"

namespace sluice::collective {

// The tree's peers, with one of this rank's couriers in the place of each peer that it serves. The
// couriers come first, since what is sent to them has further to go.
Branches peers_or_couriers(const Team& team, const Tree& tree);

// The site with which this rank exchanges as a courier, if it is one.
std::optional<int> site_served_as_courier(const Team& team);

// Swaps the data of this site's first rank for that of the other site's. A courier runs this after
// it has sent to its parent, and before it receives from it.
Step serve_as_courier(Operation& op, int other_site, std::size_t own_bytes,
                      std::size_t other_bytes);

}  // namespace sluice::collective
