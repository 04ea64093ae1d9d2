// The sending ends of a machine's flows. Packets wait here, at their source, until the destination
// has given credit for them; so a relay never has to refuse one, and a drain is short.
#pragma once

#include <list>
#include <vector>

#include "base/intrusive_list.h"
#include "protocol/agent/flow/burst_history.h"
#include "protocol/agent/flow/flow.h"
#include "protocol/agent/flow/grid.h"
#include "protocol/agent/flow/heavy_pairs.h"
#include "protocol/agent/flow/queue_quota.h"
#include "protocol/agent/flow/rank_notice.h"
#include "protocol/agent/recovery/recovery.h"

namespace sluice {

class Outflows {
 public:
  Outflows(const FlowConfig& config, const Grid& grid, HeavyPairs& heavy_pairs, LinkSet& links,
           Recovery& recovery);

  bool accepts_from(RankId rank) const {
    return !recovery_.is_stopped() && quota_.has_room_for(rank);
  }
  void submit(PacketHeader header, ConstBytes payload);

  void on_credit(NodeId from, const CreditBody& credit, ConstBytes tail);
  void on_link_up(NodeId peer);
  void on_heavy_pair_changed(NodeId peer) { steer(flow_to(peer)); }
  void advance();

  std::uint64_t packets_sent_to(NodeId node) const {
    return flows_[node] ? flows_[node]->packets : 0;
  }
  NodeId next_hop_to(NodeId node) const { return flows_[node] ? flows_[node]->hop : node; }

 private:
  enum class Route : std::uint8_t { kSettled, kAwaitingLink, kAwaitingOldRoute };

  struct Flow {
    NodeId destination = 0;
    NodeId hop = 0;
    Route route = Route::kSettled;
    bool is_heavy_there = false;  // in the destination's view
    std::uint64_t packets = 0;
    std::uint64_t position = 0;
    std::uint64_t limit = 0;
    std::uint64_t standing = 0;
    std::uint64_t wanted = 0;  // the target of the last request
    std::uint32_t spare = 0;   // see CreditRequestBody
    bool request_is_stale = false;
    BurstHistory bursts;
    RankNotice notice;
    std::uint32_t credit_serial = 0;
    std::list<QueuedPacket> queued;    // waiting for credit
    std::list<QueuedPacket> withheld;  // for busy ranks, none of whose packets are in `queued`
    ListHook<Flow> to_serve;
  };

  Flow& flow_to(NodeId destination);
  static bool trim(const Flow& flow, PacketHeader& header, std::size_t payload_bytes);
  void on_notice(Flow& flow, RankNotice notice);
  void trim_queued(Flow& flow);
  void steer(Flow& flow);
  void leave_old_route(Flow& flow);
  void take_new_route(Flow& flow);
  bool may_send(const Flow& flow, std::uint64_t credit) const;
  void transmit(Flow& flow, const PacketHeader& header, ConstBytes payload);
  void serve(Flow& flow);
  void request_credit(Flow& flow);
  void send_request(const Flow& flow, bool is_switching);

  const FlowConfig config_;
  const Grid& grid_;
  HeavyPairs& heavy_pairs_;
  LinkSet& links_;
  Recovery& recovery_;
  RecordWriter writer_;
  QueueQuota quota_;
  std::vector<std::unique_ptr<Flow>> flows_;
  IntrusiveList<Flow, &Flow::to_serve> to_serve_;
};

}  // namespace sluice
