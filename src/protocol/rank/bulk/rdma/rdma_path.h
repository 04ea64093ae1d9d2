// Between machines, with --bulk libfabric, the receiver reads a large message from its sender's
// registered memory. Whatever this path declines or gives up goes to the TCP path, which it wraps,
// so a send is exposed on both. docs/rdma.md explains it.
#pragma once

#include <memory>

#include "protocol/rank/bulk/rdma/exposer.h"
#include "protocol/rank/bulk/rdma/reader.h"
#include "protocol/rank/bulk/tcp_path.h"

namespace sluice {

class RdmaPath final : public BulkPath {
 public:
  // Set in the key of a send that may be read. The other bits are the TCP path's key.
  static constexpr std::uint64_t kIsReadable = 2 * TcpPath::kKey;

  RdmaPath(RankId self, const rdma::Config& config, const BulkLimits& limits, Port& port,
           std::unique_ptr<BulkPath> tcp, Owner& owner, RankCounters& counters);

  std::optional<std::uint64_t> expose(SendRequest& send) override;
  void conceal(SendRequest& send) override;
  bool fetch(ReceiveRequest& receive, std::uint64_t key) override;
  bool advance() override;
  Time deadline() const override { return std::min(reader_.deadline(), tcp_->deadline()); }

  // For kExpose, kExposed and kConceal. Throws ProtocolViolation.
  void on_packet(const PacketHeader& header, ConstBytes payload);

 private:
  const rdma::Config config_;
  const BulkLimits limits_;
  Port& port_;
  std::unique_ptr<BulkPath> tcp_;
  rdma::Exposer exposer_;
  rdma::Reader reader_;
};

}  // namespace sluice
