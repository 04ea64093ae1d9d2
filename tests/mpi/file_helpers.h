/* A folder for a test's files, and a view in which the ranks' parts are interleaved. */
#pragma once

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "check.h"

#define SUCCEEDS(call) CHECK((call) == MPI_SUCCESS)

static char folder[64] = "/tmp/sluice-files-XXXXXX";

static inline void make_folder(void) {
  if (rank == 0) CHECK(mkdtemp(folder));
  MPI_Bcast(folder, sizeof folder, MPI_CHAR, 0, WORLD);
}

/* Good until the next call. */
static inline const char* path_of(const char* name) {
  static char path[128];
  snprintf(path, sizeof path, "%s/%s", folder, name);
  return path;
}

/* Collective calls take several rounds with so small a buffer. */
static inline MPI_File open_new(const char* name) {
  const int mode = MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE;
  MPI_Info hints;
  MPI_File file;
  MPI_Info_create(&hints);
  MPI_Info_set(hints, "cb_buffer_size", "16384");
  SUCCEEDS(MPI_File_open(WORLD, path_of(name), mode, hints, &file));
  MPI_Info_free(&hints);
  return file;
}

/* The ranks' blocks of so many ints alternate in the file. */
static inline MPI_File open_in_blocks(const char* name, int ints) {
  const MPI_Aint bytes = ints * sizeof(int);
  MPI_File file = open_new(name);
  MPI_Datatype block, tile;
  MPI_Type_contiguous(ints, MPI_INT, &block);
  MPI_Type_create_resized(block, 0, size * bytes, &tile);
  MPI_Type_commit(&tile);
  SUCCEEDS(MPI_File_set_view(file, rank * bytes, MPI_INT, tile, "native", MPI_INFO_NULL));
  MPI_Type_free(&block);
  MPI_Type_free(&tile);
  return file;
}
