/* What the programs here share. Each runs the one case that its argument names, on 4 ranks. */
#pragma once

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "faulty_file_system.h"
#include "mpi/check.h"

#define SUCCEEDS(call) CHECK((call) == MPI_SUCCESS)
/* CMakeLists.txt makes a test of each line that begins with this. */
#define CASE(name) \
  if (strcmp(chosen, #name) == 0) return name(), MPI_Finalize()

static MPI_File file;

static inline const char* start_case(int count, char** arguments) {
  start_test(MPI_THREAD_MULTIPLE);
  CHECK(count == 2 && size == 4);
  enter_faulty_folder();
  return arguments[1];
}

/* The hint is set to `value`, unless it is null. */
static inline int try_to_open(const char* name, int mode, const char* hint, const char* value) {
  MPI_Info hints;
  MPI_Info_create(&hints);
  if (hint) MPI_Info_set(hints, hint, value);
  MPI_Barrier(WORLD);
  const int code = MPI_File_open(WORLD, name, mode, hints, &file);
  MPI_Info_free(&hints);
  return code;
}

static inline void open_file(const char* name) {
  SUCCEEDS(try_to_open(name, MPI_MODE_CREATE | MPI_MODE_RDWR, NULL, NULL));
}

static inline void open_atomic(const char* name) {
  open_file(name);
  SUCCEEDS(MPI_File_set_atomicity(file, 1));
}

/* The rank sees every so many bytes, so each is written by a system call of its own. */
static inline void view_every(int stride, MPI_Offset first) {
  MPI_Datatype spaced;
  MPI_Type_create_resized(MPI_CHAR, 0, stride, &spaced);
  MPI_Type_commit(&spaced);
  SUCCEEDS(MPI_File_set_view(file, first, MPI_CHAR, spaced, "native", MPI_INFO_NULL));
  MPI_Type_free(&spaced);
}

static inline int write_at(MPI_Offset offset, const char* text) {
  return MPI_File_write_at(file, offset, text, strlen(text), MPI_CHAR, MPI_STATUS_IGNORE);
}

/* "a" for rank 0, "b" for rank 1, and so on. */
static inline const char* own_letter(void) { return (const char*[]){"a", "b", "c", "d"}[rank]; }

static inline void tell(int other) { MPI_Send(NULL, 0, MPI_INT, other, 0, WORLD); }
static inline void hear_from(int other) {
  MPI_Recv(NULL, 0, MPI_INT, other, 0, WORLD, MPI_STATUS_IGNORE);
}

/* These two go past both MPI and the faults. */
static inline void make_file(const char* name, const char* text) {
  FILE* made = fopen(name, "w");
  CHECK(made && fputs(text, made) >= 0 && fclose(made) == 0);
}

/* Good until the next call. */
static inline const char* text_of(const char* name) {
  static char text[1 << 16];
  FILE* saved = fopen(name, "r");
  CHECK(saved);
  memset(text, 0, sizeof text);
  CHECK(fread(text, 1, sizeof text - 1, saved) < sizeof text - 1 && fclose(saved) == 0);
  return text;
}

static inline int holds(const char* name, const char* text) {
  return strcmp(text_of(name), text) == 0;
}
