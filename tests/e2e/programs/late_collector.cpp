// late_collector SEND ORDER BYTES COUNT STEPS
// In each step every other rank sends COUNT messages of BYTES to rank 0, which begins to receive
// only when all have been sent, or when it has waited half a second for senders that are blocked.
//   SEND   send, isend (all at once, and then a wait), or window (a wait after every 8)
//   ORDER  any, descending (by sender), or claim (matched probes, by descending sender)
#include "program.h"

using namespace sluice_test;

namespace {

struct Shape {
  std::string send, order;
  int bytes, count;
};

std::string SentFlag(int step, int rank) {
  return "sent-" + std::to_string(step) + "-" + std::to_string(rank);
}

void SendAll(const Shape& shape, Stream& results) {
  for (int i = 1; i <= shape.count; ++i) {
    if (shape.send == "send") {
      results.Send(0, shape.bytes);
    } else {
      results.StartSend(0, shape.bytes);
      if (shape.send == "window" && i % 8 == 0) results.FinishSends();
    }
  }
  results.FinishSends();
}

void Claim(Stream& results, int from, int size) {
  Bytes bytes(size);
  MPI_Message message;
  MPI_Status status;
  MPI_Mprobe(from, results.tag(), MPI_COMM_WORLD, &message, &status);
  MPI_Mrecv(bytes.data(), size, MPI_BYTE, &message, &status);
  results.Check(bytes, status);
}

void Collect(const Shape& shape, Stream& results, int step) {
  const double patience_ends = MPI_Wtime() + 0.5;
  for (int rank = 1; rank < Size(); ++rank) {
    while (!IsRaised(SentFlag(step, rank)) && MPI_Wtime() < patience_ends) Sleep(0.002);
  }
  // Everything that was sent has now been stored or rejected, or will be in a moment.
  for (int look = 0, found = 0; look < 20; ++look, Sleep(0.002)) {
    MPI_Iprobe(Rank(), results.tag(), MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
  }
  for (int from = Size() - 1; from > 0; --from) {
    for (int i = 0; i < shape.count; ++i) {
      if (shape.order == "claim") {
        Claim(results, from, shape.bytes);
      } else {
        results.Receive(shape.order == "any" ? MPI_ANY_SOURCE : from, shape.bytes);
      }
    }
  }
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  EXPECT(argc == 6);
  const Shape shape{argv[1], argv[2], std::atoi(argv[3]), std::atoi(argv[4])};
  Stream results(1);
  for (int step = 0; step < std::atoi(argv[5]); ++step) {
    MPI_Barrier(MPI_COMM_WORLD);
    if (Rank() == 0) {
      Collect(shape, results, step);
    } else {
      SendAll(shape, results);
      Raise(SentFlag(step, Rank()));
    }
  }
  return Finish();
}
