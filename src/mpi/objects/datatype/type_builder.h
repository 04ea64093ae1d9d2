// Every datatype constructor is a series of blocks of older types, perhaps with its bounds set.
#pragma once

#include <span>

#include "mpi/objects/datatype/datatype.h"

namespace sluice::mpi {

// Fails rather than overflows.
MPI_Aint checked_product(MPI_Aint a, MPI_Aint b);

// The part of one dimension of an array that a type selects: blocks of `length` indices that begin
// at start, start + period and so on, cut off at the array's size.
struct ArraySlice {
  MPI_Aint size;
  MPI_Aint start;
  MPI_Aint length;
  MPI_Aint period;
};

class TypeBuilder {
 public:
  // For subarrays and distributed arrays. The slices go from the fastest dimension to the slowest.
  static TypeShape array_shape(const Datatype& item, std::span<const ArraySlice> slices);

  // Adds blocks of `length` items each. The displacement and the stride are in bytes.
  void add(const Datatype& type, MPI_Aint length, MPI_Aint displacement, MPI_Aint blocks = 1,
           MPI_Aint stride = 0);
  // These two come after the last block.
  void set_bounds(MPI_Aint lower_bound, MPI_Aint extent);
  void pad_like_a_struct();

  TypeShape finish();

 private:
  // The furthest of the places offered, in one direction. One that was set outranks the others.
  struct Bound {
    int direction;
    std::optional<MPI_Aint> place;
    bool is_set = false;

    void offer(MPI_Aint other, bool other_is_set = false);
    MPI_Aint get() const { return place.value_or(0); }
  };

  // These two leave the signature alone.
  void place(const TypeShape& item, MPI_Aint length, MPI_Aint displacement, MPI_Aint blocks,
             MPI_Aint stride);
  void place_slice(const TypeShape& item, const ArraySlice& slice);
  void add_to_signature(const Datatype& type, std::uint64_t count);

  TypeShape shape_;
  Bound lower_{-1};
  Bound upper_{+1};
  Bound true_lower_{-1};
  Bound true_upper_{+1};
};

}  // namespace sluice::mpi
