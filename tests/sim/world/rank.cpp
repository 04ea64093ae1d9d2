#include "world/rank.h"

#include "base/mark.h"
#include "engine/violation.h"
#include "program/program.h"
#include "protocol/common/liveness.h"
#include "protocol/rank/bulk/tcp_path.h"
#include "protocol/rank/channel/receiving/delivery.h"
#include "protocol/rank/postcard/post_office.h"
#include "world/world.h"

namespace sluice::sim {
namespace {

// Small jobs must have collectors too. Ranks need not agree on these.
CollectorLimits choose_collector_limits(std::size_t max_payload, Random random) {
  if (random.percent(30)) return {};
  return {.least_senders = random.spread(1, 3),
          .least_waiting_senders = random.spread(1, 4),
          .longest_from_few = random.spread(max_payload, 16 * max_payload),
          .longest_prefetched = random.spread(max_payload, 64 * max_payload),
          .bytes_ahead = random.spread(1, 16 * max_payload),
          .most_passing = random.spread(1, 32)};
}

}  // namespace

Rank::Rank(World& world, RankId self)
    : world_(world),
      self_(self),
      host_(world.hosts[world.scenario.job.shape.node_of(self)]),
      random_(world.random.fork()),
      inbox_(world.scenario.inbox_bytes),
      outbox_(world.scenario.outbox_bytes),
      pins_(host_.landing_area(), pinned_),
      connections_(world, self),
      rdma_(world, self),
      packet_card_(world, self),
      remote_(world, self),
      postcard_lines_(world, self),
      program_(std::make_unique<Program>(world, *this, self)),
      endpoint_(endpoint_config(), *this),
      routine_(program_->run()),
      program_at_(routine_.beginning()) {
  when_running(random_.up_to(world.scenario.start_skew), &Rank::join);
}

Rank::~Rank() = default;

EndpointConfig Rank::endpoint_config() {
  const Scenario& scenario = world_.scenario;
  const auto allocate = [](std::vector<std::uint64_t>& memory, std::size_t bytes) {
    memory.assign((bytes + 7) / 8, 0xdededededededede);
    return std::as_writable_bytes(std::span(memory)).first(bytes);
  };
  const CollectorLimits collector = choose_collector_limits(scenario.max_payload, random_.fork());
  world_.ledger.arrivals[self_].most_passing = collector.most_passing;
  return {.self = self_,
          .ranks = scenario.job.shape.ranks,
          .recovery = scenario.job.recovery,
          .pool = allocate(pool_, scenario.job.pool_bytes),
          .send_area = allocate(send_area_, scenario.job.send_limit_bytes),
          .outbox = remote_.outbox_memory(),
          .max_payload = scenario.max_payload,
          .counter_origin = scenario.channel_origin,
          .search = scenario.search,
          .channels_never_retired = scenario.search.cached_patterns % 4,
          .connections = scenario.has_connections ? &connections_ : nullptr,
          .bulk = scenario.bulk,
          .collector = collector,
          .rdma = {.device = scenario.rdma.is_used ? &rdma_ : nullptr,
                   .privacy = scenario.job.privacy,
                   .limits = scenario.rdma.limits},
          .bulletins = host_.bulletins(),
          .datagrams = &postcard_lines_,
          .fabric = {.device = scenario.rdma.packets ? &packet_card_ : nullptr,
                     .privacy = scenario.job.privacy,
                     .limits = scenario.rdma.packets.value_or(fabric::Limits{})},
          .on_out_of_memory = [] { throw; }};  // lets NeverThawed pass
}

void Rank::when_running(Duration delay, void (Rank::*action)()) {
  world_.timeline.after(delay, [this, action] {
    if (state_ == State::kGone) return;
    const Duration pause_left = paused_until_ - world_.timeline.now();
    if (pause_left <= 0s && !remote_.is_frozen()) return (this->*action)();
    when_running(std::max<Duration>(pause_left, 0s) + world_.scenario.rank.draw(random_), action);
  });
}

void Rank::join() {
  state_ = State::kJoining;
  host_.tell([this](Machine& machine, Time) { machine.on_rank_joined(self_); });
  wake();
}

void Rank::wake() {
  if (state_ == State::kUnborn || std::exchange(woken_, true)) return;
  when_running(world_.scenario.rank.draw(random_), &Rank::run);
}

void Rank::run() {
  woken_ = false;
  follow_job();
  serve();
}

void Rank::follow_job() {
  if (state_ == State::kFailed || state_ == State::kGone) return;
  if (state_ == State::kFinalizing && host_.job_finalized()) {
    world_.outcome.on_finalized(self_);
    return exit(0, "exited");
  }
  if (host_.job_failed()) {
    state_ = State::kFailed;
    world_.outcome.on_failed(self_);
    when_running(random_.spread(1us, 2s), &Rank::leave);
  } else if (state_ == State::kJoining && host_.job_started()) {
    state_ = State::kRunning;
    resume_program();
  }
}

void Rank::leave() { exit(1, "exited with 1"); }

// A thread that waits in a call, and else the progress thread.
void Rank::serve() {
  if (state_ == State::kFailed || state_ == State::kGone) return;
  while (awaited_) {
    bool is_done = false;
    const auto check = [&] { return is_done = is_done || awaited_(); };
    while (!check()) {
      if (make_progress(check) || endpoint_.read_fabric(check) || is_done ||
          endpoint_.post_office().look() || remote_.spin(check))
        continue;
      spin_for_postcards();
      return hurry_receivers();
    }
    remote_.stop_spinning();
    awaited_ = nullptr;
    in_call_ = true;
    resume_program();
  }
  while (needs_attention_) {
    make_progress([] { return false; });
    hurry_receivers();
    needs_attention_ |= connections_.can_go_on() || rdma_.can_go_on();
  }
}

void Rank::spin_for_postcards() {
  if (endpoint_.post_office().may_have_to_ask() && !std::exchange(spins_for_postcards_, true))
    when_running(postcard_lines_.draw_spin(), &Rank::on_postcard_timer);
}

void Rank::on_datagram() {
  if (spins_for_postcards_) wake();
}

void Rank::on_postcard_timer() {
  spins_for_postcards_ = false;
  if (state_ == State::kFailed || !endpoint_.post_office().may_have_to_ask()) return;
  endpoint_.post_office().ask();
  wake();
}

// Like the real engine, it leaves packets in the inbox unless somebody is waiting for them.
bool Rank::make_progress(FunctionRef<bool()> has_enough) {
  const bool reads_all = std::exchange(needs_attention_, false);
  bool progressed = reads_all;
  if (reads_all && std::exchange(recovered_, false)) endpoint_.on_recovered();
  for (; !inbox_.empty() && (reads_all || !has_enough()); progressed = true) {
    take(inbox_.pop());
    if (!reads_all || !random_.percent(3)) continue;
    demand_attention();  // a flood must not keep the replies from going out
    break;
  }
  if (reads_all && std::exchange(inbox_is_wanted_, false)) {
    host_.on_inbox_room();
    remote_.on_inbox_room();
  }
  if (reads_all) remote_.on_attention();
  if (reads_all) endpoint_.read_fabric([] { return false; });
  return send_what_is_due() || progressed;
}

void Rank::take(const Packet& packet) {
  SIM_TRACE(world_.timeline, "rank {} takes {}", self_, describe_packet(packet));
  const PacketHeader& header = packet.header;
  const bool is_message = header.kind == PacketKind::kMessage && !header.has(kCollectiveLane);
  const std::uint64_t rejected = is_message ? counters().messages_rejected : 0;
  endpoint_.on_packet(header, packet.landed.empty() ? packet.payload : packet.landed);
  if (!is_message || counters().messages_rejected != rejected) return;
  Arrivals& arrivals = world_.ledger.arrivals[self_];
  (header.has(kRendezvous) ? arrivals.rendezvous[{header.source, header.id}]
                           : arrivals.eager[{header.source, header.serial()}]) =
      world_.ledger.tick();
}

bool Rank::send_what_is_due() {
  bool progressed = endpoint_.pump();
  for (; program_->advance_tasks(); progressed = true) endpoint_.pump();
  remote_.flush();
  packet_card_.watch();
  set_timer();
  return progressed;
}

Time Rank::deadline() { return endpoint_.deadline(); }

void Rank::set_timer() {
  if (deadline() >= timer_) return;
  timer_ = deadline();
  when_running(std::max<Duration>(timer_ - now(), 0s), &Rank::on_timer);
}

void Rank::on_timer() {
  if (now() < timer_) return;  // it was set again for an earlier time, and has gone off then
  timer_ = kNever;
  if (state_ == State::kFailed) return;
  deadline() <= now() ? demand_attention() : set_timer();
}

void Rank::hurry_receivers() {
  for (const RankId receiver : std::exchange(unhurried_, {})) {
    world_.ranks[receiver].demand_attention();
  }
}

void Rank::demand_attention() {
  needs_attention_ = true;
  wake();
}

void Rank::resume_program() {
  program_at_.resume();
  if (routine_.has_ended()) {
    routine_.rethrow();
    state_ = State::kFinalizing;
    awaited_ = [] { return false; };
    world_.outcome.on_finalizing(self_);
    world_.faults.on(Milestone::kFinalizing, host_.node());
    host_.tell([this](Machine& machine, Time) { machine.on_rank_finalizing(self_); });
  }
  if (!awaited_) end_call();
}

void Rank::continue_after_compute() {
  follow_job();
  if (state_ != State::kRunning) return;
  resume_program();
  if (awaited_) serve();
}

Endpoint& Rank::endpoint() {
  in_call_ = true;
  return endpoint_;
}

void Rank::end_call() {
  if (!std::exchange(in_call_, false)) return;
  make_progress([this] { return inbox_.front().header.kind == PacketKind::kMessage; });
  if (connections_.can_go_on() || rdma_.can_go_on()) demand_attention();
}

bool Rank::test(FunctionRef<bool()> done) {
  bool is_done = false;
  const auto check = [&] { return is_done = is_done || done(); };
  in_call_ = true;
  if (!check()) {
    if (make_progress(check)) {
      check();
    } else if (endpoint_.read_fabric(check) || remote_.pump_once(check)) {
      make_progress(check);
      check();
    } else {
      hurry_receivers();
    }
  }
  end_call();
  return is_done;
}

Rank::Suspend Rank::wait(std::function<bool()> done) {
  awaited_ = std::move(done);
  return {{}, *this};
}

// The progress thread takes over the collectives of a program that computes. The real one does so
// within 2 ms. This one is much lazier, so that it seldom covers for another, missing wake-up.
Rank::Suspend Rank::compute(Duration length) {
  constexpr Duration kLongAbsence = 40ms;
  if (length >= kLongAbsence && program_->has_pending_collective() && !inbox_.is_quiet()) {
    demand_attention();
  }
  when_running(length, &Rank::continue_after_compute);
  return {{}, *this};
}

bool Rank::inbox_has_room(std::size_t payload_bytes) {
  if (inbox_.has_room(payload_bytes)) return true;
  SLUICE_MARK("sim: an inbox was full");
  inbox_is_wanted_ = true;
  demand_attention();
  return false;
}

void Rank::receive(Packet packet) {
  world_.paths.on_delivered(packet);
  const Urgency urgency = packet.header.urgency;
  inbox_.push(std::move(packet));
  if (urgency == Urgency::kUrgent || inbox_.is_filling()) demand_attention();
  if (urgency == Urgency::kNormal && awaited_) wake();
}

Packet Rank::take_outgoing() {
  Packet packet = outbox_.pop();
  if (!outbox_.is_filling()) on_cleared(kFullOutbox);
  return packet;
}

void Rank::on_cleared(Obstacle obstacle) {
  if (std::exchange(obstacles_[obstacle], false)) demand_attention();
}

void Rank::on_recovered() {
  recovered_ = true;
  demand_attention();
}

void Rank::on_job_event() { wake(); }

bool Rank::pin(ConstBytes payload) {
  if (random_.percent(20) || !pins_.pin(payload)) return false;
  SLUICE_MARK("sim: a payload was pinned");
  return true;
}

bool Rank::is_local(RankId other) const {
  return world_.scenario.job.shape.node_of(other) == host_.node();
}

std::optional<Bytes> Rank::reserve(RankId destination, std::size_t payload_bytes) {
  SIM_EXPECT(!reserved_, "rank {} reserved twice without a commit", self_);
  SIM_EXPECT(destination >= 0 && destination < world_.scenario.job.shape.ranks &&
                 payload_bytes <= world_.scenario.max_payload,
             "rank {} reserved {} bytes for rank {}", self_, payload_bytes, destination);
  if (!is_local(destination)) return remote_.reserve(destination, payload_bytes);
  std::optional<Obstacle> obstacle;
  if (host_.is_stopped()) {
    obstacle = kStop;
  } else if (!world_.ranks[destination].inbox_has_room(payload_bytes)) {
    obstacle = kFullInbox;
  }
  if (obstacle) {
    obstacles_[*obstacle] = true;
    return std::nullopt;
  }
  reserved_ = {{.destination = destination}, ByteString(payload_bytes)};
  return reserved_->payload;
}

void Rank::commit(const PacketHeader& header) {
  SIM_EXPECT(header.source == self_, "rank {} sent a packet in another's name", self_);
  if (!is_local(header.destination)) return remote_.commit(header);
  SIM_EXPECT(reserved_ && reserved_->header.destination == header.destination,
             "rank {} committed a packet that it had not reserved", self_);
  Packet packet{header, std::move(reserved_->payload)};
  reserved_.reset();
  const bool is_local_handshake =
      is_local(header.destination) && header.urgency == Urgency::kUrgent &&
      (header.kind == PacketKind::kClearToSend ||
       (header.kind == PacketKind::kMessage && header.flags == (kRendezvous | kCollectiveLane)));
  if (is_local_handshake || (header.kind == PacketKind::kMessage && header.flags == kRendezvous)) {
    packet.header.urgency = Urgency::kNormal;
    unhurried_.push_back(header.destination);
  }
  SIM_EXPECT(is_local(header.destination) || !header.has(kRendezvous) || packet.payload.empty() ||
                 word_in(ConstBytes(packet.payload).first(sizeof TcpPath::kKey)) <= TcpPath::kKey,
             "P7: rank {} sent the address of a buffer to another machine", self_);
  SIM_TRACE(world_.timeline, "rank {} sends {}", self_, describe_packet(packet));
  world_.paths.on_sent(packet);
  world_.faults.on(Milestone::kPacket, host_.node());
  world_.ranks[header.destination].receive(std::move(packet));
}

bool Rank::outbox_has_room(std::size_t payload_bytes) {
  if (outbox_.has_room(payload_bytes)) return true;
  obstacles_[kFullOutbox] = true;
  return false;
}

void Rank::put_in_outbox(Packet packet) {
  SIM_TRACE(world_.timeline, "rank {} sends {}", self_, describe_packet(packet));
  world_.paths.on_sent(packet);
  world_.faults.on(Milestone::kPacket, host_.node());
  outbox_.push(std::move(packet));
  host_.wake();
}

bool Rank::is_closed(RankId destination) const {
  return is_local(destination) && world_.ranks[destination].closed();
}

void Rank::set_closed(bool closed) {
  SIM_TRACE(world_.timeline, "rank {} is {}", self_, closed ? "closed" : "open");
  closed_ = closed;
  host_.wake();
}

void Rank::raise_alert(Time rejected_at) {
  SIM_TRACE(world_.timeline, "rank {} raises an alert", self_);
  world_.recoveries.on_alert(self_);
  world_.faults.on(Milestone::kAlert, host_.node());
  host_.tell([=, this](Machine& machine, Time) { machine.on_overflow(self_, rejected_at); });
}

bool Rank::read_memory(RankId owner, std::uint64_t address, Bytes out) {
  if (!world_.scenario.memory_is_readable || !is_local(owner) || host_.job_failed()) return false;
  if (world_.ranks[owner].state() == State::kGone) return false;
  const auto* source = reinterpret_cast<const std::byte*>(address);
  std::copy_n(source, out.size(), out.begin());
  return true;
}

Time Rank::now() const { return host_.clock(world_.timeline.now()); }

Instant Rank::last_heartbeat() const {
  const Instant now = world_.timeline.now();
  return now < silent_until_ ? frozen_heartbeat_ : now - now % kHeartbeatInterval;
}

void Rank::pause(Duration length) {
  frozen_heartbeat_ = last_heartbeat();
  paused_until_ = std::max(paused_until_, world_.timeline.now() + length);
  silent_until_ = paused_until_ + world_.scenario.rank.draw(random_);
}

void Rank::exit(int code, const char* how) {
  if (state_ == State::kGone) return;
  SIM_TRACE(world_.timeline, "rank {} {}", self_, how);
  pause(kForever);
  state_ = State::kGone;
  connections_.close_all();
  world_.faults.on(Milestone::kExit, host_.node());
  host_.tell([=, this](Machine& machine, Time now) {
    machine.on_rank_exited(self_, code, how, now, /*was_killed=*/code > 128);
    host_.on_rank_reaped();
  });
}

std::string Rank::describe() const {
  constexpr std::array kStates = {"unborn", "joining", "running", "finalizing", "failed", "gone"};
  return fmt::format("rank {}: {} in round {}{}{}{}{}{}", self_, kStates[static_cast<int>(state_)],
                     program_->round(), awaited_ ? ", waiting" : "", closed_ ? ", closed" : "",
                     endpoint_.has_output() ? ", wants room" : "",
                     inbox_.empty() ? "" : ", unread packets",
                     outbox_.empty() ? "" : ", unsent packets");
}

}  // namespace sluice::sim
