#include <fcntl.h>
#include <mpi.h>
#include <sluice_checkpoint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
#define M(x) !strcmp(getenv("MODE"), x)
int main(int argc, char** argv) {
  int rank, size, fd = -1, done = 0;
  long v = 0, *p;
  const char* folder;
  MPI_File f;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  int io = !strncmp(getenv("MODE"), "io", 2);
  if (sluice_checkpoint_restore(&folder)) MPI_Abort(MPI_COMM_WORLD, 4);
  if (folder && rank == 0) puts("resumed");
  if (io) {
    MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_RDWR, MPI_INFO_NULL, &f);
    if (M("ioatomic")) MPI_File_set_atomicity(f, 1);
    MPI_File_read_at_all(f, rank * 8, &v, 1, MPI_LONG, MPI_STATUS_IGNORE);
  } else if (M("mapclosed") || M("mapopen")) {
    fd = open(argv[1], O_RDWR);
    p = mmap(0, 4096, 3, MAP_SHARED, fd, 0);
    if (M("mapclosed")) close(fd);
  } else if (M("oneclosed")) {
    fd = open(argv[1], O_RDWR);
    pread(fd, &v, 8, 0);
  }
  for (int step = 0; !done; ++step) {
    if (step >= atoi(getenv("FROM"))) {
      ++v;
      if (M("ioshared"))
        MPI_File_write_shared(f, &v, 1, MPI_LONG, MPI_STATUS_IGNORE);
      else if (M("ioone"))
        MPI_File_write_at(f, rank * 8, &v, 1, MPI_LONG, MPI_STATUS_IGNORE);
      else if (io)
        MPI_File_write_at_all(f, rank * 8, &v, 1, MPI_LONG, MPI_STATUS_IGNORE), MPI_File_sync(f);
      else if (M("oneclosed")) {
        if (fd >= 0) pwrite(fd, &v, 8, rank * 8);
        if (rank == 1 && fd >= 0) close(fd), fd = -1;
      } else if (M("reopen")) {
        if (rank == size - 1) {
          fd = open(argv[1], O_WRONLY);
          pwrite(fd, &v, 8, 0);
          close(fd);
        }
      } else
        p[rank]++;
    }
    sluice_checkpoint_begin(&folder);
    sluice_checkpoint_commit();
    if (step == 4) fclose(fopen("committed", "w"));
    usleep(50000);
    done = access("finish", F_OK) == 0;
    MPI_Bcast(&done, 1, MPI_INT, 0, MPI_COMM_WORLD);
  }
  if (io) MPI_File_close(&f);
  return MPI_Finalize();
}
