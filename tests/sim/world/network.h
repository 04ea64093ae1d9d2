// TCP between the machines: latency, socket buffers, short writes, resets, cuts and back-off.
// A connection within a rack moves whole writes. One between racks has a TcpFlow each way.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "program/user_memory.h"
#include "protocol/agent/connection/connection_broker.h"
#include "protocol/agent/link/link_set.h"
#include "scenario.h"
#include "world/agent_datagrams.h"
#include "world/tcp_flow.h"

namespace sluice::sim {

struct World;

class Network {
 public:
  explicit Network(World& world);
  ~Network();

  Wire& wire(NodeId node);
  // Hands a machine's waiting events and datagrams to its links, in any order.
  void poll(NodeId node, LinkSet& links, Time now);
  // The agent's process has ended, and its kernel closes its sockets.
  void close_all(NodeId node);

  // The links are about to be destroyed.
  void drop_batches() { batches_.clear(); }

  // For connections between ranks. From then on a socket's events go to the rank.
  void give_away(ConnectionId id, RankId rank);
  std::optional<std::size_t> read_as_rank(ConnectionId id, std::span<const Bytes> pieces);
  std::optional<std::size_t> write_as_rank(ConnectionId id, std::span<const ConstBytes> pieces);
  void reset_as_rank(ConnectionId id);
  SocketQueue socket_queue(ConnectionId id);
  // The same for a lane, whose events go to its machine's HostLanes.
  void give_to_lanes(ConnectionId id);
  bool is_readable(ConnectionId id) const;  // or has ended
  std::optional<std::size_t> read_from_lane(ConnectionId id, Bytes room);
  std::optional<std::size_t> write_to_lane(ConnectionId id, ConstBytes credit, ConstBytes records);
  // The pairs of machines, from and to, between which data is in flight that a rank wrote before
  // its machine's stop of this number.
  std::vector<std::pair<NodeId, NodeId>> paths_with_rank_bytes(std::uint64_t stop) const;

  // Drops packets from the machines on one side to all others, or both ways.
  void cut(const std::vector<bool>& side, bool both_ways, Duration length);
  void cut(NodeId from, NodeId to, Duration length);
  void drop_large_packets(NodeId from, NodeId to, Duration length);
  bool drops(NodeId from, NodeId to, std::size_t packet_bytes);
  // These strike one connection, chosen at random.
  void reset_one();
  void corrupt_one();
  void stall_one(Duration length);
  void connect_stranger();

 private:
  class Interface;

  struct Segment {
    Instant due;
    ByteString bytes;                           // empty: the end of the stream
    std::optional<std::uint64_t> stops_before;  // of its machine, if it is a rank's data
    // The whole write's, even if the socket took less. Real sockets hold more than one packet, so
    // a long write does not trickle through a black hole in short pieces.
    std::size_t packet_bytes = 0;
    Instant written_at{};
    std::size_t bytes_across = 0;  // between racks, it arrives bit by bit
  };

  // One end of a connection, with all that is on its way to it.
  struct Socket {
    NodeId node = 0;
    NodeId peer_node = 0;
    ConnectionId peer = 0;  // 0: none yet, or a stranger
    std::optional<RankId> owner;
    bool is_lane = false;  // then its owner is the machine's first rank
    bool open = true;
    std::deque<Segment> arriving;
    std::unique_ptr<TcpFlow> flow;  // what carries them, if they cross the bottleneck
    ByteString readable;
    std::size_t buffered = 0;  // arriving and readable
    Instant stalled_until{};
    Instant last_packet{};  // within a rack, a write's or its acknowledgement
    bool corrupt_next = false;
    bool writer_waits = false;
    bool dialled = false;
    bool awaits_reset = false;
    // Events that its machine has not seen yet.
    bool listed = false;
    bool accepted = false;
    bool connected = false;
    bool writable = false;
    bool ended = false;
  };

  ConnectionId dial(NodeId from, NodeId to);
  void send_syn(ConnectionId id, Duration retry_after);
  void send_syn_across(ConnectionId id, Duration retry_after);
  void answer_syn(ConnectionId id, Duration round_trip);
  std::size_t write(ConnectionId id, std::span<const ConstBytes> pieces);
  Duration age_of_last_packet(ConnectionId id) const;
  void close(ConnectionId id);
  void discard_backlog(ConnectionId id);
  void reset_soon(ConnectionId id);
  void discard_arriving(Socket& socket);

  ConnectionId add_socket(NodeId node, NodeId peer_node);
  void transmit(ConnectionId to, ByteString bytes);
  bool is_in_black_hole(const Socket& socket) const;
  void arrive(ConnectionId id);
  void arrive_across(ConnectionId id, std::size_t bytes);
  void raise(ConnectionId id, bool Socket::*event);
  void list_as_ready(ConnectionId id);
  void make_room(Socket& socket, std::size_t bytes);
  void dispatch(ConnectionId id, LinkSet& links, Time now);
  void read(ConnectionId id, LinkSet& links, Time now);
  bool lend_read(ConnectionId id, LinkSet& links);
  void take_back_read(ConnectionId id, LinkSet& links, Time now);
  Instant& cut_until(NodeId from, NodeId to);
  ConnectionId choose_connection();

  World& world_;
  Timeline& timeline_;
  const Scenario& scenario_;
  Random random_;
  AgentDatagrams datagrams_;
  std::vector<std::unique_ptr<Interface>> interfaces_;
  std::deque<Socket> sockets_;  // by ConnectionId
  // Reads that the agents have given to other threads, and when those will be done.
  std::map<ConnectionId, std::pair<link::FrameBatch, Instant>> batches_;
  Random lending_;
  const int lent_read_percent_ = lending_.one_of({0, 0, 30, 100});
  std::vector<Instant> cuts_;
  std::pair<NodeId, NodeId> black_hole_{-1, -1};
  Instant black_hole_until_{};
  std::vector<bool> retransmits_late_;  // by machine
  ByteString overheard_;                // what some machine said as it dialled
  ConnectionId overheard_on_ = 0;
  bool accepts_among_strangers_ = false;
};

}  // namespace sluice::sim
