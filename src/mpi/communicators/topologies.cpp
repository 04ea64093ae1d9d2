// Cartesian grids.
#include <algorithm>
#include <array>
#include <numeric>

#include "mpi/communicators/balanced_factors.h"
#include "mpi/communicators/communicators.h"
#include "mpi/communicators/grid_order.h"
#include "mpi/entry.h"

namespace sluice::mpi {
namespace {

using Dimension = CartesianGrid::Dimension;
using Dimensions = std::vector<Dimension>;

const Dimensions& dimensions_of(const Communicator& communicator) {
  return communicator.shape<CartesianGrid>("Cartesian grid").dimensions;
}

int count_of(const Dimensions& dimensions) { return static_cast<int>(dimensions.size()); }

int points_in(const Dimensions& dimensions) {
  int points = 1;
  for (const Dimension& dimension : dimensions) points *= dimension.size;
  return points;
}

Dimensions checked_grid(const Communicator& parent, int count, const int* sizes,
                        const int* periodic) {
  parent.check_intra();
  if (count < 0) fail(MPI_ERR_DIMS, "a grid cannot have {} dimensions", count);
  required_array(periodic, count, "periods");
  Dimensions dimensions;
  int room = parent.size();
  for (const int size : required_array(sizes, count, "dimensions")) {
    if (size <= 0) fail(MPI_ERR_DIMS, "a dimension has size {}", size);
    room /= size;
    if (room == 0) fail(MPI_ERR_ARG, "the grid needs more than {} processes", parent.size());
    dimensions.push_back({size, periodic[dimensions.size()] != 0});
  }
  return dimensions;
}

std::vector<int> coordinates_of(const Dimensions& dimensions, int rank) {
  std::vector<int> coordinates(dimensions.size());
  for (int axis = count_of(dimensions) - 1; axis >= 0; --axis) {
    coordinates[axis] = rank % dimensions[axis].size;
    rank /= dimensions[axis].size;
  }
  return coordinates;
}

// Nothing if it is off the edge.
std::optional<int> wrapped(const Dimension& dimension, long coordinate) {
  const long inside = (coordinate % dimension.size + dimension.size) % dimension.size;
  if (inside != coordinate && !dimension.periodic) return std::nullopt;
  return static_cast<int>(inside);
}

int neighbour(const Dimensions& dimensions, int rank, int axis, long distance) {
  int step = 1;
  for (int faster = axis + 1; faster < count_of(dimensions); ++faster)
    step *= dimensions[faster].size;
  const int own = rank / step % dimensions[axis].size;
  const std::optional<int> other = wrapped(dimensions[axis], own + distance);
  return other ? rank + (*other - own) * step : MPI_PROC_NULL;
}

// Each dimension has two blocks: for the neighbour below, and then the one above. In a periodic
// dimension of size 1 or 2 they are the same rank, and what it sends downwards must still arrive
// from above. So the sources are listed with the one above first.
collective::Neighbourhood neighbourhood_in(const Dimensions& dimensions, int rank) {
  static_assert(MPI_PROC_NULL < 0);
  using Neighbour = collective::Neighbourhood::Neighbour;
  std::vector<Neighbour> sources;
  std::vector<Neighbour> destinations;
  for (int axis = 0; axis < count_of(dimensions); ++axis) {
    const Neighbour below{neighbour(dimensions, rank, axis, -1), 2 * axis};
    const Neighbour above{neighbour(dimensions, rank, axis, 1), 2 * axis + 1};
    destinations.insert(destinations.end(), {below, above});
    sources.insert(sources.end(), {above, below});
  }
  return {rank, points_in(dimensions), sources, destinations};
}

int* output_for(const Dimensions& dimensions, int* array, int room, const char* what) {
  if (room < count_of(dimensions)) {
    fail(MPI_ERR_ARG, "the grid has {} dimensions, but there is room for {}", dimensions.size(),
         room);
  }
  return required_array(array, count_of(dimensions), what).data();
}

// The parent's rank for each point of the grid.
std::vector<int> ranks_for(const Dimensions& dimensions, bool may_reorder) {
  if (may_reorder && runtime().reorders_grids()) {
    std::vector<int> sizes(dimensions.size());
    std::ranges::transform(dimensions, sizes.begin(), &Dimension::size);
    return places_in_blocks(sizes);
  }
  std::vector<int> ranks(points_in(dimensions));
  std::iota(ranks.begin(), ranks.end(), 0);
  return ranks;
}

Ref<Communicator> create_grid(const char* name, Communicator& parent, std::vector<int> ranks,
                              const Dimensions& dimensions) {
  for (int& rank : ranks) rank = parent.group().world_rank(rank);
  Ref<Communicator> communicator = derive_communicator(name, parent, Group::of(ranks));
  if (communicator) {
    communicator->set_topology(
        {CartesianGrid{dimensions}, neighbourhood_in(dimensions, communicator->rank())});
  }
  return communicator;
}

}  // namespace

SLUICE_MPI(Dims_create)(int points, int count, int sizes[]) {
  return enter(__func__, [&] {
    if (points <= 0 || count < 0) {
      fail(MPI_ERR_DIMS, "no grid has {} points in {} dimensions", points, count);
    }
    const std::span<int> dimensions = required_array(sizes, count, "dimensions");
    int rest = points;
    for (const int size : dimensions) {
      if (size < 0 || (size > 0 && rest % size != 0)) {
        fail(MPI_ERR_DIMS, "the given sizes do not divide {}", points);
      }
      rest /= std::max(size, 1);
    }
    const int open = static_cast<int>(std::ranges::count(dimensions, 0));
    if (open == 0 && rest != 1) fail(MPI_ERR_DIMS, "the given sizes do not make {}", points);
    if (open == 0) return;
    for (const int factor : balanced_factors(rest, open))
      *std::ranges::find(dimensions, 0) = factor;
  });
}

SLUICE_MPI(Cart_create)
(MPI_Comm comm, int count, const int sizes[], const int periodic[], int reorder, MPI_Comm* result) {
  return create_communicator(__func__, comm, result, [&](const char* name, Communicator& parent) {
    const Dimensions dimensions = checked_grid(parent, count, sizes, periodic);
    return create_grid(name, parent, ranks_for(dimensions, reorder != 0), dimensions);
  });
}

SLUICE_MPI(Cart_sub)(MPI_Comm comm, const int keep[], MPI_Comm* result) {
  return create_communicator(__func__, comm, result, [&](const char* name, Communicator& parent) {
    const Dimensions& dimensions = dimensions_of(parent);
    required_array(keep, count_of(dimensions), "kept dimensions");
    const std::vector<int> own = coordinates_of(dimensions, parent.rank());
    Dimensions kept;
    std::vector<int> ranks = {0};  // in the grid of the axes so far
    for (int axis = 0; axis < count_of(dimensions); ++axis) {
      const int size = dimensions[axis].size;
      if (keep[axis]) kept.push_back(dimensions[axis]);
      for (const int rank : std::exchange(ranks, {})) {
        for (int at = 0; at < size; ++at) {
          if (keep[axis] || at == own[axis]) ranks.push_back(rank * size + at);
        }
      }
    }
    return create_grid(name, parent, std::move(ranks), kept);
  });
}

SLUICE_MPI(Cart_map)(MPI_Comm comm, int count, const int sizes[], const int periodic[], int* rank) {
  return enter(__func__, comm, [&] {
    const Communicator& parent = Communicator::from(comm);
    const std::vector<int> ranks =
        ranks_for(checked_grid(parent, count, sizes, periodic), /*may_reorder=*/true);
    const auto own = std::ranges::find(ranks, parent.rank());
    required(rank, "rank") =
        own == ranks.end() ? MPI_UNDEFINED : static_cast<int>(own - ranks.begin());
  });
}

SLUICE_MPI(Topo_test)(MPI_Comm comm, int* topology) {
  return enter(__func__, comm, [&] {
    constexpr std::array kKinds = {MPI_CART, MPI_GRAPH, MPI_DIST_GRAPH};  // as in Topology::shape
    const Topology* found = Communicator::from(comm).topology.get();
    required(topology, "topology") = found ? kKinds[found->shape.index()] : MPI_UNDEFINED;
  });
}

SLUICE_MPI(Cartdim_get)(MPI_Comm comm, int* count) {
  return enter(__func__, comm, [&] {
    required(count, "count") = count_of(dimensions_of(Communicator::from(comm)));
  });
}

SLUICE_MPI(Cart_get)(MPI_Comm comm, int room, int sizes[], int periodic[], int coordinates[]) {
  return enter(__func__, comm, [&] {
    const Communicator& communicator = Communicator::from(comm);
    const Dimensions& dimensions = dimensions_of(communicator);
    std::ranges::transform(dimensions, output_for(dimensions, sizes, room, "dimensions"),
                           &Dimension::size);
    std::ranges::transform(dimensions, output_for(dimensions, periodic, room, "periods"),
                           &Dimension::periodic);
    std::ranges::copy(coordinates_of(dimensions, communicator.rank()),
                      output_for(dimensions, coordinates, room, "coordinates"));
  });
}

SLUICE_MPI(Cart_coords)(MPI_Comm comm, int rank, int room, int coordinates[]) {
  return enter(__func__, comm, [&] {
    const Communicator& communicator = Communicator::from(comm);
    const Dimensions& dimensions = dimensions_of(communicator);
    communicator.checked_world_rank(rank);
    std::ranges::copy(coordinates_of(dimensions, rank),
                      output_for(dimensions, coordinates, room, "coordinates"));
  });
}

SLUICE_MPI(Cart_rank)(MPI_Comm comm, const int coordinates[], int* result) {
  return enter(__func__, comm, [&] {
    const Dimensions& dimensions = dimensions_of(Communicator::from(comm));
    required_array(coordinates, count_of(dimensions), "coordinates");
    int rank = 0;
    for (int axis = 0; axis < count_of(dimensions); ++axis) {
      const std::optional<int> at = wrapped(dimensions[axis], coordinates[axis]);
      if (!at) fail(MPI_ERR_ARG, "coordinate {} is outside dimension {}", coordinates[axis], axis);
      rank = rank * dimensions[axis].size + *at;
    }
    required(result, "rank") = rank;
  });
}

SLUICE_MPI(Cart_shift)(MPI_Comm comm, int axis, int distance, int* source, int* destination) {
  return enter(__func__, comm, [&] {
    const Communicator& communicator = Communicator::from(comm);
    const Dimensions& dimensions = dimensions_of(communicator);
    if (axis < 0 || axis >= count_of(dimensions))
      fail(MPI_ERR_ARG, "the grid has no dimension {}", axis);
    required(source, "source") = neighbour(dimensions, communicator.rank(), axis, -long{distance});
    required(destination, "destination") =
        neighbour(dimensions, communicator.rank(), axis, distance);
  });
}

}  // namespace sluice::mpi
