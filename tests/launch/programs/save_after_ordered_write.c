// Rank 1 crashes just before the last agreement of an ordered write, and rank 0 then tries to save
// a word through the shared file pointer.
#define _GNU_SOURCE
#include <fcntl.h>
#include <glob.h>
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static MPI_File file;

static int save(void) {
  return MPI_File_write_shared(file, "state", 5, MPI_CHAR, MPI_STATUS_IGNORE);
}

static void* save_in_thread(void* unused) {
  save();
  return unused;
}

// A thread that waits for the count's lock keeps its rank out of that agreement.
static void occupy_the_pointer(void) {
  glob_t count;
  pthread_t thread;
  const struct flock lock = {.l_type = F_WRLCK, .l_len = 1};
  if (save() || glob(".saved.shfp.*", 0, NULL, &count) ||
      fcntl(open(count.gl_pathv[0], O_RDWR), F_OFD_SETLK, &lock) ||
      pthread_create(&thread, NULL, save_in_thread, NULL)) {
    puts("the pointer is not occupied");
    fflush(stdout);
  }
  usleep(300000);
}

int main(void) {
  int rank, level;
  MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_File_open(MPI_COMM_WORLD, "saved", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
  if (rank == 0) {
    MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
  } else {
    MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    occupy_the_pointer();
    alarm(1);
  }
  while (MPI_File_write_ordered(file, "a", 1, MPI_CHAR, MPI_STATUS_IGNORE) == MPI_SUCCESS) {
  }
  puts(save() == MPI_SUCCESS ? "saved" : "refused");
  return 1;
}
