// Within a machine, the receiver reads a large message straight from its sender's address space.
#pragma once

#include "base/mark.h"
#include "protocol/rank/base/port.h"
#include "protocol/rank/bulk/bulk_path.h"

namespace sluice {

class MemoryPath final : public BulkPath {
 public:
  MemoryPath(Port& port, Owner& owner) : port_(port), owner_(owner) {}

  // Another machine has no use for the address, and on the network it would show an eavesdropper
  // how this process is laid out.
  std::optional<std::uint64_t> expose(SendRequest& send) override {
    if (send.data.layout || !port_.is_local(send.destination)) return std::nullopt;
    return reinterpret_cast<std::uint64_t>(send.data.base);
  }
  void conceal(SendRequest&) override {}

  bool fetch(ReceiveRequest& receive, std::uint64_t address) override {
    const Bytes place{receive.buffer.base, receive.pulled_bytes};
    if (address == 0 || receive.buffer.layout ||
        !port_.read_memory(receive.matched.source, address, place)) {
      return false;
    }
    SLUICE_MARK("delivery: read from the sender's memory");
    receive.arrived_bytes = receive.pulled_bytes;
    owner_.on_fetch_ended(receive);
    return true;
  }

  bool advance() override { return false; }

 private:
  Port& port_;
  Owner& owner_;
};

}  // namespace sluice
