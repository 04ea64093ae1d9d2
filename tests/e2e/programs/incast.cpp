// incast any|rank|reverse MESSAGES_EACH
// Every rank bursts results at rank 0, which is late and then receives them in the given order.
#include "program.h"

using namespace sluice_test;

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  EXPECT(argc == 3);
  const std::string order = argv[1];
  const int each = std::atoi(argv[2]);

  Stream results(1);
  for (int i = 0; Rank() != 0 && i < each; ++i) {
    Rank() % 4 == 0 ? results.StartSend(0) : results.Send(0);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (Rank() == 0) {
    Sleep(2);
    for (int i = 0; i < (Size() - 1) * each; ++i) {
      const int turn = i / each;
      results.Receive(order == "any"    ? MPI_ANY_SOURCE
                      : order == "rank" ? 1 + turn
                                        : Size() - 1 - turn);
    }
  }
  results.FinishSends();
  return Finish();
}
