// One rank's end of all its channels: everything between an MPI call and a packet.
#pragma once

#include <memory>
#include <optional>

#include "protocol/common/endpoint_status.h"
#include "protocol/common/pool_pressure.h"
#include "protocol/common/rank_counters.h"
#include "protocol/rank/base/port.h"
#include "protocol/rank/base/requests.h"
#include "protocol/rank/channel/endpoint_config.h"

namespace sluice {

// Calls and packets go in; call pump() after any of them. Nothing here blocks or is thread-safe.
class Endpoint {
 public:
  Endpoint(const EndpointConfig& config, Port& port);
  ~Endpoint();

  void start(SendRequest& send);
  void start(ReceiveRequest& receive);

  // The request becomes done without help from the peer's program, cancelled or not. A send that is
  // done only because it was copied may become pending again, so its data must still be there.
  void cancel(SendRequest& send);
  void cancel(ReceiveRequest& receive);
  // Whether some cancel of a send to this rank still awaits that rank's answer.
  bool is_cancelling_to(RankId destination);
  // As in Port.
  bool has_shortcut_for(RankId destination, std::size_t bytes) const;

  // What a receive would get now. Repeated calls come to see messages that senders still hold.
  // A caller that waits must repeat the call until it succeeds, but may sleep in between.
  std::optional<Envelope> probe(const Pattern& pattern, WaitMode wait_mode = WaitMode::kTest);
  // Like probe, but the message is set aside for the receive that is started with it.
  std::optional<ClaimedMessage> claim(const Pattern& pattern, WaitMode wait_mode = WaitMode::kTest);
  void start(ReceiveRequest& receive, const ClaimedMessage& message);

  // Throws ProtocolViolation.
  void on_packet(const PacketHeader& header, ConstBytes payload);
  void on_recovered();

  // Sends what is due, as far as the port has room, which may complete requests and answer
  // probes. True if it did anything: a waiting caller must then look again before it sleeps.
  // Throws ProtocolViolation.
  bool pump();
  bool has_output() const;
  // When pump() is due even if nothing has arrived, so that a frozen sender is not waited for.
  Time deadline() const;
  PoolPressure pressure(bool program_is_away) const;

  RankCounters counters() const;
  // Finding the peers takes a walk over all channels.
  EndpointStatus status(bool with_peers) const;
  // The most that the pool has held since this was last called.
  std::uint64_t take_recent_pool_peak();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace sluice
