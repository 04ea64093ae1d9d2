// What the agent needs of the world for its lanes, beyond what every pump does.
#pragma once

#include "protocol/agent/connection/connection_broker.h"
#include "protocol/lane/lane_wire.h"

namespace sluice {

// No call may wait for a rank, or call back.
class LaneSockets {
 public:
  virtual ~LaneSockets() = default;

  // Takes the connection from the wire. If its round trip is too long, or descriptors are short, it
  // leaves it there and returns false. There is a ticket for each rank here.
  virtual bool adopt(ConnectionId connection, std::vector<LaneTicket> tickets) = 0;
  // Resets the connection for every process that holds it, and drops what it had yet to send.
  virtual void reset(int slot) = 0;
  // Wakes the ranks, to take the new lanes and to forget those that are gone.
  virtual void announce_changes() = 0;
  // Whether the other machine's kernel has yet to acknowledge bytes that have left this one.
  virtual bool has_bytes_in_flight(int slot) = 0;
  virtual bool is_shown_by_a_rank(LaneVisit visit) const = 0;
  // For a closed lane, whose pump may be stopped with a reservation that blocks an inbox. The first
  // is for one that is being committed, and returns false if that has already happened, or nothing
  // if the memory is damaged. The second is for one that the pump would withdraw. The third says
  // that the pump has left.
  virtual std::optional<bool> revoke_commit(int slot) = 0;
  virtual void withdraw_for_pump(int slot) = 0;
  virtual void on_deserted(int slot) = 0;

  // Whether bytes that arrive on a lane wake the agent.
  virtual void watch(bool is_watching) = 0;
  // Whether some rank has left a collective to its progress thread, which needs every packet.
  virtual bool has_rank_with_tasks() const = 0;
  // Wakes the ranks that sleep in a call, so that they pump.
  virtual void call_for_help() = 0;
};

}  // namespace sluice
