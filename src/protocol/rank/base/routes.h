// Chooses between the Port and a PacketPath for each packet, and keeps the promise that the packets
// from one rank to another arrive exactly once and in order, whichever way each goes.
//
// Both ranks count those packets. On a path each bears its number, and waits at its destination
// until the earlier ones have come through the Port. In the Port the numbers are implied. So when
// a sender goes back to it, a kReroute first names the number with which the Port goes on.
#pragma once

#include <vector>

#include "protocol/rank/base/packet_path.h"
#include "protocol/rank/base/port.h"

namespace sluice {

class Routes {
 public:
  // The endpoint.
  class Reader {
   public:
    virtual ~Reader() = default;
    virtual void on_packet(const PacketHeader& header, ConstBytes payload) = 0;
  };

  Routes(RankId self, std::int32_t ranks, std::uint32_t counter_origin, Port& port, Reader& reader)
      : self_(self),
        port_(port),
        reader_(reader),
        routes_(ranks, {counter_origin, counter_origin, counter_origin}) {}

  // The path hears of a conversation after so many turns, or with 0 never.
  void use(PacketPath& path, std::uint8_t turns_of_a_conversation) {
    path_ = &path;
    turns_of_a_conversation_ = turns_of_a_conversation;
  }

  // As in Port.
  std::optional<Bytes> reserve(const PacketHeader& header, std::size_t payload_bytes) {
    if (routes_[header.destination].is_plain()) [[likely]]
      return port_.reserve(header.destination, payload_bytes);
    return choose_and_reserve(header, payload_bytes);
  }
  void commit(const PacketHeader& header) {
    Route& route = routes_[header.destination];
    route.has_spoken |= header.kind == PacketKind::kMessage;
    route.is_on_path ? path_->commit(route.sent, header) : port_.commit(header);
    ++route.sent;
  }
  // For each packet from the Port. False if it is not for the endpoint. Throws ProtocolViolation.
  bool admit(const PacketHeader& header) {
    Route& route = routes_[header.source];
    if (header.kind == PacketKind::kReroute || route.next_in_port != route.received) [[unlikely]]
      return pass_over(route, header);
    route.next_in_port = ++route.received;
    if (turns_of_a_conversation_ != 0 && route.has_spoken) count_turn(route, header);
    return true;
  }

  // A pump begins with the first, calls the second before it sends, and ends with the third.
  bool receive() { return path_ && path_->receive(); }
  bool send_returned() { return has_returned() && send_some_returned(); }
  bool flush() { return path_ && path_->flush(); }
  bool has_returned() const { return !returned_.empty(); }

  // For the path. It gives back a peer's packets before it withdraws its offer.
  void set_offered(RankId peer, bool is_offered) { routes_[peer].is_offered = is_offered; }
  void take_back(RankId peer, std::vector<std::byte> row);
  // Takes the packets whose turn has come off the row. Throws ProtocolViolation.
  void deliver(RankId peer, ConstBytes& row);
  bool is_delivering() const { return is_delivering_; }
  std::uint64_t packets_delivered() const { return packets_delivered_; }

 private:
  struct Route {
    std::uint32_t sent = 0;
    std::uint32_t received = 0;
    std::uint32_t next_in_port = 0;  // the number of the next packet to arrive there
    std::uint8_t turns = 0;
    bool has_spoken = false;  // this rank has sent a message since it last received one
    bool is_offered : 1 = false;
    bool is_on_path : 1 = false;
    bool is_returning : 1 = false;

    bool is_plain() const { return !is_offered && !is_returning; }
  };
  struct Returned {
    RankId peer = 0;
    std::vector<std::byte> row;
    std::size_t bytes_sent = 0;
    std::optional<std::uint32_t> reroute_due;
  };

  std::optional<Bytes> choose_and_reserve(const PacketHeader& header, std::size_t payload_bytes);
  static bool pass_over(Route& route, const PacketHeader& header);
  void count_turn(Route& route, const PacketHeader& header);
  bool send_some_returned();
  bool send(Returned& returned, bool& has_sent);

  RankId self_;
  Port& port_;
  Reader& reader_;
  PacketPath* path_ = nullptr;
  std::uint8_t turns_of_a_conversation_ = 0;
  std::vector<Route> routes_;
  std::vector<Returned> returned_;
  bool is_delivering_ = false;
  std::uint64_t packets_delivered_ = 0;
};

}  // namespace sluice
