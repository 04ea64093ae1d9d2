// A rank's view of a file. The bytes that it selects, in order, are its stream. ROMIO is given the
// same view in flat form, with a byte as its unit, so its offsets are positions in that stream.
#pragma once

#include <string>

#include "mpi/files/flat_type.h"

namespace sluice::mpi {

class View {
 public:
  View(MPI_Offset first_byte, MPI_Datatype unit_type, MPI_Datatype tile_type, const char* name,
       bool is_writable);

  // The run of the file that begins at this position of the stream.
  Run run_at(MPI_Offset position) const;
  // How many of these bytes of the stream come before the first that is past the file's end.
  MPI_Offset bytes_within(MPI_Offset position, MPI_Offset bytes, MPI_Offset file_bytes) const;
  // In units: the first that begins past the file's end.
  MPI_Offset end_of(MPI_Offset file_bytes) const;

  bool is_empty() const { return tile_bytes_ == 0; }
  // ROMIO assumes that every byte of a stream lies after the one before. If that is not so, it gets
  // a view of the whole file, and one call for each run.
  bool is_ascending() const { return is_ascending_; }
  MPI_Offset romios_start() const;
  Ref<Datatype> romios_tile() const;

  // As the program gave them.
  MPI_Offset start;
  Ref<Datatype> unit;
  Ref<Datatype> tile;
  std::string representation_name;

  Representation representation;
  MPI_Offset unit_bytes;

 private:
  std::vector<Run> runs_;
  std::vector<MPI_Offset> positions_;  // of each run, in the tile's stream
  MPI_Offset tile_bytes_ = 0;
  MPI_Offset tile_extent_ = 0;
  bool is_ascending_ = true;
};

// The bytes that one item takes in a file.
MPI_Offset size_in(Representation representation, const Datatype& type);

}  // namespace sluice::mpi
