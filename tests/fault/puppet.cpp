// puppet BOARD_FILE barrier|no-barrier
// A job that overflows when a test says so, and shows the test who is getting on. Each machine has
// two ranks, which pass a ball back and forth for as long as their machine is not stopped. The
// first also sends bursts to the collector, which is the job's last rank. No rank ever blocks
// before the end, so a rank that waits for a frozen machine keeps playing.
#include <fcntl.h>
#include <mpi.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <deque>
#include <string_view>
#include <thread>

#include "support/payload.h"

using namespace sluice_test;

namespace {

// One rank's row of the board. puppet_job.py has the same fields.
struct Row {
  std::atomic<std::int64_t> bursts_ordered;  // the test writes these two
  std::atomic<std::int64_t> finish_ordered;
  std::atomic<std::int64_t> pid;
  std::atomic<std::int64_t> turns;
  std::atomic<std::int64_t> balls;
  std::atomic<std::int64_t> bursts_fired;
  std::atomic<std::int64_t> bursts_collected;  // from this rank; the collector writes it
  std::atomic<std::int64_t> has_failed;
};

constexpr int kBallTag = 0;
constexpr int kMarkerTag = 1;
constexpr int kFirstBurstTag = 2;
constexpr int kMessageBytes = 8 << 10;

int rank = 0;
int ranks = 0;
Row* board = nullptr;

int Collector() { return ranks - 1; }

// On the machine before the collector's. Its burst alone is twice the pool of 256 KiB, and the
// collector takes nothing before the marker that follows it. So every burst overflows.
int HeavySender() { return ranks - 4; }
int MessagesFrom(int sender) { return sender == HeavySender() ? 64 : 8; }

// The first message is small enough to leave its machine without having to ask for credit.
Bytes Message(int sender, std::int64_t burst, int index) {
  return Payload(sender, Collector(), burst * 100 + index, index == 0 ? 16 : kMessageBytes);
}

void Call(int result) {
  if (result == MPI_SUCCESS) return;
  board[rank].has_failed = 1;
  std::_Exit(1);
}

void Expect(bool is_right, const char* what) {
  if (is_right) return;
  std::fprintf(stderr, "WRONG ANSWER on rank %d: %s\n", rank, what);
  MPI_Abort(MPI_COMM_WORLD, 3);
}

bool IsDone(MPI_Request& request, MPI_Status* status = MPI_STATUS_IGNORE) {
  int is_done = 0;
  Call(MPI_Test(&request, &is_done, status));
  return is_done != 0;
}

// In each exchange both ranks send their count of balls, or -1 once they would like to finish.
class Rally {
 public:
  // Returns false once both ranks have asked to finish.
  bool TakeTurn(bool would_finish) {
    if (!IsDone(receive_) || !IsDone(send_)) return true;
    if (in_ == -1 && out_ == -1) return false;
    Expect(in_ == -1 || in_ == board[rank].balls, "a ball is out of order");
    const std::int64_t count = ++board[rank].balls;
    out_ = would_finish ? -1 : count;
    Call(MPI_Irecv(&in_, 1, MPI_INT64_T, rank ^ 1, kBallTag, MPI_COMM_WORLD, &receive_));
    Call(MPI_Isend(&out_, 1, MPI_INT64_T, rank ^ 1, kBallTag, MPI_COMM_WORLD, &send_));
    return true;
  }

 private:
  std::int64_t in_ = 0;
  std::int64_t out_ = 0;
  MPI_Request receive_ = MPI_REQUEST_NULL;
  MPI_Request send_ = MPI_REQUEST_NULL;
};

class Sender {
 public:
  void Fire(int burst) {
    for (int index = 0; index < MessagesFrom(rank); ++index) {
      Send(Message(rank, burst, index), kFirstBurstTag + burst);
    }
    if (rank == HeavySender()) Send({}, kMarkerTag);
  }

  void Finish() {
    for (MPI_Request& send : sends_) Call(MPI_Wait(&send, MPI_STATUS_IGNORE));
  }

 private:
  void Send(Bytes message, int tag) {
    const Bytes& kept = messages_.emplace_back(std::move(message));
    Call(MPI_Isend(kept.data(), static_cast<int>(kept.size()), MPI_BYTE, Collector(), tag,
                   MPI_COMM_WORLD, &sends_.emplace_back()));
  }

  std::deque<Bytes> messages_;
  std::deque<MPI_Request> sends_;
};

// The collector's side of one burst.
class Intake {
 public:
  explicit Intake(int burst) : burst_(burst), received_(ranks), senders_missing_(ranks / 2) {
    Call(MPI_Irecv(nullptr, 0, MPI_BYTE, HeavySender(), kMarkerTag, MPI_COMM_WORLD, &receive_));
  }

  // Takes what has come. Returns whether the burst is complete.
  bool Advance() {
    for (MPI_Status status; senders_missing_ > 0 && IsDone(receive_, &status);) {
      if (status.MPI_TAG != kMarkerTag) Check(status);
      if (senders_missing_ == 0) break;
      Call(MPI_Irecv(buffer_.data(), kMessageBytes, MPI_BYTE, MPI_ANY_SOURCE,
                     kFirstBurstTag + burst_, MPI_COMM_WORLD, &receive_));
    }
    return senders_missing_ == 0;
  }

 private:
  void Check(const MPI_Status& status) {
    const int sender = status.MPI_SOURCE;
    int size = 0;
    MPI_Get_count(&status, MPI_BYTE, &size);
    Expect(Bytes(buffer_.begin(), buffer_.begin() + size) ==
               Message(sender, burst_, received_[sender]),
           "a message is not the next one that was sent");
    if (++received_[sender] < MessagesFrom(sender)) return;
    --senders_missing_;
    ++board[sender].bursts_collected;
  }

  int burst_;
  std::vector<int> received_;
  int senders_missing_;
  Bytes buffer_ = Bytes(kMessageBytes);
  MPI_Request receive_ = MPI_REQUEST_NULL;
};

void Play() {
  Row& own = board[rank];
  Rally rally;
  Sender sender;
  std::deque<Intake> intakes;
  for (bool goes_on = true; goes_on; ++own.turns) {
    const bool would_finish = own.finish_ordered != 0;  // read first, so that no order is missed
    for (; own.bursts_fired < own.bursts_ordered; ++own.bursts_fired) {
      const auto burst = static_cast<int>(own.bursts_fired);
      if (rank % 2 == 0) sender.Fire(burst);
      if (rank == Collector()) intakes.emplace_back(burst);
    }
    bool has_all = true;
    for (Intake& intake : intakes) has_all &= intake.Advance();
    goes_on = rally.TakeTurn(would_finish && has_all);
    std::this_thread::sleep_for(std::chrono::milliseconds(has_all ? 20 : 1));
  }
  sender.Finish();
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  void* const mapping = mmap(nullptr, ranks * sizeof(Row), PROT_READ | PROT_WRITE, MAP_SHARED,
                             open(argv[1], O_RDWR), 0);
  Expect(mapping != MAP_FAILED, "cannot map the board");
  board = static_cast<Row*>(mapping);
  if (std::string_view(argv[2]) == "barrier") Call(MPI_Barrier(MPI_COMM_WORLD));
  board[rank].pid = getpid();
  Play();

  int sum = rank;
  Call(MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD));
  Expect(sum == ranks * (ranks - 1) / 2, "the sum is wrong");
  int is_left_over = 0;
  Call(MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &is_left_over, MPI_STATUS_IGNORE));
  Expect(is_left_over == 0, "a message came twice");
  Call(MPI_Finalize());
}
