#include "protocol/rank/endpoint.h"

#include "base/mark.h"
#include "protocol/rank/bulk/memory_path.h"
#include "protocol/rank/bulk/rdma/rdma_path.h"
#include "protocol/rank/bulk/tcp_path.h"
#include "protocol/rank/channel/receiving/receiver.h"
#include "protocol/rank/channel/sending/sender.h"
#include "protocol/rank/fabric/fabric_path.h"
#include "protocol/rank/postcard/post_office.h"

namespace sluice {

struct Endpoint::Parts final : BulkPath::Owner, fabric::FabricPath::Owner {
  Parts(const EndpointConfig& config, Port& port)
      : self(config.self),
        ranks(config.ranks),
        on_out_of_memory(config.on_out_of_memory),
        channels(config, port),
        sender(config, port, channels, paths),
        receiver(config, port, channels, paths),
        post_office(config.self, config.max_payload, port, config.datagrams,
                    [this](PacketHeader header, ConstBytes payload) {
                      header.context = static_cast<ContextId>(Lane::kCollective);
                      return in_full([&] { return send_packet(header, payload); });
                    }) {
    paths.add(std::make_unique<MemoryPath>(port, *this));
    if (config.fabric.device) {
      fabric = std::make_unique<fabric::FabricPath>(self, ranks, config.fabric, config.bulk, port,
                                                    *this, path_counters);
      channels.try_first(*fabric);
    }
    if (!config.connections) return;
    auto tcp = std::make_unique<TcpPath>(config.bulk, config.max_payload, port, *config.connections,
                                         *this, path_counters);
    if (!config.rdma.device) {
      if (config.bulk.push_window_bytes > 0) paths.push_on(*tcp);
      paths.add(std::move(tcp));
      return;
    }
    auto rdma = std::make_unique<RdmaPath>(config.self, config.rdma, config.bulk, port,
                                           std::move(tcp), *this, path_counters);
    rdma_path = rdma.get();
    paths.add(std::move(rdma));
  }

  void on_fetch_ended(ReceiveRequest& receive) override { receiver.on_fetch_ended(receive); }
  void on_path_opened(RankId peer) override { receiver.on_path_opened(peer); }
  void on_path_closed() override { receiver.on_path_closed(); }
  SendRequest* find_exposed(RankId peer, std::uint32_t id) override {
    return sender.kept().find_exposed(peer, id);
  }
  void on_fetched(RankId peer, std::uint32_t id) override { sender.on_fetched(peer, id); }
  Pusher::Admission on_pushed(const PushedEnvelope& pushed) override {
    return receiver.on_pushed(pushed);
  }
  void announce_pushes(RankId peer) override { sender.announce_pushes(peer); }
  void on_finished_by_sender(RankId peer, std::uint32_t id) override {
    receiver.on_finished_by_sender(peer, id);
  }
  bool is_worth_a_dial() const override { return !receiver.role().takes_what_comes(); }
  bool is_kept(RankId peer, std::uint32_t id) override { return sender.kept().find(peer, id); }
  bool send_packet(const PacketHeader& header, ConstBytes payload) override {
    return channels.send(channels.get(header.destination, lane_of(header.context)), header,
                         payload.size(),
                         [&](Bytes room) { std::ranges::copy(payload, room.begin()); });
  }

  void on_fabric_packet(const PacketHeader& header, ConstBytes payload) override {
    on_packet(header, payload);
  }
  bool send_by_ordinary_path(const PacketHeader& header, ConstBytes payload) override {
    return channels.send_by_port(header, payload);
  }

  // Any packet will do, and an acknowledgement can wait for room without taking any.
  void nudge(RankId peer) {
    Channel& channel = channels.get(peer, Lane::kCollective);
    if (channels.send(channel, {.kind = PacketKind::kAck})) return;
    channel.in.acks.owe_ack(Urgency::kNormal);
    channels.note_output(channel);
  }

  // False if the message has to go through the inbox, like any other rank's.
  bool send_to_self(SendRequest& send) {
    Channel& channel = channels.get(self, lane_of(send.context));
    if (!receiver.has_all_from_self(channel)) return false;
    // A rank that is never short of its own messages would else never read those of others.
    constexpr std::uint64_t kMostPassingTheInbox = 64;
    if (++sends_to_self % kMostPassingTheInbox == 0 && channels.port().has_unread_packet()) {
      SLUICE_MARK("send: one to itself took its turn in the inbox");
      return false;
    }
    if (receiver.take_from_self(channel, send)) return true;
    if (sender.is_rendezvous(send) || send.room_for_copy ||
        !receiver.store_from_self(channel, send))
      return false;
    sender.on_stored_by_self(channel, send);
    return true;
  }

  template <class Step>
  [[gnu::always_inline]] std::invoke_result_t<Step> in_full(const Step& step) const {
    try {
      return step();
    } catch (const std::bad_alloc&) {
      if (on_out_of_memory) on_out_of_memory();
      check_failed("there is memory for the state of messages", __FILE__, __LINE__);
    }
  }
  void on_packet(const PacketHeader& header, ConstBytes payload);

  RankId self;
  std::int32_t ranks;
  std::function<void()> on_out_of_memory;
  Channels channels;
  RankCounters path_counters;
  BulkPaths paths;
  RdmaPath* rdma_path = nullptr;  // one of the paths, and the only one that has packets of its own
  std::unique_ptr<fabric::FabricPath> fabric;
  Sender sender;
  Receiver receiver;
  PostOffice post_office;
  std::uint64_t bytes_sent = 0;
  std::uint64_t sends_started = 0;
  std::uint64_t sends_to_self = 0;
  std::uint64_t packets_received = 0;
  RankId last_probed = kNobody;
  bool has_sent_to_self = false;  // pump() reports it, since another thread may await that receive
};

Endpoint::Endpoint(const EndpointConfig& config, Port& port)
    : parts_(std::make_unique<Parts>(config, port)),
      bulletins_(config.bulletins,
                 [this](RankId peer) { parts_->in_full([&] { parts_->nudge(peer); }); }) {
  SLUICE_CHECK(config.max_payload > 0 && config.max_payload <= kMaxPayload);
}

Endpoint::~Endpoint() = default;

void Endpoint::prepare(const SendRequest& send) { parts_->sender.prepare(send); }
void Endpoint::prepare(const ReceiveRequest& receive) {
  const Pattern& pattern = receive.pattern;
  if (pattern.source != kAnySource) parts_->channels.get(pattern.source, lane_of(pattern.context));
}

void Endpoint::prepare_claim() { parts_->receiver.prepare_claim(); }

void Endpoint::start(SendRequest& send) {
  parts_->bytes_sent += send.data.bytes;
  send.message.serial = ++parts_->sends_started;
  parts_->receiver.on_send(send);
  if (lane_of(send.context) == Lane::kCollective) parts_->receiver.on_collective();
  parts_->in_full([&] {
    if (send.destination == parts_->self && parts_->send_to_self(send)) {
      parts_->has_sent_to_self = true;
    } else {
      parts_->sender.start(send);
    }
  });
}
void Endpoint::start(ReceiveRequest& receive) {
  parts_->in_full([&] { parts_->receiver.start(receive); });
}
void Endpoint::start(ReceiveRequest& receive, const ClaimedMessage& message) {
  parts_->in_full([&] { parts_->receiver.start(receive, message); });
}
void Endpoint::cancel(SendRequest& send) {
  parts_->in_full([&] { parts_->sender.cancel(send); });
}
void Endpoint::cancel(ReceiveRequest& receive) {
  parts_->in_full([&] { parts_->receiver.cancel(receive); });
}
bool Endpoint::is_cancelling_to(RankId destination) {
  return Sender::is_cancelling(parts_->channels.get(destination, Lane::kProgram).out);
}

std::uint32_t Endpoint::flush(RankId destination) {
  Channel& channel = parts_->channels.get(destination, Lane::kProgram);
  parts_->channels.note_output(channel);
  return channel.out.flush.request();
}
bool Endpoint::is_flushed(RankId destination, std::uint32_t number) {
  return parts_->channels.get(destination, Lane::kProgram).out.flush.is_answered(number);
}

void Endpoint::finalize() {
  parts_->receiver.on_finalizing();
  parts_->sender.flush_for_the_last_time();
}
bool Endpoint::may_end() const { return !parts_->sender.awaits_last_flush(); }

std::optional<Envelope> Endpoint::probe(const Pattern& pattern, WaitMode wait_mode) {
  parts_->last_probed = pattern.source;
  return parts_->in_full([&] { return parts_->receiver.probe(pattern, wait_mode); });
}
std::optional<ClaimedMessage> Endpoint::claim(const Pattern& pattern, WaitMode wait_mode) {
  parts_->last_probed = pattern.source;
  return parts_->in_full([&] { return parts_->receiver.claim(pattern, wait_mode); });
}

void Endpoint::on_packet(const PacketHeader& header, ConstBytes payload) {
  parts_->in_full([&] { parts_->on_packet(header, payload); });
}

void Endpoint::Parts::on_packet(const PacketHeader& header, ConstBytes payload) {
  require_of_peer(header.source >= 0 && header.source < ranks, "packet from no rank");
  if (fabric::is_notice(header.kind)) [[unlikely]] {
    require_of_peer(fabric != nullptr, "packet for a fabric in a job that has none");
    return fabric->on_notice(header, payload);
  }
  if (channels.is_time_to_retire())
    channels.retire_idle([&](Channel& idle) { sender.on_retiring(idle); });
  Channel& channel =
      channels.get(header.source, header.has(kCollectiveLane) ? Lane::kCollective : Lane::kProgram);
  ++packets_received;
  sender.on_ack(channel, header.ack);
  switch (header.kind) {
    case PacketKind::kAck:
      break;
    case PacketKind::kReject:
      sender.on_reject(channel);
      break;
    case PacketKind::kGrant:
      sender.on_grant(channel, grant_in(header));
      break;
    case PacketKind::kQuery:
      sender.on_query(channel, query_in(header, payload));
      break;
    case PacketKind::kTake:
      sender.on_take(channel, header.id, header.has(kWithData), header.has(kGranted));
      break;
    case PacketKind::kFetch:
      sender.on_invitation(channel, invitation_in(header.flags));
      sender.on_fetch(channel, header.id, header.tag);
      break;
    case PacketKind::kClearToSend:
      sender.on_invitation(channel, invitation_in(header.flags));
      sender.on_clear_to_send(channel, header.id, payload.empty() ? 0 : word_in(payload),
                              header.amount, header.has(kWantsChunk));
      break;
    case PacketKind::kRecall:
      sender.on_recall(channel);
      break;
    case PacketKind::kCancelAck:
      require_of_peer(header.amount <= static_cast<std::uint64_t>(CancelOutcome::kClaimed),
                      "cancel with an unknown outcome");
      sender.on_cancel_ack(channel, header.id, static_cast<CancelOutcome>(header.amount));
      break;
    case PacketKind::kFlushAck:
      channel.out.flush.on_answer(header.id);
      break;
    case PacketKind::kLastFlushAck:
      sender.on_last_flush_ack(channel);
      break;
    case PacketKind::kPostcard:
    case PacketKind::kPostcardRequest:
      post_office.on_packet(header, payload);
      break;
    case PacketKind::kExpose:
    case PacketKind::kExposed:
    case PacketKind::kConceal:
      require_of_peer(rdma_path, "packet for RDMA in a job that has none");
      rdma_path->on_packet(header, payload);
      break;
    default:
      receiver.on_packet(channel, header, payload);
  }
}

PostOffice& Endpoint::post_office() { return parts_->post_office; }

bool Endpoint::read_fabric(FunctionRef<bool()> has_enough) {
  return parts_->fabric && parts_->in_full([&] { return parts_->fabric->read(has_enough); });
}

void Endpoint::on_meeting() { parts_->receiver.on_collective(); }

void Endpoint::on_recovered() { parts_->receiver.on_recovered(); }

bool Endpoint::pump() {
  return parts_->in_full([&] { return send_what_is_due(); });
}

bool Endpoint::send_what_is_due() {
  Parts& parts = *parts_;
  const std::uint64_t sent_before = parts.channels.packets_sent();
  bool progressed = parts.receiver.plan();
  progressed |= std::exchange(parts.has_sent_to_self, false);
  if (parts.fabric) progressed |= parts.fabric->advance();
  progressed |= parts.paths.advance();
  if (!parts_->post_office.is_idle()) progressed |= parts_->post_office.send_what_is_due();
  parts.channels.with_output().serve([&](Channel& channel) {
    using enum Channels::OutputQueue::Sent;
    const std::uint64_t sent_before_turn = parts.channels.packets_sent();
    if (parts.receiver.emit(channel) && parts.sender.emit(channel)) return kAll;
    return parts.channels.packets_sent() == sent_before_turn ? kNothing : kSome;
  });
  if (parts.fabric) progressed |= parts.fabric->flush();
  progressed |= parts.sender.kept().copy_waiting();
  return progressed || parts.channels.packets_sent() != sent_before;
}

bool Endpoint::has_output() const {
  return !parts_->channels.with_output().empty() || parts_->post_office.has_output();
}

bool Endpoint::is_at_rest() const {
  return parts_->channels.with_output().empty() && parts_->post_office.is_idle() &&
         !parts_->has_sent_to_self && parts_->receiver.has_nothing_to_plan() &&
         !parts_->sender.kept().has_waiting();
}

Time Endpoint::now() const { return parts_->channels.port().now(); }

Time Endpoint::deadline() const {
  return std::min({parts_->receiver.deadline(), parts_->paths.deadline(),
                   parts_->sender.kept().deadline(),
                   parts_->fabric ? parts_->fabric->deadline() : kNever});
}

PoolPressure Endpoint::pressure(bool program_is_away) const {
  return parts_->receiver.pressure(program_is_away);
}

std::uint64_t Endpoint::messages_delivered() const { return parts_->receiver.messages_delivered(); }
std::uint64_t Endpoint::sends_started() const { return parts_->sends_started; }

std::uint64_t Endpoint::packets_received() const { return parts_->packets_received; }

RankCounters Endpoint::counters() const {
  RankCounters counters = parts_->receiver.counters();
  counters.send_copy_peak_bytes = parts_->sender.kept().peak_bytes();
  counters.merge(parts_->path_counters);
  counters.bytes_sent = parts_->bytes_sent;
  return counters;
}

RankId Endpoint::only_awaited_source() const {
  const RankId partner = parts_->post_office.awaited_by_packet();
  return partner != kNobody ? partner : parts_->receiver.only_awaited_source();
}

void Endpoint::note_awaited(RankId peer) { parts_->last_probed = peer; }

EndpointStatus Endpoint::status(bool with_peers) const {
  EndpointStatus status{.packets_sent = parts_->channels.packets_sent(),
                        .packets_received = parts_->packets_received,
                        .has_work = has_output(),
                        .last_probed = parts_->last_probed};
  if (with_peers) bulletins_.describe(status);
  parts_->post_office.describe(status);
  parts_->receiver.describe(status, with_peers);
  parts_->sender.kept().describe(status, with_peers);
  return status;
}

std::uint64_t Endpoint::take_recent_pool_peak() { return parts_->receiver.take_recent_pool_peak(); }

}  // namespace sluice
