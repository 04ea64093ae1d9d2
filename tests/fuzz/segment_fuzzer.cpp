// Two ranks and their agent share a real segment and exchange messages, while stray stores land
// anywhere in it that a rank can write, except in payloads. The job must then fail, or
// deliver every message unchanged and finalize. It must never crash or stall.
#include <fuzzer/FuzzedDataProvider.h>

#include <deque>
#include <list>

#include "agent/shared_ranks.h"
#include "os/clock.h"
#include "os/time_namespace.h"
#include "rank/engine.h"

namespace sluice::testing {
namespace {

using Blob = std::vector<std::byte>;
constexpr RankId kLocalRanks = 2;

// The other machine never answers, so what is sent there only passes through an outbox.
struct DeadWire : Wire {
  ConnectionId dial(NodeId) override { return ++dials; }
  std::size_t write(ConnectionId, std::span<const ConstBytes>) override { return 0; }
  void close(ConnectionId) override {}
  void fill_random(Bytes) override {}

  ConnectionId dials = 0;
};

struct Message {
  RankId source;
  Blob sent;
  Blob received;
  SendRequest send;
  ReceiveRequest receive;
};

struct Rank {
  Rank(RankId id, int segment)
      : attachment({.id = id, .segment = os::FileDescriptor(dup(segment))}) {}

  void call(FunctionRef<void(Endpoint&)> body) {
    engine.enter_call();
    if (!engine.has_failed()) body(engine.endpoint());
    engine.leave_call();
  }
  // As the progress thread: only when it has been asked to.
  void serve() {
    if (attachment.board().needs_attention.load()) engine.serve();
  }
  void reach(shm::RankPhase phase) {
    attachment.advance_to(phase);
    engine.publish_status();
  }

  Attachment attachment;
  Engine engine{attachment};
};

JobSettings job_of(std::int32_t nodes) {
  return {.shape = {.ranks = kLocalRanks * nodes, .nodes = nodes},
          .pool_bytes = kSmallestPool,
          .send_limit_bytes = 64 * kKiB,
          .recovery = nodes == 1 ? RecoveryScope::kGlobal : RecoveryScope::kLocal};
}

class SegmentScript {
 public:
  explicit SegmentScript(FuzzedDataProvider& input) : input_(input), job_(job_of(1 + byte() % 2)) {
    for (RankId id = 0; id < kLocalRanks; ++id) {
      ranks_.emplace_back(id, memory_.get()).reach(shm::RankPhase::kJoined);
    }
    turn_agent();
  }

  void step() {
    const int choice = byte();
    Rank& rank = ranks_[choice % kLocalRanks];
    switch (choice / kLocalRanks % 8) {
      case 0:
      case 1:
      case 2:
        return send(rank);
      case 3:
        return receive_next();
      case 4:
        return rank.serve();
      case 5:
        return turn_agent();
      default:
        return store_astray();
    }
  }

  void finish() {
    while (next_to_receive_ < messages_.size()) receive_next();
    const bool is_alone = job_.shape.nodes == 1;
    run_until([&] {
      return std::ranges::all_of(messages_, [](Message& each) { return each.receive.done; }) &&
             std::ranges::all_of(messages_, [](Message& each) { return each.send.done; }) &&
             std::ranges::none_of(ranks_,
                                  [](Rank& each) { return each.engine.endpoint().has_output(); }) &&
             !agents_ranks_.has_work_for(machine_);
    });
    for (Rank& rank : ranks_) rank.reach(shm::RankPhase::kFinalizing);
    if (is_alone) run_until([&] { return segment_.agent().finalized.load(); });
    // Even in a job that has failed, what was delivered must be right.
    for (const Message& message : messages_) {
      if (!message.receive.done) continue;
      const Envelope& got = message.receive.matched;
      SLUICE_CHECK(message.received == message.sent && got.source == message.source &&
                   got.tag == message.send.tag && got.bytes == message.sent.size());
    }
  }

 private:
  std::uint8_t byte() { return input_.ConsumeIntegral<std::uint8_t>(); }

  void send(Rank& from) {
    constexpr std::array<std::size_t, 8> kSizes{0, 8, 16, 17, 500, 6000, 12'000, 66'000};
    const int choice = byte();
    const RankId to = choice % job_.shape.ranks;
    const std::size_t bytes = kSizes[choice / 4 % kSizes.size()];
    if (to >= kLocalRanks) {
      static Blob nothing(500);
      SendRequest& send = remote_.emplace_back(
          SendRequest{to, 0, 0, {nothing.data(), std::min(bytes, nothing.size())}});
      return from.call([&](Endpoint& endpoint) { endpoint.start(send); });
    }
    const auto number = static_cast<Tag>(messages_.size());
    Message& message = messages_.emplace_back(Message{
        from.attachment.rank(), Blob(bytes, static_cast<std::byte>(number + 1)), Blob(bytes)});
    message.send = {to, 0, number, {message.sent.data(), bytes}};
    from.call([&](Endpoint& endpoint) { endpoint.start(message.send); });
  }

  // With any tag, so that a changed header is delivered rather than left unmatched.
  void receive_next() {
    if (next_to_receive_ == messages_.size()) return;
    Message& message = messages_[next_to_receive_++];
    message.receive = {{.source = message.source}, {message.received.data(), message.sent.size()}};
    ranks_[message.send.destination].call(
        [&](Endpoint& endpoint) { endpoint.start(message.receive); });
  }

  Bytes target() {
    const auto bytes_of = [](auto& thing) { return std::as_writable_bytes(std::span(&thing, 1)); };
    constexpr std::size_t kCounterBytes = 4 * shm::kCacheLine;
    const int choice = byte();
    const std::int32_t index = choice % kLocalRanks;
    const Bytes ring = bytes_of(choice & 2 ? segment_.inbox(index) : segment_.outbox(index));
    switch (choice / 4 % 6) {
      case 0:
        return bytes_of(segment_.machine());
      case 1:
      case 2:
        return bytes_of(segment_.board(index));
      case 3:
        return std::as_writable_bytes(segment_.inbox_waiters(index));
      case 4:
        return ring.first(kCounterBytes);
      default:
        return ring.subspan(kCounterBytes, 16 * shm::kCacheLine);  // the first cells
    }
  }

  void store_astray() {
    Bytes place = target();
    place = place.subspan(input_.ConsumeIntegralInRange<std::size_t>(0, place.size() - 1));
    const int how = byte();
    place = place.first(std::min(place.size(), std::size_t{1} << how % 8));
    const auto value = static_cast<std::byte>(byte());
    if (how / 8 % 2 == 0) return void(std::ranges::fill(place, value));
    place.front() ^= value;
  }

  void turn_agent() {
    const Time now = os::now();
    agents_ranks_.read_news(machine_, now);
    agents_ranks_.read_outboxes(machine_, now);
    machine_.advance(now);
    agents_ranks_.wake_receivers();
  }

  // Each round stands for the two seconds in which the timers all fire.
  void run_until(FunctionRef<bool()> is_done) {
    for (int round = 0; !machine_.failure() && !is_done(); ++round) {
      SLUICE_CHECK(round < 1000);
      for (Rank& rank : ranks_) {
        rank.engine.renew_hints();
        rank.serve();
      }
      agents_ranks_.audit(machine_, os::now());
      turn_agent();
    }
    agents_ranks_.totals();
    for (RankId id = 0; id < kLocalRanks; ++id) {
      SLUICE_CHECK(agents_ranks_.status_of(id, os::now()).activity <= Activity::kFinished);
    }
  }

  FuzzedDataProvider& input_;
  const JobSettings job_;
  // Without the clock's offset, each rank would wait for heartbeats by which to measure it.
  os::FileDescriptor memory_ = shm::Segment::create(
      {.job = job_, .agent_pid = getpid(), .clock_offset = os::time_namespace_offset()});
  shm::Segment segment_{memory_.get()};
  SharedRanks agents_ranks_{segment_, true};
  DeadWire wire_;
  Machine machine_{{.job = job_}, wire_, agents_ranks_, os::now()};
  std::deque<Message> messages_;
  std::list<SendRequest> remote_;
  std::size_t next_to_receive_ = 0;
  std::deque<Rank> ranks_;
};

}  // namespace
}  // namespace sluice::testing

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  sluice::testing::SegmentScript script(input);
  for (int steps = 0; steps < 60 && input.remaining_bytes() > 0; ++steps) script.step();
  script.finish();
  return 0;
}
