// Ranks on two machines that talk much get a connection of their own, so that their messages pass
// no other process, and a machine's bandwidth grows with its ranks. This class decides which peers
// get one. docs/connections.md explains it.
#pragma once

#include <memory>
#include <unordered_map>
#include <vector>

#include "protocol/rank/bulk/connection.h"

namespace sluice {

class TcpPath final : public BulkPath, public Pusher, public PacketPath {
 public:
  TcpPath(RankId self, const BulkLimits& limits, std::size_t eager_bytes, const Port& port,
          RankConnections& sockets, Routes& routes, BulkPath::Owner& owner, RankCounters& counters)
      : self_(self), shared_{limits, eager_bytes, port, sockets, routes, owner, counters} {}

  std::optional<std::uint64_t> expose(SendRequest& send) override;
  void conceal(SendRequest& send) override;
  bool fetch(ReceiveRequest& receive, std::uint64_t key) override;
  bool advance() override { return false; }  // receive() and flush() move the data too
  Time deadline() const override { return deadline_; }

  std::size_t room_for(const SendRequest& send) override;
  ConstBytes push(const SendRequest& send) override;
  void on_eager_message(const Envelope& envelope) override;

  void expect_conversation() override { shared_.sockets.listen(); }
  void on_conversation(RankId peer) override;
  Room reserve(RankId peer, std::size_t payload_bytes) override;
  void commit(std::uint32_t number, const PacketHeader& header) override;
  void make_way(RankId peer) override;
  bool receive() override;
  bool flush() override;

 private:
  using Connection = bulk::Connection;

  bool is_for(const SendRequest& send);
  Connection* chosen_for(RankId peer) const;
  bool is_connecting_to(RankId peer) const;
  std::size_t count() const { return connections_.size() + dialled_.size(); }
  bool is_full() const;
  bool has_room_for_short_messages() const;
  void note_unconnected(RankId peer, std::uint64_t bytes, Time now);
  void dial(RankId peer);
  void on_news(const RankConnection& socket, Time now);
  bool is_wanted(const RankConnection& socket, Time now) const;
  void choose(Connection& connection, Time now);
  void close(Connection& connection, Time now);
  void share_least_flights();

  const RankId self_;
  bulk::Shared shared_;
  std::vector<std::unique_ptr<Connection>> connections_;
  std::vector<RankId> dialled_;  // and not answered yet
  std::unordered_map<RankId, std::uint64_t> bytes_unconnected_;
  bool is_near_ = false;  // some connection has been
  Connection* reserved_in_ = nullptr;
  std::size_t exposed_sends_ = 0;
  Time deadline_ = kNever;
  bool must_read_ = false;  // if not, only the sockets and the clock can have news
  bool must_flush_ = false;
};

}  // namespace sluice
