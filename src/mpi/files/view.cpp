#include "mpi/files/view.h"

#include <algorithm>
#include <climits>

#include "mpi/datatypes/external32.h"
#include "mpi/entry.h"
#include "mpi/objects/datatype/type_builder.h"

namespace sluice::mpi {
namespace {

Representation representation_of(const std::string& name) {
  if (name == "external32" || name == "EXTERNAL32") return Representation::kExternal32;
  if (name != "native" && name != "NATIVE" && name != "internal" && name != "INTERNAL") {
    fail(MPI_ERR_UNSUPPORTED_DATAREP, "\"{}\" is not a data representation", name);
  }
  return Representation::kNative;
}

}  // namespace

MPI_Offset size_in(Representation representation, const Datatype& type) {
  const bool is_native = representation == Representation::kNative;
  return static_cast<MPI_Offset>(is_native ? type.size() : external32::size_of(type));
}

View::View(MPI_Offset first_byte, MPI_Datatype unit_type, MPI_Datatype tile_type, const char* name,
           bool is_writable)
    : start(first_byte),
      unit(Datatype::committed(unit_type)),
      tile(Datatype::committed(tile_type)),
      representation_name(name ? name : ""),
      representation(representation_of(representation_name)),
      unit_bytes(std::max<MPI_Offset>(size_in(representation, *unit), 1)) {
  if (start < 0) fail(MPI_ERR_ARG, "the displacement {} is negative", start);
  FlatType flat = flatten(*tile, representation);
  runs_ = std::move(flat.runs);
  tile_extent_ = flat.in_file->extent();
  positions_.reserve(runs_.size());
  Run last{0, 0};
  for (const Run& run : runs_) {
    if (run.place < last.place) {
      fail(MPI_ERR_IO, "a file type's displacements must not be negative, nor decrease");
    }
    if (run.place < last.place + last.bytes) {
      if (is_writable) fail(MPI_ERR_IO, "the file type overlaps itself, and the file is writable");
      is_ascending_ = false;
    }
    positions_.push_back(tile_bytes_);
    tile_bytes_ += run.bytes;
    last = run;
  }
  if (tile_bytes_ % unit_bytes != 0) {
    fail(MPI_ERR_ARG, "the file type is not made of whole elementary types");
  }
  if (!is_empty() && tile_extent_ < flat.in_file->true_extent()) is_ascending_ = false;
}

Run View::run_at(MPI_Offset position) const {
  if (is_empty()) return {start, 0};
  const MPI_Offset in_tile = position % tile_bytes_;
  const auto index = std::ranges::upper_bound(positions_, in_tile) - positions_.begin() - 1;
  const MPI_Offset skipped = in_tile - positions_[index];
  const MPI_Offset tile_start = start + checked_product(position / tile_bytes_, tile_extent_);
  return {tile_start + runs_[index].place + skipped, runs_[index].bytes - skipped};
}

MPI_Offset View::bytes_within(MPI_Offset position, MPI_Offset bytes, MPI_Offset file_bytes) const {
  if (is_empty()) return 0;
  MPI_Offset within = 0;
  if (is_ascending_) {
    for (MPI_Offset most = bytes; within < most;) {
      const MPI_Offset middle = most - (most - within) / 2;
      run_at(position + middle - 1).place < file_bytes ? within = middle : most = middle - 1;
    }
    return within;
  }
  while (within < bytes) {
    const Run run = run_at(position + within);
    within += std::clamp<MPI_Offset>(file_bytes - run.place, 0, run.bytes);
    if (run.place + run.bytes > file_bytes) break;
  }
  return std::min(within, bytes);
}

MPI_Offset View::end_of(MPI_Offset file_bytes) const {
  if (is_empty()) return 0;
  const MPI_Offset tiles = tile_extent_ > 0 ? file_bytes / tile_extent_ + 1 : 1;
  const MPI_Offset bytes = checked_product(tiles, tile_bytes_);
  MPI_Offset units = bytes_within(0, bytes, file_bytes) / unit_bytes;
  while (units * unit_bytes < bytes && run_at(units * unit_bytes).place < file_bytes) ++units;
  return units;
}

MPI_Offset View::romios_start() const { return is_ascending_ ? run_at(0).place : 0; }

// ROMIO asks only for this type's size, extent and recipe, so the runs need not be in its map too.
Ref<Datatype> View::romios_tile() const {
  Datatype& byte = Datatype::from(MPI_BYTE);
  if (is_empty() || !is_ascending_ || tile_extent_ == tile_bytes_) return byte;
  TypeRecipe recipe{MPI_COMBINER_HINDEXED, {0}, {}, {byte}};
  recipe.integers.reserve(runs_.size() + 1);
  recipe.addresses.reserve(runs_.size());
  for (const Run& run : runs_) {
    for (MPI_Offset done = 0; done < run.bytes; done += INT_MAX) {
      recipe.integers.push_back(static_cast<int>(std::min<MPI_Offset>(run.bytes - done, INT_MAX)));
      recipe.addresses.push_back(run.place + done - runs_.front().place);
    }
  }
  if (recipe.addresses.size() >= INT_MAX) fail(MPI_ERR_TYPE, "the file type has too many pieces");
  recipe.integers[0] = static_cast<int>(recipe.addresses.size());
  TypeBuilder builder;
  builder.add(byte, tile_bytes_, 0);
  builder.set_bounds(0, tile_extent_);
  Ref<Datatype> flat = Datatype::create(builder.finish(), std::move(recipe));
  flat->commit();
  return flat;
}

}  // namespace sluice::mpi
