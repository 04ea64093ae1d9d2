#include "launch/system_mpich/star.h"

#include "launch/net/sockets.h"
#include "os/clock.h"
#include "protocol/common/liveness.h"

namespace sluice::launch {
namespace {

// Machine 0 hears from everyone, so these are rarer than on our own links.
constexpr Duration kHeartbeat = std::chrono::seconds(1);

}  // namespace

// A machine's first message is its number. A null message is a heartbeat.
Star::Star(AgentSetup& setup, os::EventLoop& loop, Handlers handlers)
    : self_(setup.self),
      silence_limit_(setup.job.silence_limit),
      handlers_(std::move(handlers)),
      next_heartbeat_(os::now() + kHeartbeat) {
  const Time lost_at = os::now() + setup.start_timeout;
  if (self_ != 0) {
    uplink_.emplace(loop, start_connecting(setup.addresses[0]), SecureConnection::Role::kCaller,
                    setup.key,
                    SecureConnection::Handlers{[this](const Message& got) { on_message(0, got); },
                                               [this](const auto&) { on_closed(0); }});
    uplink_->send(self_);
    peers_[0] = {&*uplink_, lost_at};
  } else if (setup.listener) {
    for (NodeId node = 1; node < setup.job.shape.nodes; ++node) peers_[node] = {nullptr, lost_at};
    door_.emplace(loop, std::move(setup.listener), setup.key, setup.job.shape.nodes,
                  Door::Handlers{[this](Door::Caller caller, const Message& message) {
                                   on_caller_message(caller, message);
                                 },
                                 [this](Door::Caller caller) {
                                   if (auto node = node_of_.extract(caller))
                                     on_closed(node.mapped());
                                 }});
  }
}

void Star::report(const Message& message) {
  if (self_ == 0) return handlers_.on_report(message);
  uplink_->send(message);
}

void Star::announce(const Message& message) {
  for (const auto& [node, peer] : peers_) {
    if (peer.connection != nullptr) peer.connection->send(message);
  }
  handlers_.on_announcement(message);
}

void Star::announce_last(const Message& message) {
  if (last_) return;
  last_ = message;
  announce(message);
}

void Star::leave() {
  if (uplink_) uplink_->hang_up();
}

void Star::advance(Time now) {
  if (now < next_heartbeat_) return;
  next_heartbeat_ = now + kHeartbeat;
  std::vector<NodeId> silent;
  for (const auto& [node, peer] : peers_) {
    if (peer.connection != nullptr) peer.connection->send(nullptr);
    if (now > peer.lost_at) silent.push_back(node);
  }
  for (const NodeId node : silent) {
    peers_.erase(node);
    handlers_.on_lost(node, "has been silent for over " + silence_limit_.text());
  }
}

void Star::on_caller_message(Door::Caller caller, const Message& message) {
  if (node_of_.contains(caller)) return on_message(node_of_[caller], message);
  const auto peer = peers_.find(message.get<NodeId>());
  if (peer == peers_.end()) return door_->connection(caller).hang_up();
  node_of_[caller] = peer->first;
  peer->second.connection = &door_->connection(caller);
  if (last_) peer->second.connection->send(*last_);
}

void Star::on_message(NodeId peer, const Message& message) {
  if (!peers_.contains(peer)) return;
  peers_[peer].lost_at = os::now() + silence_limit_.with_slack() + kHeartbeat;
  if (!message.is_null()) (self_ == 0 ? handlers_.on_report : handlers_.on_announcement)(message);
}

void Star::on_closed(NodeId peer) {
  if (peers_.erase(peer) > 0) handlers_.on_lost(peer, "has broken its connection");
}

}  // namespace sluice::launch
