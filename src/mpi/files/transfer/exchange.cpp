#include "mpi/files/transfer/exchange.h"

#include "base/check.h"
#include "mpi/objects/request/transfer.h"

namespace sluice::mpi {
namespace {

// Rounds need no tags of their own, since the ranks agree between any two.
constexpr Tag kBatchTag = 0;
constexpr Tag kReplyTag = 1;

void send(const CollectiveFileCall& collective_call, SendRequest& request, int rank, Tag tag,
          const Buffer& data) {
  request = send_of(collective_call.ranks(), rank, tag, data, SendMode::kNonblocking);
  Call call(collective_call.name());
  start(call, request);
}

void receive(const CollectiveFileCall& collective_call, ReceiveRequest& request, int rank, Tag tag,
             const Buffer& room) {
  request = {pattern_of(collective_call.ranks(), rank, tag), room};
  Call call(collective_call.name());
  start(call, request);
}

Buffer buffer_of(Bytes bytes) { return {bytes.data(), bytes.size()}; }

}  // namespace

void Client::start_more() {
  for (; !shares_.empty() && started_ - finished_ < ring_.size(); ++started_) {
    BatchInFlight& next = ring_.turn(started_);
    Share& share = shares_.front();
    access_.list_next(next.batch, std::min(share.bytes, Batch::kMostBytes));
    if (access_.direction() == Direction::kWrite) {
      access_.give(next.batch.data());
      send(call_, next.send, share.aggregator, kBatchTag, next.batch.list_and_data());
    } else {
      // The receive comes first, so that no server ever waits for this rank.
      receive(call_, next.receive, share.aggregator, kReplyTag, buffer_of(next.batch.data()));
      send(call_, next.send, share.aggregator, kBatchTag, next.batch.list_alone());
    }
    share.bytes -= next.batch.bytes();
    if (share.bytes == 0) shares_ = shares_.subspan(1);
  }
}

bool Client::look() {
  for (; delivered_ < started_; ++delivered_) {
    const BatchInFlight& oldest = ring_.turn(delivered_);
    if (!oldest.send.done || (access_.direction() == Direction::kRead && !oldest.receive.done))
      break;
  }
  return delivered_ > finished_;
}

void Client::go_on() {
  for (; finished_ < delivered_; ++finished_) {
    if (access_.direction() == Direction::kWrite) continue;
    const BatchInFlight& oldest = ring_.turn(finished_);
    SLUICE_CHECK(oldest.receive.matched.bytes <= oldest.batch.bytes());
    access_.take(oldest.batch.data().first(oldest.receive.matched.bytes), oldest.batch.bytes());
  }
}

// The server knows how many bytes will come, but not in how many batches. It posts a receive only
// if those already posted cannot take them all, so none is ever left over.
void Server::start_more() {
  for (; posted_ - freed_ < ring_.size() && (posted_ - served_) * Batch::kMostBytes < bytes_left_;
       ++posted_) {
    BatchInFlight& next = ring_.turn(posted_);
    receive(call_, next.receive, MPI_ANY_SOURCE, kBatchTag, next.batch.room());
  }
}

bool Server::look() {
  const std::size_t freed_before = freed_;
  while (freed_ < served_ && ring_.turn(freed_).send.done) ++freed_;
  while (arrived_ < posted_ && ring_.turn(arrived_).receive.done) ++arrived_;
  return freed_ > freed_before || arrived_ > served_;
}

// A client's batches are served in the order in which they were matched, so its replies are in
// order.
void Server::go_on(FunctionRef<std::size_t(const Batch&)> serve) {
  for (; served_ < arrived_; ++served_) {
    BatchInFlight& oldest = ring_.turn(served_);
    SLUICE_CHECK(oldest.batch.bytes() <= bytes_left_);
    bytes_left_ -= oldest.batch.bytes();
    const std::size_t present = serve(oldest.batch);
    if (direction_ == Direction::kWrite) {
      ++freed_;
      continue;
    }
    send(call_, oldest.send, source_of(call_.ranks(), oldest.receive.matched), kReplyTag,
         buffer_of(oldest.batch.data().first(present)));
  }
}

}  // namespace sluice::mpi
