// Plain traffic of a chosen shape, for tests in which it matters what is on the cable. Every byte
// is checked. A rank prints each stage that it reaches, and the time at which its first call fails.
//
//   traffic ring            small messages every 10 ms, until the file `finish` exists
//   traffic late            the same, but it calls MPI_Init only once the file `go` exists
//   traffic alltoall BYTES ROUNDS                  once `go` exists
//   traffic streams [FROM TO BYTES MICROSECONDS]...   likewise, for ever; other ranks only wait
//   traffic linger          no traffic; rank 0 stays after MPI_Finalize until `finish` exists
#include <mpi.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <span>
#include <string>
#include <vector>

namespace {

using Message = std::vector<unsigned char>;

int rank = 0;
int size = 0;

void Say(const char* what) {
  const std::chrono::duration<double> now = std::chrono::system_clock::now().time_since_epoch();
  std::printf("rank %d, process %d: %s at %.3f\n", rank, getpid(), what, now.count());
  std::fflush(stdout);
}

void Check(int result) {
  if (result == MPI_SUCCESS) return;
  Say("failed");
  std::exit(1);
}

bool Exists(const char* file) { return access(file, F_OK) == 0; }

void Await(const char* file) {
  while (!Exists(file)) usleep(5000);
}

Message Content(int bytes, int round, int from, int to) {
  Message message(bytes);
  unsigned state = (round * size + from) * size + to;
  for (unsigned char& byte : message) byte = (state = state * 1664525 + 1013904223) >> 24;
  return message;
}

void Verify(const Message& got, const Message& wanted) {
  if (got == wanted) return;
  Say("wrong bytes");
  MPI_Abort(MPI_COMM_WORLD, 2);
}

void Ring() {
  constexpr int kBytes = 256;
  const int next = (rank + 1) % size;
  const int previous = (rank + size - 1) % size;
  Message got(kBytes);
  for (int round = 0, is_over = 0; !is_over; ++round) {
    Check(MPI_Sendrecv(Content(kBytes, round, rank, next).data(), kBytes, MPI_BYTE, next, 0,
                       got.data(), kBytes, MPI_BYTE, previous, 0, MPI_COMM_WORLD,
                       MPI_STATUS_IGNORE));
    Verify(got, Content(kBytes, round, previous, rank));
    is_over = Exists("finish");
    Check(MPI_Bcast(&is_over, 1, MPI_INT, 0, MPI_COMM_WORLD));
    usleep(10'000);
  }
}

void Alltoall(int bytes, int rounds) {
  for (int round = 0; round < rounds; ++round) {
    Message sent;
    Message wanted;
    for (int peer = 0; peer < size; ++peer) {
      const Message out = Content(bytes, round, rank, peer);
      const Message in = Content(bytes, round, peer, rank);
      sent.insert(sent.end(), out.begin(), out.end());
      wanted.insert(wanted.end(), in.begin(), in.end());
    }
    Message got(wanted.size());
    Check(MPI_Alltoall(sent.data(), bytes, MPI_BYTE, got.data(), bytes, MPI_BYTE, MPI_COMM_WORLD));
    Verify(got, wanted);
  }
  Check(MPI_Barrier(MPI_COMM_WORLD));
}

void Stream(int from, int to, int bytes, int microseconds) {
  for (int round = 0; rank == from; ++round) {
    Check(MPI_Send(Content(bytes, round, from, to).data(), bytes, MPI_BYTE, to, 0, MPI_COMM_WORLD));
    usleep(microseconds);
  }
  Message got(bytes);
  for (int round = 0; rank == to; ++round) {
    Check(MPI_Recv(got.data(), bytes, MPI_BYTE, from, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE));
    Verify(got, Content(bytes, round, from, to));
  }
}

void Streams(std::span<const int> numbers) {
  for (; !numbers.empty(); numbers = numbers.subspan(4)) {
    Stream(numbers[0], numbers[1], numbers[2], numbers[3]);
  }
  Check(MPI_Recv(nullptr, 0, MPI_BYTE, MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE));
}

}  // namespace

int main(int argc, char** argv) {
  const std::string shape = argv[1];
  std::vector<int> numbers;
  for (int index = 2; index < argc; ++index) numbers.push_back(std::atoi(argv[index]));
  if (shape == "late") {
    Say("started");
    Await("go");
  }
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  Check(MPI_Barrier(MPI_COMM_WORLD));
  Say("running");

  if (shape == "ring" || shape == "late") Ring();
  if (shape == "alltoall" || shape == "streams") Await("go");
  if (shape == "alltoall") Alltoall(numbers.at(0), numbers.at(1));
  if (shape == "streams") Streams(numbers);

  Check(MPI_Finalize());
  Say("finalized");
  if (shape == "linger" && rank == 0) Await("finish");
}
