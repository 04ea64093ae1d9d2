#include "lane.h"

#include <cinttypes>
#include <cstring>

#include "record.h"

namespace audit {
namespace {

int bytes_in(const MPI_Status& status) {
  int bytes = 0;
  MPI_Get_count(&status, MPI_BYTE, &bytes);
  return bytes;
}

// "NUMBER LENGTH DIGEST", where a message that is too short for its number has -1.
std::string describe(const Bytes& payload, int length) {
  int64_t number = -1;
  if (payload.size() >= sizeof number) std::memcpy(&number, payload.data(), sizeof number);
  char text[64];
  std::snprintf(text, sizeof text, "%" PRId64 " %d %" PRIx64, number, length, digest(payload));
  return text;
}

int recorded_source(Pattern pattern) {
  return pattern.source == MPI_ANY_SOURCE ? -1 : pattern.source;
}
int recorded_tag(Pattern pattern) { return pattern.tag == MPI_ANY_TAG ? -1 : pattern.tag; }

bool cancel(MPI_Request& request, MPI_Status& status) {
  int cancelled = 0;
  CHECKED(MPI_Cancel, &request);
  CHECKED(MPI_Wait, &request, &status);
  MPI_Test_cancelled(&status, &cancelled);
  return cancelled;
}

}  // namespace

Lane::Lane(std::string name, int largest_message)
    : name_(std::move(name)), largest_message_(largest_message), sent_to_(world.size) {
  CHECKED(MPI_Comm_dup, MPI_COMM_WORLD, &communicator_);
}

Lane::Lane(const Lane& shared, int thread)
    : name_(shared.name_ + "/" + std::to_string(thread)),
      largest_message_(shared.largest_message_),
      communicator_(shared.communicator_) {}

Lane::Transfer Lane::compose(int to, int tag, int length, uint64_t shape) {
  const uint64_t number = sent_to_[to]++;
  const Bytes payload = make_payload(length, number, scramble(world.rank, to, number));
  Transfer transfer = {Buffer(length, shape)};
  transfer.buffer.write(payload);
  transfer.description = name_ + " " + std::to_string(to) + " " + std::to_string(tag) + " " +
                         describe(payload, length);
  record("send %s", transfer.description.c_str());
  return transfer;
}

void Lane::send(int to, int tag, int length, Mode mode, uint64_t shape) {
  Transfer& transfer = sends_.emplace_back(compose(to, tag, length, shape));
  void* data = transfer.buffer.data();
  const int count = transfer.buffer.count();
  const MPI_Datatype type = transfer.buffer.type();
  MPI_Request* request = &transfer.request;
  if (mode == Mode::kBlocking) {
    CHECKED(MPI_Send, data, count, type, to, tag, communicator_);
  } else if (mode == Mode::kBuffered) {
    CHECKED(MPI_Bsend, data, count, type, to, tag, communicator_);
  } else if (mode == Mode::kSynchronous) {
    CHECKED(MPI_Issend, data, count, type, to, tag, communicator_, request);
  } else if (mode == Mode::kPersistent) {
    CHECKED(MPI_Send_init, data, count, type, to, tag, communicator_, request);
    CHECKED(MPI_Start, request);
  } else {
    CHECKED(MPI_Isend, data, count, type, to, tag, communicator_, request);
  }
  transfer.buffer.free_type();
  if (mode == Mode::kFreed) {
    CHECKED(MPI_Request_free, request);
    freed_.splice(freed_.end(), sends_, std::prev(sends_.end()));
  } else if (*request == MPI_REQUEST_NULL) {
    // A library that still reads the buffer must deliver something else.
    transfer.buffer.wipe();
    sends_.pop_back();
  }
}

bool Lane::cancel_latest_send() {
  Transfer& transfer = sends_.back();
  MPI_Status status;
  record("withdrawing %s", transfer.description.c_str());
  const bool cancelled = cancel(transfer.request, status);
  if (cancelled) record("withdrawn %s", transfer.description.c_str());
  transfer.buffer.wipe();
  sends_.pop_back();
  return cancelled;
}

void Lane::broadcast(int root, int length) {
  const int step = current_step();
  Bytes bytes(length);
  if (world.rank == root) {
    bytes = make_payload(length, step, scramble(root, step));
    const std::string description = describe(bytes, length);
    for (int to = 0; to < world.size; ++to) {
      record("send broadcast %d 0 %s", to, description.c_str());
    }
  }
  CHECKED(MPI_Bcast, bytes.data(), length, MPI_BYTE, root, communicator_);
  record("receive broadcast %d %d 0 %d 0 %s 0", step, root, root, describe(bytes, length).c_str());
}

Lane::Transfer Lane::prepare(Pattern pattern) {
  return {Buffer(pattern.capacity.value_or(largest_message_), pattern.shape), pattern, posted_++};
}

void Lane::record_arrival(Transfer& transfer, const MPI_Status& status) {
  long overwritten = 0;
  const Bytes payload = transfer.buffer.read(bytes_in(status), overwritten);
  record("receive %s %ld %d %d %d %d %s %ld", name_.c_str(), transfer.posted,
         recorded_source(transfer.pattern), recorded_tag(transfer.pattern), status.MPI_SOURCE,
         status.MPI_TAG, describe(payload, bytes_in(status)).c_str(), overwritten);
}

void Lane::record_probe(const MPI_Status& status) {
  record("probe %d %d %d %s", status.MPI_SOURCE, status.MPI_TAG, bytes_in(status), name_.c_str());
}

MPI_Status Lane::receive(Pattern pattern) {
  return receive_from(pattern.source, pattern.tag, pattern);
}

MPI_Status Lane::receive_from(int source, int tag, Pattern recorded) {
  Transfer transfer = prepare(recorded);
  Buffer& buffer = transfer.buffer;
  MPI_Status status;
  CHECKED(MPI_Recv, buffer.data(), buffer.count(), buffer.type(), source, tag, communicator_,
          &status);
  buffer.free_type();
  record_arrival(transfer, status);
  return status;
}

void Lane::post(Pattern pattern) {
  Transfer& transfer = receives_.emplace_back(prepare(pattern));
  Buffer& buffer = transfer.buffer;
  CHECKED(MPI_Irecv, buffer.data(), buffer.count(), buffer.type(), pattern.source, pattern.tag,
          communicator_, &transfer.request);
  buffer.free_type();
}

std::optional<MPI_Status> Lane::cancel_receive(Transfers::iterator transfer) {
  MPI_Status status;
  const bool cancelled = cancel(transfer->request, status);
  if (cancelled) {
    long overwritten = 0;
    transfer->buffer.read(0, overwritten);
    record("cancelled %s %ld %d %d %ld", name_.c_str(), transfer->posted,
           recorded_source(transfer->pattern), recorded_tag(transfer->pattern), overwritten);
  } else {
    record_arrival(*transfer, status);
  }
  receives_.erase(transfer);
  return cancelled ? std::nullopt : std::optional(status);
}

bool Lane::post_and_cancel(Pattern pattern) {
  post(pattern);
  return cancel_receive(std::prev(receives_.end())).has_value();
}

std::optional<MPI_Status> Lane::cancel_earliest_receive() {
  return cancel_receive(receives_.begin());
}

// The arrival is recorded under the probe's pattern, which holds the probe to MPI's order too.
MPI_Status Lane::receive_probed(Pattern pattern, const MPI_Status& probed) {
  record_probe(probed);
  return receive_from(probed.MPI_SOURCE, probed.MPI_TAG, pattern);
}

MPI_Status Lane::probe_and_receive(Pattern pattern) {
  MPI_Status status;
  CHECKED(MPI_Probe, pattern.source, pattern.tag, communicator_, &status);
  return receive_probed(pattern, status);
}

std::optional<MPI_Status> Lane::poll_and_receive(Pattern pattern) {
  MPI_Status status;
  int found = 0;
  CHECKED(MPI_Iprobe, pattern.source, pattern.tag, communicator_, &found, &status);
  if (!found) return std::nullopt;
  return receive_probed(pattern, status);
}

MPI_Status Lane::match_and_receive(Pattern pattern) {
  MPI_Status status;
  MPI_Message message;
  CHECKED(MPI_Mprobe, pattern.source, pattern.tag, communicator_, &message, &status);
  record_probe(status);
  Transfer transfer = prepare(pattern);
  Buffer& buffer = transfer.buffer;
  CHECKED(MPI_Mrecv, buffer.data(), buffer.count(), buffer.type(), &message, &status);
  buffer.free_type();
  record_arrival(transfer, status);
  return status;
}

std::optional<MPI_Status> Lane::poll_and_match(Pattern pattern) {
  MPI_Status status;
  MPI_Message message;
  int found = 0;
  CHECKED(MPI_Improbe, pattern.source, pattern.tag, communicator_, &found, &message, &status);
  if (!found) return std::nullopt;
  record_probe(status);
  Transfer transfer = prepare(pattern);
  Buffer& buffer = transfer.buffer;
  CHECKED(MPI_Imrecv, buffer.data(), buffer.count(), buffer.type(), &message, &transfer.request);
  buffer.free_type();
  CHECKED(MPI_Wait, &transfer.request, &status);
  record_arrival(transfer, status);
  return status;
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

// The latest receive is offered first, since one that passes an earlier receive says the most.
MPI_Status Lane::wait_for_any_receive() {
  std::vector<MPI_Request> requests;
  for (auto each = receives_.rbegin(); each != receives_.rend(); ++each) {
    requests.push_back(each->request);
  }
  MPI_Status status;
  int index = 0;
  CHECKED(MPI_Waitany, requests.size(), requests.data(), &index, &status);
  const auto transfer = std::prev(receives_.end(), index + 1);
  record_arrival(*transfer, status);
  receives_.erase(transfer);
  return status;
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
    if (transfer.request != MPI_REQUEST_NULL) CHECKED(MPI_Request_free, &transfer.request);
    transfer.buffer.wipe();
  }
}

}  // namespace audit
