// late_collector SEND ORDER BYTES COUNT STEPS SEND_LIMIT
// In each step every other rank sends COUNT messages of BYTES to rank 0, which begins to receive
// only when all have arrived. But senders may block, at SEND_LIMIT or at the end of a window. Rank
// 0 then waits until each has come that far, and for half a second more.
//   SEND   send, isend (all at once, and then a wait), or window (a wait after every 8)
//   ORDER  any, descending (by sender), or claim (matched probes, by descending sender)
#include "program.h"

using namespace sluice_test;

namespace {

constexpr int kWindow = 8;

struct Shape {
  std::string send, order;
  int bytes, count, send_limit;

  // How many sends are certain to return without the receiver's help.
  int SureToBeSent() const {
    constexpr int kOverheadBytes = 512;
    if (send == "isend") return count;
    return std::min(count, send == "window" ? kWindow : send_limit / (bytes + kOverheadBytes));
  }
};

// A marker travels behind its sender's messages. When it arrives, those have been stored or
// rejected. Its receive is posted beforehand, so it takes no room in the pool.
constexpr int kMarkerTag = 2;

void SendAll(const Shape& shape, Stream& results) {
  MPI_Request marker = MPI_REQUEST_NULL;
  for (int i = 1; i <= shape.count; ++i) {
    if (shape.send == "send") {
      results.Send(0, shape.bytes);
    } else {
      results.StartSend(0, shape.bytes);
    }
    if (i == shape.SureToBeSent()) {
      MPI_Isend(nullptr, 0, MPI_BYTE, 0, kMarkerTag, MPI_COMM_WORLD, &marker);
    }
    if (shape.send == "window" && i % kWindow == 0) results.FinishSends();
  }
  results.FinishSends();
  MPI_Wait(&marker, MPI_STATUS_IGNORE);
}

void Claim(Stream& results, int from, int size) {
  Bytes bytes(size);
  MPI_Message message;
  MPI_Status status;
  MPI_Mprobe(from, results.tag(), MPI_COMM_WORLD, &message, &status);
  MPI_Mrecv(bytes.data(), size, MPI_BYTE, &message, &status);
  results.Check(bytes, status);
}

void Collect(const Shape& shape, Stream& results) {
  std::vector<MPI_Request> markers(Size(), MPI_REQUEST_NULL);
  for (int from = 1; from < Size(); ++from) {
    MPI_Irecv(nullptr, 0, MPI_BYTE, from, kMarkerTag, MPI_COMM_WORLD, &markers[from]);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Waitall(Size(), markers.data(), MPI_STATUSES_IGNORE);
  if (shape.SureToBeSent() < shape.count) Sleep(0.5);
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
  EXPECT(argc == 7);
  const Shape shape{argv[1], argv[2], std::atoi(argv[3]), std::atoi(argv[4]), std::atoi(argv[6])};
  Stream results(1);
  for (int step = 0; step < std::atoi(argv[5]); ++step) {
    if (Rank() == 0) {
      Collect(shape, results);
    } else {
      MPI_Barrier(MPI_COMM_WORLD);
      SendAll(shape, results);
    }
  }
  return Finish();
}
