#include "main_job/collector.h"

#include "common/payload.h"

namespace bench {

Collector::Collector(const Group& group, const Traffic& traffic, int number, ReceiveOrder order)
    : group_(group),
      traffic_(traffic),
      number_(number),
      order_(order),
      senders_(group.size),
      buffer_(traffic.largest_message_bytes()) {}

Collected Collector::collect(Volley volley) {
  for (int sender = 0; sender < group_.size; ++sender) {
    senders_[sender] = {.expected = traffic_.count(volley, sender, number_)};
  }
  Collected collected;
  for (int turn = 0; turn < group_.size; ++turn) {
    const int sender = order_ == ReceiveOrder::kReverse ? group_.size - 1 - turn : turn;
    const int source = order_ == ReceiveOrder::kArrival ? MPI_ANY_SOURCE : sender;
    for (int i = 0; i < senders_[sender].expected; ++i) receive_one(volley, source, collected);
  }
  return collected;
}

void Collector::receive_one(Volley volley, int source, Collected& collected) {
  MPI_Status status;
  MPI_Recv(buffer_.data(), static_cast<int>(buffer_.size()), MPI_BYTE, source, volley.tag,
           group_.comm, &status);
  const int sender = status.MPI_SOURCE;
  if (source != MPI_ANY_SOURCE && sender != source) {
    wrong_answer("step {}: asked for rank {} and got rank {}", volley.step, source, sender);
  }
  Progress& progress = senders_.at(sender);
  if (progress.received == progress.expected) {
    wrong_answer("step {}: one result too many from rank {}", volley.step, sender);
  }

  const int index = progress.received++;
  const Message expected = traffic_.message(volley, sender, number_, index);
  const std::size_t bytes = bytes_received(status);
  const auto checksum = check_payload(std::span(buffer_).first(expected.bytes), expected.key);
  if (bytes != expected.bytes || !checksum) {
    wrong_answer("step {}: result {} from rank {} is altered or out of order ({} bytes, {} sent)",
                 volley.step, index, sender, bytes, expected.bytes);
  }
  collected.digest += derive(*checksum, sender, index);
  collected.bytes += bytes;
}

}  // namespace bench
