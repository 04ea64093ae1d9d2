// One process: the shipped Endpoint, and a model of the runtime around it. It runs only when the
// real one would be woken, so a missing wake-up shows as a hang.
#pragma once

#include <array>
#include <functional>
#include <memory>

#include "base/function_ref.h"
#include "engine/routine.h"
#include "protocol/common/pins.h"
#include "protocol/rank/endpoint.h"
#include "scenario.h"
#include "world/connections.h"
#include "world/packet_card.h"
#include "world/postcard_lines.h"
#include "world/rdma_card.h"
#include "world/remote_path.h"
#include "world/ring.h"

namespace sluice::sim {

struct World;
class Host;
class Program;

class Rank final : private Port {
 public:
  enum class State : std::uint8_t { kUnborn, kJoining, kRunning, kFinalizing, kFailed, kGone };
  enum Obstacle : std::uint8_t { kFullOutbox, kFullInbox, kFullLane, kStop };

  Rank(World& world, RankId self);
  ~Rank() override;

  // For its program.
  struct Suspend : std::suspend_always {
    Rank& rank;
    void await_suspend(std::coroutine_handle<> program) { rank.program_at_ = program; }
  };
  Endpoint& endpoint();
  Suspend wait(std::function<bool()> done);
  Suspend compute(Duration length);
  bool test(FunctionRef<bool()> done);  // makes progress without waiting
  void end_call();                      // sends what was started

  // For its machine, and the other ranks on it.
  const Ring& inbox() const { return inbox_; }
  const PinnedBuffers& pinned() const { return pinned_; }
  bool inbox_has_room(std::size_t payload_bytes);
  void receive(Packet packet);
  bool has_outgoing() const { return !outbox_.empty(); }
  Packet take_outgoing();
  RemotePath& remote() { return remote_; }
  bool closed() const { return closed_; }
  Walk walk() const { return walk_; }
  Instant last_heartbeat() const;
  RankCounters counters() const { return endpoint_.counters(); }
  RankSide& connections() { return connections_; }
  PacketCard& packet_card() { return packet_card_; }
  RdmaCard& rdma() { return rdma_; }
  PostcardLines& postcard_lines() { return postcard_lines_; }
  void on_datagram();
  void demand_attention();
  void await(Obstacle obstacle) { obstacles_[obstacle] = true; }
  void on_cleared(Obstacle obstacle);
  void on_recovered();
  void on_job_event();

  // For its RemotePath.
  bool can_pass_inbox_by() const { return inbox_.empty() && !needs_attention_ && !closed_; }
  void take(const Packet& packet);
  RankId only_awaited_source() const { return endpoint_.only_awaited_source(); }
  bool outbox_has_room(std::size_t payload_bytes);
  void put_in_outbox(Packet packet);
  void set_spin_timer(Duration length) { when_running(length, &Rank::on_spin_timer); }
  Instant paused_until() const { return paused_until_; }

  // For faults.
  void pause(Duration length);
  void exit(int code, const char* how);

  State state() const { return state_; }
  Program& program() const { return *program_; }
  std::string describe() const;

 private:
  std::optional<Bytes> reserve(RankId destination, std::size_t payload_bytes) override;
  void commit(const PacketHeader& header) override;
  bool pin(ConstBytes payload) override;
  void unpin(ConstBytes payload) override { pins_.unpin(payload); }
  bool has_unread_packet() const override { return !inbox_.empty(); }
  bool is_local(RankId other) const override;
  bool is_closed(RankId destination) const override;
  void set_closed(bool closed) override;
  void show_walk(Walk walk) override { walk_ = walk; }
  void raise_alert(Time rejected_at) override;
  bool read_memory(RankId owner, std::uint64_t address, Bytes out) override;
  Time now() const override;

  EndpointConfig endpoint_config();
  void when_running(Duration delay, void (Rank::*action)());
  void join();
  void wake();
  void run();
  void follow_job();
  void serve();
  bool make_progress(FunctionRef<bool()> has_enough);
  void on_spin_timer() { remote_.on_spin_timer(); }
  void spin_for_postcards();
  void on_postcard_timer();
  bool send_what_is_due();
  Time deadline();
  void set_timer();
  void on_timer();
  void hurry_receivers();
  void resume_program();
  void continue_after_compute();
  void leave();

  World& world_;
  const RankId self_;
  Host& host_;
  Random random_;
  std::vector<std::uint64_t> pool_;
  std::vector<std::uint64_t> send_area_;
  Ring inbox_;
  Ring outbox_;
  std::optional<Packet> reserved_;
  Walk walk_;
  PinnedBuffers pinned_;
  Pins pins_;
  RankSide connections_;
  RdmaCard rdma_;
  PacketCard packet_card_;
  RemotePath remote_;
  PostcardLines postcard_lines_;
  std::unique_ptr<Program> program_;  // owns requests, and so outlives the endpoint
  Endpoint endpoint_;
  Routine routine_;
  std::coroutine_handle<> program_at_;
  std::function<bool()> awaited_;

  State state_ = State::kUnborn;
  bool closed_ = false;
  bool woken_ = false;
  bool spins_for_postcards_ = false;
  Time timer_ = kNever;
  std::vector<RankId> unhurried_;  // have had an envelope, for which this rank has yet to wait
  bool needs_attention_ = false;
  std::array<bool, 4> obstacles_{};
  bool inbox_is_wanted_ = false;
  bool recovered_ = false;
  bool in_call_ = false;
  Instant paused_until_{};
  Instant frozen_heartbeat_{};
  Instant silent_until_{};
};

}  // namespace sluice::sim
