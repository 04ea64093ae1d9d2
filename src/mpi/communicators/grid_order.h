// An order of a grid's points in which any run of them forms a compact block.
//
// A machine has a run of consecutive ranks, so in this order few of its faces meet other machines.
// The order follows from the grid's sizes alone, and so a program's bits do not depend on its
// placement. See journal/reordered-grids.md.
#pragma once

#include <span>
#include <vector>

namespace sluice::mpi {

// For each point, by rows, its place in that order.
std::vector<int> places_in_blocks(std::span<const int> sizes);

}  // namespace sluice::mpi
