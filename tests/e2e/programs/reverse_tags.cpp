// reverse_tags posted|arrived COUNT
// Rank 0 receives the last rank's messages by their distinct tags, in the reverse of the order
// sent. Either the receives or the sends all come first. It prints how long the matching took.
#include "program.h"

using namespace sluice_test;

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  EXPECT(argc == 3);
  const bool receives_come_first = std::string(argv[1]) == "posted";
  const int count = std::atoi(argv[2]), sender = Size() - 1;
  std::vector<int> values(count, -1);
  std::vector<MPI_Request> requests(count, MPI_REQUEST_NULL);

  const auto start_receives = [&] {
    for (int tag = count - 1; Rank() == 0 && tag >= 0; --tag) {
      MPI_Irecv(&values[tag], 1, MPI_INT, sender, tag, MPI_COMM_WORLD, &requests[tag]);
    }
  };
  const double start = MPI_Wtime();
  if (receives_come_first) {
    start_receives();
    MPI_Barrier(MPI_COMM_WORLD);
  }
  for (int tag = 0; Rank() == sender && tag < count; ++tag) {
    values[tag] = 3 * tag;
    MPI_Isend(&values[tag], 1, MPI_INT, 0, tag, MPI_COMM_WORLD, &requests[tag]);
  }
  for (int tag = count - 1; !receives_come_first && Rank() == 0 && tag >= 0; --tag) {
    MPI_Recv(&values[tag], 1, MPI_INT, sender, tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  MPI_Waitall(count, requests.data(), MPI_STATUSES_IGNORE);
  for (int tag = 0; Rank() == 0 && tag < count; ++tag) EXPECT(values[tag] == 3 * tag);
  if (Rank() == 0) std::printf("%.3f s\n", MPI_Wtime() - start);
  return Finish();
}
