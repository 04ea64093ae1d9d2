// While rank 0 sends to rank 1 faster than the network can carry, it also starts one other thing.
// The stream goes on until that is done, so whatever does not get its turn never ends. The bound is
// in bytes of the stream and not in seconds, so a busy host cannot break it.
#include <functional>

#include "program.h"

using namespace sluice_test;

namespace {

enum : int { kStream, kOther, kEnd };
constexpr int kLarge = 200'000;  // too little to be worth a connection, so it goes in chunks
constexpr int kLongestEager = 64 << 10;
// The send limit, the outbox and the agent's queue hold about 25 MiB.
constexpr long kBytesToFillThePath = 32 << 20;
constexpr long kMostBytesAhead = 160 << 20;

MPI_Comm stream;
int stream_bytes;
std::vector<char> data(kLarge);

void SendToStream() { MPI_Send(data.data(), stream_bytes, MPI_BYTE, 1, kStream, stream); }

void StreamBeside(const std::function<MPI_Request()>& start) {
  for (long sent = 0; sent < kBytesToFillThePath; sent += stream_bytes) SendToStream();
  MPI_Request request = start();
  int done = 0;
  for (long sent = 0; !done; sent += stream_bytes) {
    EXPECT(sent < kMostBytesAhead);
    SendToStream();
    MPI_Test(&request, &done, MPI_STATUS_IGNORE);
  }
  MPI_Send(nullptr, 0, MPI_BYTE, 1, kEnd, stream);
}

void ReceiveStream() {
  std::vector<char> buffer(stream_bytes);
  for (MPI_Status status{}; status.MPI_TAG != kEnd;) {
    MPI_Recv(buffer.data(), stream_bytes, MPI_BYTE, 0, MPI_ANY_TAG, stream, &status);
  }
}

MPI_Request StartSend(int to, int bytes) {
  MPI_Request request;
  MPI_Issend(data.data(), bytes, MPI_BYTE, to, kOther, MPI_COMM_WORLD, &request);
  return request;
}

MPI_Request StartReceive(int from) {
  MPI_Request request;
  MPI_Irecv(data.data(), kLarge, MPI_BYTE, from, kOther, MPI_COMM_WORLD, &request);
  return request;
}

MPI_Request StartBroadcast() {
  static std::vector<char> buffer(kLarge);
  MPI_Request request;
  MPI_Ibcast(buffer.data(), kLarge, MPI_BYTE, 0, MPI_COMM_WORLD, &request);
  return request;
}

// `theirs` is the other ranks' part, which they start before the stream.
void Play(const std::function<MPI_Request()>& ours, const std::function<MPI_Request()>& theirs) {
  if (Rank() == 0) return StreamBeside(ours);
  MPI_Request request = theirs();
  if (Rank() == 1) ReceiveStream();
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

void SendTo(int receiver, int bytes) {
  Play([=] { return StartSend(receiver, bytes); },
       [=] { return Rank() == receiver ? StartReceive(0) : MPI_REQUEST_NULL; });
}

void Cancel() {
  MPI_Request unmatched = Rank() == 0 ? StartSend(1, 1) : MPI_REQUEST_NULL;
  Play([&] { return MPI_Cancel(&unmatched), unmatched; }, [] { return MPI_REQUEST_NULL; });
}

void Answer() {
  static std::vector<char> buffer(kLarge);
  const auto receive = [] {
    MPI_Request request;
    MPI_Irecv(buffer.data(), kLarge, MPI_BYTE, 1, kOther, MPI_COMM_WORLD, &request);
    return request;
  };
  Play(receive, [] { return Rank() == 1 ? StartSend(0, kLarge) : MPI_REQUEST_NULL; });
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_dup(MPI_COMM_WORLD, &stream);
  stream_bytes = std::atoi(argv[2]);
  const std::map<std::string, std::function<void()>> cases{
      {"chunks", [] { SendTo(1, kLarge); }},
      {"other-peer", [] { SendTo(2, kLongestEager); }},
      {"cancel", Cancel},
      {"answer", Answer},
      {"collective", [] { Play(StartBroadcast, StartBroadcast); }}};
  cases.at(argv[1])();
  return Finish();
}
