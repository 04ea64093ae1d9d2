// Two endpoints make any calls, while the packets between them are passed on, changed, repeated,
// dropped or made up. Honest traffic reaches the deep states, and the lies then test them. A
// ProtocolViolation ends the job, and so the input; anything else that goes wrong is a bug.
#include <fuzzer/FuzzedDataProvider.h>

#include <deque>
#include <list>
#include <vector>

#include "protocol/rank/endpoint.h"

namespace sluice::testing {
namespace {

using Blob = std::vector<std::byte>;
constexpr RankId kRanks = 2;
constexpr std::size_t kLargestEager = 400;
constexpr SearchLimits kTinySearch{.cached_patterns = 2,
                                   .cached_patterns_per_rank = 0,
                                   .patterns_per_back_tier = 1,
                                   .tag_hints = 2,
                                   .listed_tags = 2,
                                   .listed_tags_per_kib_of_pool = 0,
                                   .listed_tags_per_sender = 1,
                                   .offer_bytes = 2048,
                                   .searches_until_guessing = 0};

struct Packet {
  PacketHeader header;
  Blob payload;
};

template <class Request>
struct Pending {
  Blob memory;
  Request request;

  Buffer buffer() { return {memory.data(), memory.size()}; }
};

struct Process : Port {
  Process(RankId self, std::size_t pool_slots, std::size_t copy_slots, std::uint32_t origin)
      : pool(pool_slots * SlotArena::kFootprint),
        send_area(copy_slots * SlotArena::kFootprint),
        endpoint({.self = self,
                  .ranks = kRanks,
                  .pool = pool,
                  .send_area = send_area,
                  .max_payload = kLargestEager,
                  .counter_origin = origin,
                  .search = kTinySearch,
                  .collector = {.least_senders = 1, .least_waiting_senders = 1}},
                 *this) {}

  std::optional<Bytes> reserve(RankId destination, std::size_t bytes) override {
    SLUICE_CHECK(destination >= 0 && destination < kRanks && bytes <= kLargestEager);
    if (sent.size() >= room) return std::nullopt;
    reserved.resize(bytes);
    return reserved;
  }
  void commit(const PacketHeader& header) override { sent.push_back({header, reserved}); }
  bool is_local(RankId) const override { return has_neighbours; }
  bool is_closed(RankId) const override { return has_neighbours; }
  void set_closed(bool) override {}
  void raise_alert(Time) override {}
  bool read_memory(RankId, std::uint64_t, Bytes out) override {
    std::fill(out.begin(), out.end(), std::byte{});
    return has_neighbours;
  }
  Time now() const override { return {}; }

  // Frees what is done, so that the sanitizer sees any later use.
  void pump() {
    for (int pumps = 0; endpoint.pump(); ++pumps) SLUICE_CHECK(pumps < 1000);
    const auto is_done = [](const auto& pending) { return pending.request.done; };
    sends.remove_if(is_done);
    receives.remove_if(is_done);
  }

  Blob pool;
  Blob send_area;
  Blob reserved;
  std::deque<Packet> sent;
  std::size_t room = 16;
  bool has_neighbours = false;
  std::list<Pending<SendRequest>> sends;
  std::list<Pending<ReceiveRequest>> receives;
  std::vector<ClaimedMessage> claims;
  Endpoint endpoint;
};

class EndpointScript {
 public:
  explicit EndpointScript(FuzzedDataProvider& input) : input_(input) {
    const std::uint32_t origin = 0U - byte() % 4;
    for (RankId rank = 0; rank < kRanks; ++rank) {
      const std::size_t sizes = byte();
      const std::size_t scale = sizes >= 128 ? 4 : 1;  // with room for a collector's data
      processes_.emplace_back(rank, scale * (1 + sizes % 4), scale * (sizes / 4 % 4 * 3), origin);
    }
  }

  void step() {
    const std::uint8_t choice = byte();
    Process& process = processes_[choice % kRanks];
    const int action = choice / kRanks % 16;
    action < 8 ? call(process, action) : carry(process, action);
    if (choice >= 224) return;
    for (Process& each : processes_) each.pump();
  }

 private:
  std::uint8_t byte() { return input_.ConsumeIntegral<std::uint8_t>(); }
  std::size_t size() { return std::size_t{byte()} * 4; }
  template <class Number>
  void change(Number& number) {
    const std::uint8_t choice = byte();
    number = choice >= 240 ? input_.ConsumeIntegral<Number>()
                           : static_cast<Number>(std::uint64_t(number) + choice % 8 - 4);
  }

  Pattern pattern() {
    const int bits = byte();
    return {bits & 2 ? kAnySource : bits & 1, static_cast<ContextId>(bits >> 2 & 3) % 3,
            (bits >> 4 & 3) - 1};
  }

  ReceiveRequest& add_receive(Process& process, const Pattern& wanted) {
    auto& receive = process.receives.emplace_back(Pending<ReceiveRequest>{Blob(size())});
    return receive.request = {wanted, receive.buffer()};
  }

  void start_send(Process& process) {
    const Pattern to = pattern();
    auto& send = process.sends.emplace_back(Pending<SendRequest>{Blob(size())});
    send.request = {std::max(to.source, 0), to.context, std::max(to.tag, 0), send.buffer(),
                    static_cast<SendMode>(byte() % 3)};
    process.endpoint.start(send.request);
  }

  template <class List>
  void cancel_one(Process& process, List& list) {
    if (!list.empty())
      process.endpoint.cancel(std::next(list.begin(), byte() % list.size())->request);
  }

  void call(Process& process, int action) {
    Endpoint& endpoint = process.endpoint;
    switch (action) {
      case 0:
      case 1:
        return start_send(process);
      case 2:
        return endpoint.start(add_receive(process, pattern()));
      case 3:
        endpoint.probe(pattern(), process.has_neighbours ? WaitMode::kWait : WaitMode::kTest);
        return;
      case 4:
        if (const auto claim = endpoint.claim(pattern())) process.claims.push_back(*claim);
        return;
      case 5:
        for (const ClaimedMessage& claim : std::exchange(process.claims, {})) {
          endpoint.start(add_receive(process, {}), claim);
        }
        return endpoint.on_recovered();
      case 6:
        return cancel_one(process, process.sends);
      default:
        return cancel_one(process, process.receives);
    }
  }

  void carry(Process& from, int action) {
    if (action == 8) {
      from.room = byte() % 17;
      from.has_neighbours = from.room % 2 == 1;
      return;
    }
    const bool repeats = action == 9;
    const bool drops = action == 10;
    if (!repeats) {
      if (from.sent.empty()) return;
      last_ = std::move(from.sent.front());
      from.sent.pop_front();
    }
    if (drops) return;
    if (repeats || action == 11) {
      for (int changes = byte() % 4; changes > 0; --changes) distort(last_);
    }
    Process& to = processes_[last_.header.destination];
    to.endpoint.on_packet(last_.header, last_.payload);
  }

  void distort(Packet& packet) {
    PacketHeader& header = packet.header;
    switch (byte() % 10) {
      case 0:
        header.kind = static_cast<PacketKind>(byte() % (static_cast<int>(kLastPacketKind) + 1));
        return;
      case 1:
        header.flags ^= byte();
        return;
      case 2:
        return change(header.source);
      case 3:
        return change(header.context);
      case 4:
        return change(header.tag);
      case 5:
        return change(header.sequence);
      case 6:
        return change(header.ack);
      case 7:
        return change(header.id);
      case 8: {
        std::uint64_t amount = header.amount;
        change(amount);
        header.amount = amount;
        header.low_stamp = amount >> kAmountBits;
        return;
      }
      default:
        return packet.payload.resize(size());
    }
  }

  FuzzedDataProvider& input_;
  std::deque<Process> processes_;
  Packet last_;
};

}  // namespace
}  // namespace sluice::testing

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  sluice::testing::EndpointScript script(input);
  try {
    for (int steps = 0; steps < 200 && input.remaining_bytes() > 0; ++steps) script.step();
  } catch (const sluice::ProtocolViolation&) {
  }
  return 0;
}
