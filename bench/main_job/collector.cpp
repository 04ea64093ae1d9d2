#include "main_job/collector.h"

#include "common/payload.h"

namespace bench {

Collector::Collector(const Group& group, const Traffic& traffic, int number, const Options& options)
    : group_(group),
      traffic_(traffic),
      number_(number),
      options_(options),
      senders_(group.size),
      receives_(std::max(options.window, 1),
                {std::vector<std::byte>(traffic.largest_message_bytes())}) {}

Collected Collector::collect(Volley volley) {
  for (int sender = 0; sender < group_.size; ++sender) {
    senders_[sender] = {.expected = traffic_.count(volley, sender, number_)};
  }
  Collected collected;
  const std::size_t window = receives_.size();
  std::size_t begun = 0;
  std::size_t finished = 0;
  for (int turn = 0; turn < group_.size; ++turn) {
    const int sender = options_.order == ReceiveOrder::kReverse ? group_.size - 1 - turn : turn;
    const int source = options_.order == ReceiveOrder::kArrival ? MPI_ANY_SOURCE : sender;
    for (int i = 0; i < senders_[sender].expected; ++i) {
      if (begun - finished == window) finish(receives_[finished++ % window], volley, collected);
      begin(receives_[begun++ % window], volley, source);
    }
  }
  while (finished < begun) finish(receives_[finished++ % window], volley, collected);
  return collected;
}

void Collector::begin(Receive& receive, Volley volley, int source) {
  receive.source = source;
  if (options_.window == 0) return;
  MPI_Irecv(receive.buffer.data(), static_cast<int>(receive.buffer.size()), MPI_BYTE, source,
            volley.tag, group_.comm, &receive.request);
}

MPI_Status Collector::await(Receive& receive, Volley volley) {
  MPI_Status status;
  if (options_.window > 0) {
    MPI_Wait(&receive.request, &status);
    return status;
  }
  int source = receive.source;
  std::size_t bytes = receive.buffer.size();
  if (options_.probes) {
    MPI_Probe(source, volley.tag, group_.comm, &status);
    source = status.MPI_SOURCE;
    bytes = std::min(bytes, bytes_received(status));
  }
  MPI_Recv(receive.buffer.data(), static_cast<int>(bytes), MPI_BYTE, source, volley.tag,
           group_.comm, &status);
  return status;
}

void Collector::finish(Receive& receive, Volley volley, Collected& collected) {
  const MPI_Status status = await(receive, volley);
  const int source = receive.source;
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
  const auto checksum =
      check_payload(std::span(receive.buffer).first(expected.bytes), expected.key);
  if (bytes != expected.bytes || !checksum) {
    wrong_answer("step {}: result {} from rank {} is altered or out of order ({} bytes, {} sent)",
                 volley.step, index, sender, bytes, expected.bytes);
  }
  collected.digest += derive(*checksum, sender, index);
  collected.bytes += bytes;
}

}  // namespace bench
