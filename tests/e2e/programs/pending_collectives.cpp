// pending_collectives COUNT COMMUNICATORS
// Starts COUNT nonblocking collectives, dealt in turn to the communicators, and then waits for
// each. The last rank starts its own only when the others have, so all of theirs are pending at
// once.
#include "program.h"

using namespace sluice_test;

namespace {

// NOLINTNEXTLINE(readability-non-const-parameter): MPI's signature
void Add(void* in, void* in_out, int* count, MPI_Datatype* /*type*/) {
  for (int i = 0; i < *count; ++i) static_cast<int*>(in_out)[i] += static_cast<int*>(in)[i];
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  EXPECT(argc == 3);
  const int count = std::atoi(argv[1]);
  std::vector<MPI_Comm> communicators(std::atoi(argv[2]));
  for (MPI_Comm& each : communicators) MPI_Comm_dup(MPI_COMM_WORLD, &each);
  MPI_Op add = MPI_OP_NULL;
  MPI_Op_create(Add, 1, &add);
  std::vector<MPI_Request> requests(count);
  std::vector<int> values(count);

  const double start = MPI_Wtime();
  const bool is_late = Rank() == Size() - 1;
  if (is_late) MPI_Barrier(MPI_COMM_WORLD);
  for (int i = 0; i < count; ++i) {
    const MPI_Comm comm = communicators[i % communicators.size()];
    if (i % 3 == 0) {
      values[i] = Rank() == i % Size() ? i * Size() : -1;
      MPI_Ibcast(&values[i], 1, MPI_INT, i % Size(), comm, &requests[i]);
    } else {
      values[i] = i;
      const MPI_Op op = i % 3 == 1 ? MPI_SUM : add;
      MPI_Iallreduce(MPI_IN_PLACE, &values[i], 1, MPI_INT, op, comm, &requests[i]);
    }
  }
  if (!is_late) MPI_Barrier(MPI_COMM_WORLD);
  for (int i = 0; i < count; ++i) {
    MPI_Wait(&requests[i], MPI_STATUS_IGNORE);
    EXPECT(values[i] == i * Size());
  }
  if (Rank() == 0) std::printf("%d collectives took %.3f s\n", count, MPI_Wtime() - start);

  MPI_Op_free(&add);
  for (MPI_Comm& each : communicators) MPI_Comm_free(&each);
  return Finish();
}
