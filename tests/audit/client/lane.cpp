#include "lane.h"

#include <algorithm>
#include <cinttypes>
#include <cstdlib>
#include <cstring>

#include "record.h"

namespace audit {
namespace {

constexpr unsigned char kUntouched = 0xa5;
constexpr int kGuardBytes = 64;

uint64_t digest(const unsigned char* bytes, size_t length) {
  uint64_t sum = length;
  for (size_t at = 0; at < length; at += 8) {
    uint64_t word = 0;
    std::memcpy(&word, bytes + at, std::min<size_t>(8, length - at));
    sum = (sum ^ word) * 0x9e3779b97f4a7c15;
    sum ^= sum >> 29;
  }
  return sum;
}

void fill(std::vector<unsigned char>& bytes, uint64_t number, uint64_t seed) {
  uint64_t word = number;
  for (size_t at = 0; at < bytes.size(); at += 8) {
    std::memcpy(&bytes[at], &word, std::min<size_t>(8, bytes.size() - at));
    word = seed = seed * 6364136223846793005 + 1442695040888963407;
  }
}

int bytes_in(const MPI_Status& status) {
  int bytes = 0;
  MPI_Get_count(&status, MPI_BYTE, &bytes);
  return bytes;
}

void record_result(const char* event, const char* call, int code) {
  char text[MPI_MAX_ERROR_STRING] = "";
  int length = 0;
  int error_class = 0;
  MPI_Error_class(code, &error_class);
  MPI_Error_string(code, text, &length);
  record("%s %.4f %s %d %s", event, now(), call, error_class == MPI_ERR_OTHER, text);
}

void record_later_calls() {
  int word = 0;
  int sum = 0;
  const int next = (world.rank + 1) % world.size;
  const MPI_Comm all = MPI_COMM_WORLD;
  if (world.never_matched != MPI_REQUEST_NULL) {
    record_result("later", "Wait", MPI_Wait(&world.never_matched, MPI_STATUS_IGNORE));
  }
  record_result("later", "Send", MPI_Send(&word, 1, MPI_INT, next, 0, all));
  record_result("later", "Send-to-self", MPI_Send(&word, 1, MPI_INT, 0, 0, MPI_COMM_SELF));
  record_result("later", "Send-to-null", MPI_Send(&word, 1, MPI_INT, MPI_PROC_NULL, 0, all));
  record_result("later", "Recv", MPI_Recv(&word, 1, MPI_INT, next, 0, all, MPI_STATUS_IGNORE));
  record_result("later", "Iprobe", MPI_Iprobe(next, 0, all, &word, MPI_STATUS_IGNORE));
  record_result("later", "Barrier-alone", MPI_Barrier(MPI_COMM_SELF));
  record_result("later", "Allreduce", MPI_Allreduce(&word, &sum, 1, MPI_INT, MPI_SUM, all));
  record_result("later", "Finalize", MPI_Finalize());
}

}  // namespace

void checked(int code, const char* call) {
  if (code == MPI_SUCCESS) return;
  record_result("error", call, code);
  if (std::strcmp(call, "MPI_Finalize") != 0) record_later_calls();
  // With status 0, so that it is left to the launcher to say that the job failed.
  std::exit(0);
}

uint64_t scramble(uint64_t a, uint64_t b, uint64_t c) {
  const uint64_t words[] = {a, b, c, 1};
  return digest(reinterpret_cast<const unsigned char*>(words), sizeof words) >> 8;
}

Lane::Lane(const char* name, int largest_message)
    : name_(name), largest_message_(largest_message), sent_to_(world.size) {
  CHECKED(MPI_Comm_dup, MPI_COMM_WORLD, &communicator_);
}

Lane::Bytes Lane::compose(int to, int tag, int length) {
  Bytes bytes(length);
  const uint64_t number = sent_to_[to]++;
  fill(bytes, number, scramble(world.rank, to, number));
  record("send %s %d %d %" PRIu64 " %d %" PRIx64, name_, to, tag, number, length,
         digest(bytes.data(), length));
  return bytes;
}

void Lane::send(int to, int tag, int length, Mode mode) {
  Transfer& transfer = sends_.emplace_back(Transfer{compose(to, tag, length)});
  void* data = transfer.bytes.data();
  if (mode == Mode::kNonblocking) {
    CHECKED(MPI_Isend, data, length, MPI_BYTE, to, tag, communicator_, &transfer.request);
  } else if (mode == Mode::kSynchronous) {
    CHECKED(MPI_Issend, data, length, MPI_BYTE, to, tag, communicator_, &transfer.request);
  } else {
    CHECKED(MPI_Send, data, length, MPI_BYTE, to, tag, communicator_);
    // A library that still reads the buffer must deliver something else.
    explicit_bzero(data, length);
    sends_.pop_back();
  }
}

void Lane::broadcast(int root, int length) {
  Bytes bytes(length);
  const int number = current_step();
  if (world.rank == root) {
    fill(bytes, number, scramble(root, number));
    const uint64_t sum = digest(bytes.data(), length);
    for (int to = 0; to < world.size; ++to) {
      record("send broadcast %d 0 %d %d %" PRIx64, to, number, length, sum);
    }
  }
  CHECKED(MPI_Bcast, bytes.data(), length, MPI_BYTE, root, communicator_);
  record("receive broadcast %d %d 0 %d 0 %d %d %" PRIx64 " 0", number, root, root, number, length,
         digest(bytes.data(), length));
}

Lane::Transfer Lane::prepare(Pattern pattern) {
  return {Bytes(largest_message_ + kGuardBytes, kUntouched), pattern, posted_++};
}

void Lane::record_arrival(const Transfer& transfer, const MPI_Status& status) {
  const int length = std::clamp(bytes_in(status), 0, largest_message_);
  const unsigned char* data = transfer.bytes.data();
  uint64_t number = 0;
  std::memcpy(&number, data, sizeof number);
  const long overrun =
      kGuardBytes - std::count(data + length, data + length + kGuardBytes, kUntouched);
  const auto [source, tag] = transfer.pattern;
  record("receive %s %ld %d %d %d %d %" PRIu64 " %d %" PRIx64 " %ld", name_, transfer.posted,
         source == MPI_ANY_SOURCE ? -1 : source, tag == MPI_ANY_TAG ? -1 : tag, status.MPI_SOURCE,
         status.MPI_TAG, number, bytes_in(status), digest(data, length), overrun);
}

void Lane::record_probe(const MPI_Status& status) {
  record("probe %d %d %d", status.MPI_SOURCE, status.MPI_TAG, bytes_in(status));
}

MPI_Status Lane::receive(Pattern pattern) {
  Transfer transfer = prepare(pattern);
  MPI_Status status;
  CHECKED(MPI_Recv, transfer.bytes.data(), largest_message_, MPI_BYTE, pattern.source, pattern.tag,
          communicator_, &status);
  record_arrival(transfer, status);
  return status;
}

void Lane::post(Pattern pattern) {
  Transfer& transfer = receives_.emplace_back(prepare(pattern));
  CHECKED(MPI_Irecv, transfer.bytes.data(), largest_message_, MPI_BYTE, pattern.source, pattern.tag,
          communicator_, &transfer.request);
}

bool Lane::post_and_cancel(Pattern pattern) {
  post(pattern);
  Transfer& transfer = receives_.back();
  MPI_Status status;
  int cancelled = 0;
  CHECKED(MPI_Cancel, &transfer.request);
  CHECKED(MPI_Wait, &transfer.request, &status);
  MPI_Test_cancelled(&status, &cancelled);
  if (!cancelled) record_arrival(transfer, status);
  receives_.pop_back();
  return !cancelled;
}

// The arrival is recorded under the probe's pattern, which holds the probe to MPI's order too.
void Lane::receive_probed(Pattern pattern, const MPI_Status& probed) {
  record_probe(probed);
  Transfer transfer = prepare(pattern);
  MPI_Status status;
  CHECKED(MPI_Recv, transfer.bytes.data(), largest_message_, MPI_BYTE, probed.MPI_SOURCE,
          probed.MPI_TAG, communicator_, &status);
  record_arrival(transfer, status);
}

void Lane::probe_and_receive(Pattern pattern) {
  MPI_Status status;
  CHECKED(MPI_Probe, pattern.source, pattern.tag, communicator_, &status);
  receive_probed(pattern, status);
}

bool Lane::poll_and_receive(Pattern pattern) {
  MPI_Status status;
  int found = 0;
  CHECKED(MPI_Iprobe, pattern.source, pattern.tag, communicator_, &found, &status);
  if (found) receive_probed(pattern, status);
  return found;
}

void Lane::match_and_receive(Pattern pattern) {
  MPI_Status status;
  MPI_Message message;
  CHECKED(MPI_Mprobe, pattern.source, pattern.tag, communicator_, &message, &status);
  record_probe(status);
  Transfer transfer = prepare(pattern);
  CHECKED(MPI_Mrecv, transfer.bytes.data(), largest_message_, MPI_BYTE, &message, &status);
  record_arrival(transfer, status);
}

bool Lane::test_receives() {
  receives_.remove_if([this](Transfer& transfer) {
    MPI_Status status;
    int done = 0;
    CHECKED(MPI_Test, &transfer.request, &done, &status);
    if (done) record_arrival(transfer, status);
    return done;
  });
  return receives_.empty();
}

void Lane::wait_for_all() {
  for (; !receives_.empty(); receives_.pop_front()) {
    MPI_Status status;
    CHECKED(MPI_Wait, &receives_.front().request, &status);
    record_arrival(receives_.front(), status);
  }
  for (; !sends_.empty(); sends_.pop_front()) {
    Transfer& transfer = sends_.front();
    CHECKED(MPI_Wait, &transfer.request, MPI_STATUS_IGNORE);
    explicit_bzero(transfer.bytes.data(), transfer.bytes.size());
  }
}

}  // namespace audit
