/* Writes a volume with parallel HDF5 in several layouts, and reads each back split another way.
   It is built against Debian's libhdf5-mpich: hdf5_volume FILE */
#include <hdf5.h>
#include <stdio.h>
#include <stdlib.h>

enum { kSide = 48, kDepth = 64 };
static const hsize_t kVolume[3] = {kSide, kSide, kDepth};
static int rank, size;

static hid_t checked(hid_t result) {
  if (result < 0) MPI_Abort(MPI_COMM_WORLD, 1);
  return result;
}

/* A rank's part is every size-th plane across one of the first two axes. */
typedef struct {
  hsize_t start[3], stride[3], count[3];
  hid_t in_file, in_memory;
  float* values;
} Part;

static Part part_across(int axis) {
  Part part = {{0, 0, 0}, {1, 1, 1}, {kSide, kSide, kDepth}};
  part.start[axis] = rank;
  part.stride[axis] = size;
  part.count[axis] = (kSide - rank + size - 1) / size;
  part.in_file = checked(H5Screate_simple(3, kVolume, NULL));
  checked(
      H5Sselect_hyperslab(part.in_file, H5S_SELECT_SET, part.start, part.stride, part.count, NULL));
  part.in_memory = checked(H5Screate_simple(3, part.count, NULL));
  part.values = calloc(kSide * kSide * kDepth, sizeof(float));
  return part;
}

static long length_of(const Part* part) { return part->count[0] * part->count[1] * kDepth; }

static float value_at(const Part* part, long index) {
  const long x = part->start[0] + index / kDepth / part->count[1] * part->stride[0];
  const long y = part->start[1] + index / kDepth % part->count[1] * part->stride[1];
  return (x * kSide + y) * kDepth + index % kDepth + 0.5f;
}

static void write_and_read(hid_t file, const char* name, hid_t layout, H5FD_mpio_xfer_t mode) {
  const Part out = part_across(1), in = part_across(0);
  const hid_t transfer = checked(H5Pcreate(H5P_DATASET_XFER));
  checked(H5Pset_dxpl_mpio(transfer, mode));
  const hid_t dataset = checked(
      H5Dcreate2(file, name, H5T_IEEE_F32LE, out.in_file, H5P_DEFAULT, layout, H5P_DEFAULT));
  for (long i = 0; i < length_of(&out); ++i) out.values[i] = value_at(&out, i);
  checked(H5Dwrite(dataset, H5T_NATIVE_FLOAT, out.in_memory, out.in_file, transfer, out.values));

  /* HDF5 falls back to independent I/O without a word if it does not trust the library. */
  H5D_mpio_actual_io_mode_t used;
  checked(H5Pget_mpio_actual_io_mode(transfer, &used));
  checked((used != H5D_MPIO_NO_COLLECTIVE) == (mode == H5FD_MPIO_COLLECTIVE) ? 0 : -1);

  checked(H5Fflush(file, H5F_SCOPE_GLOBAL));
  MPI_Barrier(MPI_COMM_WORLD);
  checked(H5Dread(dataset, H5T_NATIVE_FLOAT, in.in_memory, in.in_file, transfer, in.values));
  for (long i = 0; i < length_of(&in); ++i) checked(in.values[i] == value_at(&in, i) ? 0 : -1);
  checked(H5Dclose(dataset));
  free(out.values);
  free(in.values);
}

int main(int count, char** arguments) {
  MPI_Init(&count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  char library[MPI_MAX_LIBRARY_VERSION_STRING];
  int length;
  MPI_Get_library_version(library, &length);
  if (rank == 0) printf("written by %.6s\n", library);

  const hid_t access = checked(H5Pcreate(H5P_FILE_ACCESS));
  checked(H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL));
  checked(H5Pset_coll_metadata_write(access, 1));
  const hid_t file = checked(H5Fcreate(arguments[1], H5F_ACC_TRUNC, H5P_DEFAULT, access));
  const hid_t layout = checked(H5Pcreate(H5P_DATASET_CREATE));
  write_and_read(file, "independent", layout, H5FD_MPIO_INDEPENDENT);
  write_and_read(file, "collective", layout, H5FD_MPIO_COLLECTIVE);
  checked(H5Pset_chunk(layout, 3, (hsize_t[]){8, 12, kDepth}));
  write_and_read(file, "chunked", layout, H5FD_MPIO_COLLECTIVE);
  /* For a compressed chunk, all the ranks that share it send their pieces to one, unasked. */
  checked(H5Pset_deflate(layout, 1));
  write_and_read(file, "compressed", layout, H5FD_MPIO_COLLECTIVE);
  /* That rank probes for each piece before it receives it, so every piece arrives unexpected. With
     6 ranks these pieces have 32 KiB: they are sent eagerly, and cannot fit into a pool of 16 KiB.
   */
  checked(H5Pset_chunk(layout, 3, (hsize_t[]){16, kSide, kDepth}));
  write_and_read(file, "compressed_slabs", layout, H5FD_MPIO_COLLECTIVE);
  checked(H5Fclose(file));
  return MPI_Finalize();
}
