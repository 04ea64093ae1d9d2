#include "recorded_mpi.h"

#include <bit>
#include <thread>
#include <utility>

namespace sluice_test {
namespace {

constexpr std::chrono::microseconds kLongestPollGap{20'000};

int AskWorld(int (*question)(MPI_Comm, int*)) {
  int answer = 0;
  question(MPI_COMM_WORLD, &answer);
  return answer;
}

std::uint64_t Describe(std::span<const unsigned char> bytes) {
  return std::uint64_t{bytes.size()} << 32 | static_cast<std::uint32_t>(Fingerprint(bytes));
}

// Repeats `attempt` until it fails or sets its flag, ever more slowly.
template <typename Attempt>
int Poll(Attempt attempt) {
  for (std::chrono::microseconds gap{50};; gap = std::min(2 * gap, kLongestPollGap)) {
    int done = 0;
    if (const int code = attempt(&done); code != MPI_SUCCESS || done) return code;
    std::this_thread::sleep_for(gap);
  }
}

}  // namespace

RecordedMpi::RecordedMpi(const std::string& folder, int largest_message)
    : rank_(AskWorld(MPI_Comm_rank)),
      size_(AskWorld(MPI_Comm_size)),
      record_(folder, rank_, size_),
      inbox_(largest_message) {
  MPI_Comm_dup(MPI_COMM_WORLD, &results_);
}

void RecordedMpi::Invoke(Call call, const std::function<int()>& function) {
  record_.SetPending(call);
  const int code = function();
  if (code != MPI_SUCCESS) {
    int error_class = code;
    if (call != Call::kFinalize) MPI_Error_class(code, &error_class);
    record_.Add(Kind::kFailed, static_cast<int>(call), 0, error_class);
  } else if (failed_ || call == Call::kFinalize) {
    record_.Add(Kind::kSucceeded, static_cast<int>(call), 0, 0);
  }
  record_.SetPending(Call::kNone);
  if (code != MPI_SUCCESS && !std::exchange(failed_, true)) throw JobFailed{};
}

MPI_Comm RecordedMpi::CommFor(int tag) const {
  return tag == kAnyResultTag || tag >= kFirstResultTag ? results_ : MPI_COMM_WORLD;
}

Bytes RecordedMpi::Prepare(int to, int tag, int bytes) {
  Bytes payload = Payload(rank_, to, sent_[to]++, bytes);
  record_.Add(Kind::kSent, tag, to, Describe(payload));
  return payload;
}

void RecordedMpi::Send(int to, int tag, int bytes) {
  const Bytes payload = Prepare(to, tag, bytes);
  Invoke(Call::kSend,
         [&] { return MPI_Send(payload.data(), bytes, MPI_BYTE, to, tag, CommFor(tag)); });
}

void RecordedMpi::SendSynchronously(int to, int tag, int bytes) {
  const Bytes payload = Prepare(to, tag, bytes);
  Invoke(Call::kSsend,
         [&] { return MPI_Ssend(payload.data(), bytes, MPI_BYTE, to, tag, CommFor(tag)); });
}

void RecordedMpi::StartSend(int to, int tag, int bytes) {
  auto& send = started_.emplace_back(MPI_REQUEST_NULL, Prepare(to, tag, bytes));
  Invoke(Call::kIsend, [&] {
    return MPI_Isend(send.second.data(), bytes, MPI_BYTE, to, tag, CommFor(tag), &send.first);
  });
}

void RecordedMpi::FinishSends() {
  MPI_Status status;
  for (auto& [request, payload] : started_) Complete(request, Style::kWait, status);
  started_.clear();
}

void RecordedMpi::Complete(MPI_Request& request, Style style, MPI_Status& status) {
  if (style == Style::kWait)
    return Invoke(Call::kWait, [&] { return MPI_Wait(&request, &status); });
  Invoke(Call::kTest,
         [&] { return Poll([&](int* done) { return MPI_Test(&request, done, &status); }); });
}

void RecordedMpi::Probe(int from, int tag, MPI_Comm comm, Style style, MPI_Status& status) {
  if (style == Style::kProbe) {
    return Invoke(Call::kProbe, [&] { return MPI_Probe(from, tag, comm, &status); });
  }
  Invoke(Call::kIprobe, [&] {
    return Poll([&](int* found) { return MPI_Iprobe(from, tag, comm, found, &status); });
  });
}

int RecordedMpi::Receive(int from, int tag, Style style) {
  const MPI_Comm comm = CommFor(tag);
  const bool any_tag = tag == kAnyResultTag;
  if (any_tag) tag = MPI_ANY_TAG;
  MPI_Status status;
  const int largest = static_cast<int>(inbox_.size());
  int room = largest;
  if (style == Style::kProbe || style == Style::kIprobeLoop) {
    // The receive asks for just what the probe promised, so a wrong probe makes a wrong record.
    Probe(from, tag, comm, style, status);
    if (from == MPI_ANY_SOURCE) from = status.MPI_SOURCE;
    if (any_tag) tag = status.MPI_TAG;
    MPI_Get_count(&status, MPI_BYTE, &room);
    room = std::min(room, largest);
  }
  if (style == Style::kWait || style == Style::kTestLoop) {
    MPI_Request request;
    Invoke(Call::kIrecv,
           [&] { return MPI_Irecv(inbox_.data(), room, MPI_BYTE, from, tag, comm, &request); });
    Complete(request, style, status);
  } else {
    Invoke(Call::kRecv,
           [&] { return MPI_Recv(inbox_.data(), room, MPI_BYTE, from, tag, comm, &status); });
  }
  int bytes = 0;
  MPI_Get_count(&status, MPI_BYTE, &bytes);
  NoteArrival(from == MPI_ANY_SOURCE ? status.MPI_SOURCE : from,
              tag == MPI_ANY_TAG ? status.MPI_TAG : tag, std::span(inbox_).first(bytes),
              any_tag ? Kind::kReceivedAnyTag : Kind::kReceived);
  return status.MPI_TAG;
}

void RecordedMpi::NoteArrival(int from, int tag, std::span<const unsigned char> bytes, Kind kind) {
  const std::uint64_t description = Describe(bytes);
  NoteResult(description);
  record_.Add(kind, tag, from, description);
}

void RecordedMpi::Barrier(MPI_Comm comm) {
  Invoke(Call::kBarrier, [&] { return MPI_Barrier(comm); });
}

double RecordedMpi::Sum(double value, bool& flag, MPI_Comm comm) {
  record_.Add(Kind::kContributed, 0, 0, std::bit_cast<std::uint64_t>(value));
  double values[] = {value, flag ? 1.0 : 0.0};
  Invoke(Call::kAllreduce,
         [&] { return MPI_Allreduce(MPI_IN_PLACE, values, 2, MPI_DOUBLE, MPI_SUM, comm); });
  record_.Add(Kind::kReduced, 0, 0, std::bit_cast<std::uint64_t>(values[0]));
  flag = values[1] > 0;
  return values[0];
}

void RecordedMpi::Finalize() { Invoke(Call::kFinalize, MPI_Finalize); }

void RecordedMpi::CallEverything() {
  constexpr int kTag = 100;
  const MPI_Comm world = MPI_COMM_WORLD;
  static int word, sum;
  MPI_Request request;
  MPI_Status status;
  for (const int peer : {(rank_ + 1) % size_, (rank_ + size_ / 2) % size_, rank_}) {
    Invoke(Call::kSend, [&] { return MPI_Send(&word, 1, MPI_INT, peer, kTag, world); });
    Invoke(Call::kIsend, [&] { return MPI_Isend(&word, 1, MPI_INT, peer, kTag, world, &request); });
  }
  // These would match messages that did arrive before the failure.
  for (const MPI_Comm comm : {world, results_}) {
    int found = 0;
    Invoke(Call::kIprobe,
           [&] { return MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, comm, &found, &status); });
    Invoke(Call::kProbe, [&] { return MPI_Probe(MPI_ANY_SOURCE, MPI_ANY_TAG, comm, &status); });
    Invoke(Call::kRecv, [&] {
      return MPI_Recv(inbox_.data(), kLargestMessage, MPI_BYTE, MPI_ANY_SOURCE, MPI_ANY_TAG, comm,
                      &status);
    });
  }
  Invoke(Call::kIrecv,
         [&] { return MPI_Irecv(&sum, 1, MPI_INT, MPI_ANY_SOURCE, kTag, world, &request); });
  Invoke(Call::kAllreduce, [&] { return MPI_Allreduce(&word, &sum, 1, MPI_INT, MPI_SUM, world); });
  Barrier(world);
  Finalize();
}

}  // namespace sluice_test
