// Times a recovery's stop from outside the library, in plain MPI. README.md describes the method.
#include "stopwatch/rounds.h"

int main(int argc, char** argv) {
  int provided = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
  bench::Rounds(bench::parse_options(argc, argv)).run();
  MPI_Finalize();
}
