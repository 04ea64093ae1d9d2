// A rank's ways to other machines: the shipped Shortcuts, over its outbox and a model of UDP.
#pragma once

#include "protocol/rank/shortcut/shortcuts.h"
#include "scenario.h"
#include "world/ring.h"

namespace sluice::sim {

struct World;
class Host;

class RemotePath final : private ShortcutWire {
 public:
  // The rank that owns it.
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual bool outbox_has_room(std::size_t payload_bytes) = 0;
    virtual void put_in_outbox(Packet packet) = 0;
    virtual void on_datagram() = 0;
    virtual void wake_at_resume() = 0;
  };

  RemotePath(World& world, RankId self, Owner& owner);

  // These check what a Port promises, from one endpoint to the other.
  std::optional<Bytes> reserve(RankId destination, std::size_t payload_bytes);
  void commit(const PacketHeader& header);
  void on_carried(const Packet& packet, PacketSink sink);
  bool read_datagrams(FunctionRef<bool()> has_enough, PacketSink sink);

  bool has_datagram() const { return !socket_.empty(); }
  Shortcuts& shortcuts() { return shortcuts_; }

 private:
  struct Datagram {
    ByteString bytes;
    std::uint32_t phase_of_sender = 0;
  };

  std::optional<Bytes> reserve_in_outbox(std::size_t payload_bytes) override;
  void commit_to_outbox(const PacketHeader& header) override;
  std::optional<DatagramAddress> datagram_address() override;
  Sent send_datagram(RankId destination, std::uint16_t port, ConstBytes datagram) override;
  std::uint32_t recovery_phase() override;
  Time now() const override;

  ShortcutConfig config() const;
  void launch(RankId destination, Datagram datagram);
  void check_arrival(const PacketHeader& header, ConstBytes payload);

  World& world_;
  const RankId self_;
  Owner& owner_;
  Host& host_;
  const Scenario::Datagrams& scenario_;
  Random random_;
  const bool has_socket_;
  Shortcuts shortcuts_;
  Bytes being_filled_;
  std::optional<ByteString> reserved_;
  std::deque<Datagram> socket_;
  Instant last_arrival_{};
};

}  // namespace sluice::sim
