// What a rank's shortcuts need of the world around it, and their limits.
#pragma once

#include <optional>

#include "base/function_ref.h"
#include "protocol/common/packet.h"

namespace sluice {

// Where a rank receives datagrams, and how much each peer may leave unread there.
struct DatagramAddress {
  std::uint16_t port = 0;
  std::uint64_t window_bytes = 0;
};

// Only tests depart from the defaults.
struct ShortcutLimits {
  // Two ranks must each have sent the other this many small messages.
  std::uint8_t messages_to_qualify = 16;
  // A peer that only sends counts as a feeder after this many messages of at least this length.
  // Shorter messages cost less in the agents' batches.
  std::uint8_t messages_to_feed = 32;
  std::size_t shortest_feed = 4 * kKiB;
  std::size_t longest_payload = 32 * kKiB;
  // With how many peers a rank exchanges datagrams at a time. One that has been sent nothing for
  // `idle_after` gives its place to another.
  std::size_t most_active = 12;
  Duration idle_after = std::chrono::seconds(1);
  // A datagram that is not acknowledged by then is repeated through the agents.
  Duration repeat_after = std::chrono::milliseconds(20);
  // After a loss the shortcut is left alone for this long. That is all its congestion control.
  Duration suspension = std::chrono::seconds(1);
  std::uint32_t counter_origin = 0;
};

class ShortcutWire {
 public:
  enum class Sent : std::uint8_t { kYes, kNo, kTooLong };

  virtual ~ShortcutWire() = default;

  // The path through the agents, which delivers exactly once and in order. As in Port, but if it is
  // full then Shortcuts::advance() must be called when it has room.
  virtual std::optional<Bytes> reserve_in_outbox(std::size_t payload_bytes) = 0;
  virtual void commit_to_outbox(const PacketHeader& header) = 0;

  // Opens this rank's socket, the first time. Nothing if this rank is not to use datagrams.
  virtual std::optional<DatagramAddress> datagram_address() = 0;
  // A datagram may be lost, repeated, reordered, altered or forged.
  virtual Sent send_datagram(RankId destination, std::uint16_t port, ConstBytes datagram) = 0;

  // How often this machine has stopped or resumed for a recovery, so it is odd during a stop. After
  // a call of this, Shortcuts::advance() must be called at the next resume.
  virtual std::uint32_t recovery_phase() = 0;

  virtual Time now() const = 0;
};

// Takes the packets that have arrived, each once and in its sender's order.
using PacketSink = FunctionRef<void(const PacketHeader&, ConstBytes)>;

}  // namespace sluice
