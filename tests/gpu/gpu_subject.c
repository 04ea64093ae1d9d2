/* Rank 1 sends one message to rank 0, in the way that the arguments name. The driver is loaded
   before MPI_Init. */
#include <sys/mman.h>

#include "gpu_memory.h"

static void send_a_face(void* memory, int bytes) {
  MPI_Datatype face;
  MPI_Type_vector(bytes / 64, 8, 64, MPI_BYTE, &face);
  MPI_Type_commit(&face);
  MPI_Bcast(memory, 1, face, 1, WORLD);
  MPI_Type_free(&face);
  printf("copies: %d\n", DRIVER(stand_in_copies, void)());
}

int main(int argc, char** argv) {
  load_driver();
  start_driver();
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(WORLD, &rank);
  const int bytes = atoi(argv[3]);
  const char* trouble = rank == atoi(argv[2]) ? argv[1] : "";
  char* memory = allocate(DEVICE, strcmp(trouble, "too-short") == 0 ? bytes / 2 : bytes);
  char* unreadable = mmap(NULL, bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (strcmp(trouble, "unreadable") == 0) memory = unreadable;
  if (strcmp(trouble, "own-fault") == 0) *(volatile char*)unreadable = 1;
  if (strcmp(trouble, "failing") == 0) DRIVER(stand_in_fail_copies, void)();
  if (strcmp(argv[1], "face") == 0) {
    send_a_face(memory, bytes);
  } else if (rank == 1) {
    MPI_Send(memory, bytes, MPI_BYTE, 0, 0, WORLD);
  } else {
    MPI_Recv(memory, bytes, MPI_BYTE, 1, 0, WORLD, MPI_STATUS_IGNORE);
    puts("received");
  }
  return MPI_Finalize();
}
