// One machine among three peers that hold the job's key and send any records they like, while its
// own ranks send, overflow, finalize and exit. It may declare the job failed, but must never crash.
#include <fuzzer/FuzzedDataProvider.h>

#include <deque>
#include <vector>

#include "protocol/agent/detour/detours.h"
#include "protocol/agent/flow/flow.h"
#include "protocol/agent/machine.h"
#include "protocol/agent/recovery/timing.h"

namespace sluice::testing {
namespace {

using namespace std::chrono_literals;
using Blob = std::vector<std::byte>;
constexpr JobShape kShape{.ranks = 8, .nodes = 4};
constexpr NodeId kSecondRoot = 2;

// Joins the machine's links to its peers' without delay. A connection's ends are 2n and 2n + 1.
struct ConnectionBroker {
  struct End {
    NodeId node;
    bool is_new = true;
    bool is_open = true;
    Blob unread{};
  };

  struct Socket : Wire {
    Socket(ConnectionBroker& on, NodeId at) : board(on), node(at) {}
    ConnectionId dial(NodeId peer) override {
      SLUICE_CHECK(peer >= 0 && peer < kShape.nodes && peer != node);
      board.ends.insert(board.ends.end(), {{node}, {peer}});
      return board.ends.size() - 2;
    }
    std::size_t write(ConnectionId id, std::span<const ConstBytes> pieces) override {
      Blob& unread = board.ends[id ^ 1].unread;
      const std::size_t before = unread.size();
      for (ConstBytes piece : pieces) unread.insert(unread.end(), piece.begin(), piece.end());
      return unread.size() - before;
    }
    void close(ConnectionId id) override { board.ends[id].is_open = false; }
    void fill_random(Bytes out) override { std::memcpy(out.data(), &++draws, sizeof draws); }

    ConnectionBroker& board;
    NodeId node;
    std::uint64_t draws = 0;
    LinkSet* links = nullptr;
  };

  // True if anything happened.
  bool deliver(Time now) {
    bool happened = false;
    for (ConnectionId id = 0; id < ends.size(); ++id) {
      End& end = ends[id];
      LinkSet& links = *sockets[end.node].links;
      if (!end.is_open || (!end.is_new && end.unread.empty())) continue;
      happened = true;
      if (std::exchange(end.is_new, false)) {
        id % 2 == 0 ? links.on_connected(id, now) : links.on_accepted(id, now);
      } else {
        links.on_bytes(id, std::exchange(end.unread, {}), now);
      }
    }
    return happened;
  }

  std::deque<End> ends;
  std::deque<Socket> sockets;
};

// The peers ignore all that they are sent, except for questions about the times of recoveries.
struct Questions : LinkListener {
  void on_records(NodeId, ConstBytes records, Time) override {
    while (!records.empty()) {
      const auto header = take_value<RecordHeader>(records);
      if (header.kind == RecordKind::kTimingRequest) asked.push_back(header.destination);
      records = records.subspan(header.body_bytes);
    }
  }
  void on_link_up(NodeId) override {}
  void on_link_lost(NodeId, std::string_view, Time) override {}

  std::vector<NodeId> asked;
};

struct Ranks : LocalRanks {
  bool deliver(const PacketHeader& header, ConstBytes payload) override {
    SLUICE_CHECK(kShape.node_of(header.destination) == node && payload.size() <= kMaxPayload);
    return has_room;
  }
  Time read_clock() const override { return now; }
  std::vector<RankId> closed_ranks() const override {
    std::vector<RankId> ranks;
    for (const int index : {0, 1}) {
      if (closed >> index & 1) ranks.push_back(kShape.first_rank(node) + index);
    }
    return ranks;
  }
  PoolPressure pool_pressure() const override { return pressure; }
  void set_stopped(bool) override {}
  void on_recovered(RankId rank) override { SLUICE_CHECK(kShape.node_of(rank) == node); }
  void on_job_started() override {}
  void on_job_finalized() override {}
  void on_job_failed(const JobFailure& failure) override {
    SLUICE_CHECK(failure.exit_code % 256 != 0 && failure.cause.size() <= kMaxCauseBytes);
  }
  Time last_heartbeat(RankId) const override { return now; }
  JobTotals totals() const override { return {}; }

  NodeId node = 0;
  Time now{};
  bool has_room = true;
  PoolPressure pressure = PoolPressure::kLow;
  std::uint64_t closed = 0;
};

class MachineScript {
 public:
  explicit MachineScript(FuzzedDataProvider& input) : input_(input) {
    const int choice = byte();
    // The first root, a machine with a parent and a child, or the second root.
    self_ = ranks_.node = choice % 2 + (choice % 8 == 7 ? 1 : 0);
    const MachineConfig config{
        .job = {.shape = kShape, .tree_radix = 2, .routing = static_cast<Routing>(choice / 2 % 3)},
        .self = self_,
        .credit = {.standing_total = 900,
                   .standing_heavy = 2000,
                   .heavy_pairs = 1,
                   .heavy_after = 8 * kKiB,
                   .lent_total = 1500,
                   .lent_per_link = 1000,
                   .largest_loan = 500,
                   .queued_total = 4000},
        .recovery = {.tally_timeout = choice / 8 % 2 * 100ms}};
    for (NodeId node = 0; node < kShape.nodes; ++node) {
      ConnectionBroker::Socket& socket = board_.sockets.emplace_back(board_, node);
      socket.links = node == self_ ? &machine_.emplace(config, socket, ranks_, ranks_.now).links()
                                   : &peers_.emplace_back(LinkConfig{node, kShape.nodes}, socket,
                                                          questions_, ranks_.now);
    }
    if (choice >= 128) settle();
  }

  void step() {
    const int choice = byte();
    if (choice % 2 == 1) {
      act_locally(kShape.first_rank(self_) + choice / 2 % 2);
    } else if (choice % 8 == 2) {
      send_recovery_record();
    } else if (choice % 8 == 4) {
      send_times();
    } else if (choice % 16 == 6) {
      end_a_recovery();
    } else if (choice % 16 == 14) {
      send_detour_record();
    } else {
      send_record();
    }
    if (choice < 192) settle();
  }

  void settle() {
    do {
      machine_->advance(ranks_.now);
      for (LinkSet& peer : peers_) peer.advance(ranks_.now);
    } while (board_.deliver(ranks_.now));
    machine_->deadline();
    machine_->totals();
    // What the log holds goes into the report and into every status poll.
    const RecoveryAccount account = machine_->recoveries().account();
    for (const RecoveryRecord& record : account.latest) {
      SLUICE_CHECK(record.total() >= 0ns && record.strict_total() >= record.total());
    }
    machine_->take_snapshot();
  }

  bool is_over() const { return machine_->exit_code().has_value(); }

 private:
  std::uint8_t byte() { return input_.ConsumeIntegral<std::uint8_t>(); }

  // Bodies are mostly small numbers.
  std::uint64_t word() {
    const std::uint64_t choice = byte();
    if (choice < 128) return choice % 4;
    if (choice < 224) return (choice - 128) * credit_for(0);
    if (choice < 240) return (choice % 4) << 32 | choice / 4 % 4;
    return input_.ConsumeIntegral<std::uint64_t>();
  }

  Blob body_of(RecordKind kind, NodeId origin) {
    const std::size_t bytes = std::size_t{byte()} * 2;
    Blob body(bytes);
    for (std::size_t at = 0, words = byte() % 32; at < words * 8 && at + 8 <= bytes; at += 8) {
      const std::uint64_t value = word();
      std::memcpy(&body[at], &value, sizeof value);
    }
    if (kind == RecordKind::kData && bytes >= sizeof(DataBody) && byte() < 224) {
      const DataBody data{positions_[origin % kShape.nodes],
                          byte() % 2U,
                          byte() / 250U,
                          {.kind = PacketKind::kMessage,
                           .source = kShape.first_rank(origin),
                           .destination = kShape.first_rank(self_) + byte() % 2}};
      std::memcpy(body.data(), &data, sizeof data);
      positions_[origin % kShape.nodes] += credit_for(bytes - sizeof data);
    }
    return body;
  }

  void send_record() {
    constexpr int kKinds = static_cast<int>(RecordKind::kEarlyDrainAck) + 2;  // one is unknown
    const NodeId peer = any_peer();
    const auto or_any = [&](NodeId usual) { return byte() < 192 ? usual : byte() % 5; };
    RecordHeader header{static_cast<RecordKind>(byte() % kKinds), 0, or_any(peer), or_any(self_)};
    const Blob body = body_of(header.kind, header.origin);
    header.body_bytes = static_cast<std::uint32_t>(byte() == 255 ? word() : body.size());
    send(peer, header, body);
  }

  void send(NodeId peer, const RecordHeader& header, const Blob& body) {
    LinkSet& links = *board_.sockets[peer].links;
    links.open(self_, LinkWatch::kWhileInUse);
    const Bytes record = links.append(self_, sizeof header + body.size());
    std::memcpy(record.data(), &header, sizeof header);
    std::copy(body.begin(), body.end(), record.begin() + sizeof header);
  }

  void send(NodeId peer, RecordKind kind, const Blob& body) {
    send(peer, {kind, static_cast<std::uint32_t>(body.size()), peer, self_}, body);
  }

  // A recovery's later records are read only if they have the right shape and come in turn, which
  // random bytes never manage. What follows sends the right shapes, with any values in them.
  NodeId any_peer() { return (self_ + 1 + byte() % 3) % kShape.nodes; }
  NodeId any_machine() {
    return byte() < 240 ? byte() % kShape.nodes : static_cast<NodeId>(word());
  }
  Duration any_duration() {
    const int choice = byte();
    if (choice < 224) return std::chrono::milliseconds(choice);
    if (choice < 240) return std::chrono::hours(24 * 365) * (choice - 224);
    return Duration(input_.ConsumeIntegral<Duration::rep>());
  }
  Time any_past_moment() { return byte() < 192 ? Time(~any_duration().count() * 1ns) : kNever; }

  void end_a_recovery() {
    Blob body;
    put_value(body, ++resumes_sent_);
    Fence fence;
    const int choice = byte();
    if (choice % 4 == 1) fence.machines = {any_machine()};
    if (choice % 4 == 2) fence.links = {{any_machine(), any_machine()}};
    fence.put(body);
    send(self_ == 0 ? kSecondRoot : 0, RecordKind::kResume, body);
    settle();
    ranks_.now += 64ms;  // until it asks its children for their times
  }

  void send_recovery_record() {
    Blob body;
    put_value(body, resumes_sent_ + byte() % 3);
    if (const int choice = byte(); choice % 8 < 2) {
      put_value(body, std::uint64_t{byte() % 2U});  // is thorough, or the balance
      return send(any_peer(), choice % 8 == 0 ? RecordKind::kStop : RecordKind::kTally, body);
    } else if (choice % 2 == 0) {
      put_value(body, std::uint64_t{byte() % 4U});
      std::vector<NodeId> next_hops(byte() % 3);
      for (NodeId& node : next_hops) node = any_machine();
      put_list(body, next_hops);
      return send(any_peer(), RecordKind::kDrainAck, body);
    }
    put_value(body, std::array<std::uint32_t, 2>{byte() % 2U, byte() % 2U});  // tree, is final
    put_value(body, std::array<std::uint64_t, 2>{byte(), byte()});  // confirmed, overflowed
    std::vector<Evidence::UndrainedLink> undrained_links(byte() % 5);
    for (auto& open : undrained_links) open = {any_machine(), {any_machine(), any_machine()}};
    put_list(body, undrained_links);
    send(any_peer(), RecordKind::kDrainReport, body);
  }

  void send_detour_record() {
    const NodeId peer = any_peer();
    const NodeId other = any_machine();
    const std::array ways{Way{peer, {self_, self_}, other}, Way{other, {peer, peer}, self_},
                          Way{any_machine(), {any_machine(), any_machine()}, any_machine()}};
    const auto step = static_cast<Detours::Step>(byte() % 6);
    Blob body;
    put_value(body, Detours::Body{ways[byte() % 3], byte() % 4U * 48, byte() % 4U, step});
    if (step == Detours::Step::kBytes)
      body.resize(body.size() + byte() % 4 * 48, std::byte(byte()));
    send(peer, RecordKind::kDetour, body);
  }

  void send_times() {
    if (self_ != 0 && byte() % 2 == 0) {
      Blob body;
      put_value(body, std::array<std::uint64_t, 2>{byte() % 4U, word() + 1});  // known, wanted
      return send(0, RecordKind::kTimingRequest, body);
    }
    // An answer that shows a slow round trip brings another question.
    for (settle(); !questions_.asked.empty(); settle()) {
      const NodeId child = questions_.asked.back();
      questions_.asked.pop_back();
      send(child, RecordKind::kTimingReply, any_times());
    }
  }

  Blob any_times() {
    Blob body;
    put_value(body, std::array{any_duration(), any_duration(), any_duration()});
    std::vector<RecoveryEvents> answer(1 + byte() / 128);
    for (RecoveryEvents& events : answer) {
      events = {any_past_moment(),
                any_past_moment(),
                any_past_moment(),
                any_past_moment(),
                any_past_moment(),
                any_machine(),
                any_machine(),
                any_duration(),
                {any_duration(), any_duration()},
                byte() % 4,
                {static_cast<Stall::Kind>(byte() % 6), any_machine(), any_duration()}};
    }
    put_list(body, answer);
    return body;
  }

  // An answer to the first status poll that holds machine 0's log.
  void send_log() {
    const NodeId peer = any_peer();
    machine_->poll_status(ranks_.now);
    Blob body;
    put_value(body, std::array{self_, self_, self_, peer});
    put_value(body, std::array<std::uint64_t, 2>{1, 1});  // the poll's number, and the part
    put_value(body, RecoveryFigures{});
    const Blob lists = body_of(RecordKind::kStatusReply, peer);
    body.insert(body.end(), lists.begin(), lists.end());
    send(peer, RecordKind::kStatusReply, body);
  }

  void act_locally(RankId rank) {
    Machine& machine = *machine_;
    switch (byte() % 9) {
      case 0:
        return submit(rank);
      case 1:
        return machine.on_overflow(rank, ranks_.now);
      case 2:
        return machine.on_rank_joined(rank);
      case 3:
        return machine.on_rank_finalizing(rank);
      case 4:
        return machine.on_rank_exited(rank, byte() / 128, "exited", ranks_.now);
      case 5:
        ranks_.has_room = !ranks_.has_room;
        return;
      case 6:
        ranks_.closed = byte();
        ranks_.pressure = static_cast<PoolPressure>(ranks_.closed % 3);
        return;
      case 8:
        return send_log();
      default:
        ranks_.now += std::chrono::milliseconds(byte() * 16);
    }
  }

  void submit(RankId rank) {
    const NodeId node = any_peer();
    const Blob payload(std::size_t{byte()} * 4);
    if (!machine_->accepts_from(rank)) return;
    machine_->submit(
        {.kind = PacketKind::kMessage, .source = rank, .destination = kShape.first_rank(node)},
        payload);
  }

  FuzzedDataProvider& input_;
  NodeId self_ = 0;
  ConnectionBroker board_;
  Questions questions_;
  Ranks ranks_;
  std::array<std::uint64_t, kShape.nodes> positions_{};
  std::uint64_t resumes_sent_ = 0;
  std::deque<LinkSet> peers_;
  std::optional<Machine> machine_;
};

}  // namespace
}  // namespace sluice::testing

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  sluice::testing::MachineScript script(input);
  for (int steps = 0; steps < 32 && input.remaining_bytes() > 0 && !script.is_over(); ++steps) {
    script.step();
  }
  script.settle();
  return 0;
}
