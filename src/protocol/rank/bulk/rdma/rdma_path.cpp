#include "protocol/rank/bulk/rdma/rdma_path.h"

namespace sluice {

RdmaPath::RdmaPath(RankId self, const rdma::Config& config, const BulkLimits& limits, Port& port,
                   std::unique_ptr<BulkPath> tcp, Owner& owner, RankCounters& counters)
    : config_(config),
      limits_(limits),
      port_(port),
      tcp_(std::move(tcp)),
      exposer_(self, config_, owner),
      reader_(config_, limits_, owner, *tcp_, counters) {}

// Nothing is registered yet. That waits until a receive has matched the message.
std::optional<std::uint64_t> RdmaPath::expose(SendRequest& send) {
  const std::optional<std::uint64_t> tcp_key = tcp_->expose(send);
  const bool is_readable = !send.data.layout && send.data.bytes >= limits_.least_bytes &&
                           !port_.is_local(send.destination) &&
                           config_.device->admit_reader(send.destination);
  return is_readable ? tcp_key.value_or(0) | kIsReadable : tcp_key;
}

void RdmaPath::conceal(SendRequest& send) {
  exposer_.conceal(send);
  if (send.bulk_key != kIsReadable) tcp_->conceal(send);
}

bool RdmaPath::fetch(ReceiveRequest& receive, std::uint64_t key) {
  if (port_.is_local(receive.matched.source)) return false;  // the key is then an address
  // A message that has begun in chunks is offered again only because a TCP connection has opened.
  const bool is_readable = (key & kIsReadable) != 0 && receive.arrived_bytes == 0 &&
                           receive.pulled_bytes >= limits_.least_bytes &&
                           config_.device->admit_source(receive.matched.source);
  return (is_readable && reader_.fetch(receive, port_.now())) ||
         tcp_->fetch(receive, key & ~kIsReadable);
}

bool RdmaPath::advance() {
  rdma::Device::Outlook outlook;
  bool progressed = false;
  // Both halves have a turn, or what is left over in the idle one would keep waking the rank.
  if (!reader_.is_idle() || !exposer_.is_idle()) {
    config_.device->serve();
    progressed = exposer_.advance(outlook);
    progressed |= reader_.advance(port_.now(), outlook);
  }
  config_.device->expect(outlook);
  return tcp_->advance() || progressed;
}

void RdmaPath::on_packet(const PacketHeader& header, ConstBytes payload) {
  if (header.kind == PacketKind::kExpose) return exposer_.on_request(header, payload);
  if (header.kind == PacketKind::kConceal) return exposer_.on_read_ended(header);
  reader_.on_answer(header, payload);
}

}  // namespace sluice
