// The ways in which a collective's arguments describe memory.
#pragma once

#include "mpi/objects/datatype/datatype.h"
#include "protocol/rank/collective/memory/blocks.h"

namespace sluice::mpi {

// An array of counts or displacements: of int, or in a large-count form of MPI_Count or MPI_Aint.
class IntegerArray {
 public:
  IntegerArray(const int* values) : narrow_(values) {}      // NOLINT(google-explicit-constructor)
  IntegerArray(const MPI_Count* values) : wide_(values) {}  // NOLINT(google-explicit-constructor)

  // Fails if it is null and should not be empty.
  const IntegerArray& checked(int length, const char* what) const {
    if (!wide_) required_array(narrow_, length, what);
    return *this;
  }
  MPI_Count operator[](int index) const { return wide_ ? wide_[index] : narrow_[index]; }

 private:
  const int* narrow_ = nullptr;
  const MPI_Count* wide_ = nullptr;
};

// `count` elements: in all, or for each rank in turn.
struct Even {
  const void* address;
  MPI_Count count;
  MPI_Datatype type;
};

// A count for each rank, and a displacement in elements.
struct Uneven {
  const void* address;
  IntegerArray counts;
  IntegerArray displacements;
  MPI_Datatype type;
};

// A count and a datatype for each rank, and a displacement in bytes.
struct Mixed {
  const void* address;
  IntegerArray counts;
  IntegerArray displacements;
  const MPI_Datatype* types;
};

// For an input that has the address of its call's output. Unless both are contiguous, nothing short
// of a whole copy keeps the one from overwriting the other.
class InputCopy {
 public:
  // Of different arguments at MPI_BOTTOM, the addresses say nothing.
  static bool is_one_buffer(const void* input, const void* output) {
    return input == output && input != MPI_BOTTOM;
  }
  // Whether collective::copy() is enough for one such block.
  static bool can_move(const collective::View& from, const collective::View& to) {
    return from.is_same_as(to) || (from.is_contiguous() && to.is_contiguous());
  }

  void make_room_for(const collective::View& input) { room_.resize(input.bytes()); }
  // The input itself, unless room was made.
  collective::View of(const collective::View& input) {
    if (room_.empty()) return input;
    input.read(room_.data());
    return {room_.data(), room_.size()};
  }

 private:
  std::vector<std::byte> room_;
};

// Checks such arguments, and keeps alive the datatypes that the results refer to.
class BufferArguments {
 public:
  collective::View view(const Even& memory);
  collective::Blocks blocks(const Even& memory, int ranks);
  collective::Blocks blocks(const Uneven& memory, int ranks);
  collective::Blocks blocks(const Mixed& memory, int ranks);

 private:
  const Datatype& hold(MPI_Datatype handle);

  std::vector<Ref<Datatype>> types_;
};

}  // namespace sluice::mpi
