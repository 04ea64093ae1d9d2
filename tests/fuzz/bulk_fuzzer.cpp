// Large messages on connections, and the handshake that opens those.
//
// An attacker without the keys changes, drops, repeats and delays bytes, and resets connections.
// Every message must still arrive whole, and nobody may be accused. In some inputs a peer that has
// the keys sends nonsense instead: that may end the job, but must never reach outside a buffer.
// Requests are freed as soon as they are done, so that the sanitizer sees any later use.
#include <fuzzer/FuzzedDataProvider.h>

#include <list>

#include "protocol/rank/bulk/frames.h"
#include "unit/protocol/agent/connection/broker_pair.h"
#include "unit/protocol/rank/bulk/connected_pair.h"

namespace sluice::testing {
namespace {

template <class Request>
struct Pending {
  Blob memory;
  Request request;
};

Blob contents(Tag tag, std::size_t bytes) {
  Blob blob(bytes);
  for (std::size_t i = 0; i < bytes; ++i) blob[i] = static_cast<std::byte>(i * 7 + tag * 13 + 1);
  return blob;
}

template <class Container>
void tamper(Container& bytes, FuzzedDataProvider& input) {
  if (bytes.empty()) return;
  const auto at = bytes.begin() + input.ConsumeIntegralInRange<int>(0, std::ssize(bytes) - 1);
  const auto end = at + input.ConsumeIntegralInRange<int>(1, bytes.end() - at);
  switch (input.ConsumeIntegralInRange(0, 2)) {
    case 0:
      *at ^= std::byte{input.ConsumeIntegralInRange<std::uint8_t>(1, 255)};
      break;
    case 1:
      bytes.erase(at, end);
      break;
    default:
      // Each repeat can double the stream, so a few dozen would use up the fuzzer's own memory.
      if (bytes.size() > 64 * kKiB) break;
      const Blob repeated(at, end);
      bytes.insert(end, repeated.begin(), repeated.end());
  }
}

class Game {
 public:
  explicit Game(FuzzedDataProvider& input) : input_(input) {}

  void play() {
    pair_.window = input_.ConsumeIntegralInRange(30, 600);
    while (input_.remaining_bytes() > 0) {
      step();
      free_what_is_done();
    }
    for (int round = 0; round < 5000 && !(sends_.empty() && receives_.empty()); ++round) {
      pair_.run(1);
      pair_.now += std::chrono::milliseconds(50);
      free_what_is_done();
    }
    SLUICE_CHECK(has_lied || (sends_.empty() && receives_.empty()));
  }

  bool has_lied = false;

 private:
  void step() {
    const int choice = input_.ConsumeIntegralInRange(0, 9);
    if (choice == 0) start_message();
    if (choice == 1) pair_.pass_packets();
    if (choice == 2 || choice == 3) pair_.pass_bytes(input_.ConsumeIntegral<std::uint8_t>());
    if (choice == 4) pair_.now += std::chrono::milliseconds(600);
    if (choice == 5) (input_.ConsumeBool() ? pair_.refuses_dials : pair_.resets_arrive) ^= true;
    if (choice == 6) lie();
    if (choice < 7 || pair_.connections.empty()) return;
    if (choice == 7) pair_.newest().is_reset = true;
    if (choice > 7) tamper(pair_.newest().from[choice % 2].in_flight, input_);
  }

  void start_message() {
    if (++last_tag_ > 20) return;
    const RankId from = input_.ConsumeBool();
    const std::size_t bytes = input_.ConsumeIntegralInRange(20, 500);
    auto& [out, send] = sends_.emplace_back(Pending<SendRequest>{contents(last_tag_, bytes)});
    send = {.destination = 1 - from,
            .tag = last_tag_,
            .data = {out.data(), bytes},
            .mode = SendMode::kSynchronous};
    pair_.ranks[from].endpoint.start(send);
    const std::size_t room = input_.ConsumeBool() ? bytes : bytes / 2;
    auto& [in, receive] = receives_.emplace_back(Pending<ReceiveRequest>{Blob(room)});
    receive = {.pattern = {.source = from, .tag = last_tag_}, .buffer = {in.data(), room}};
    pair_.ranks[1 - from].endpoint.start(receive);
  }

  // Forges the first frame of a connection that has carried nothing yet in that direction.
  void lie() {
    if (pair_.connections.empty() || input_.ConsumeIntegral<std::uint8_t>() < 200) return;
    has_lied = true;
    const RankId liar = input_.ConsumeBool();
    ConnectedPair::Pipe& pipe = pair_.newest().from[liar];
    pipe.in_flight.clear();
    const auto number = [&]() -> std::uint64_t {
      return static_cast<std::uint64_t>(input_.ConsumeIntegralInRange(-2, 600));
    };
    bulk::FrameWriter writer(pair_.ranks[liar],
                             {.id = pair_.connections.rbegin()->first, .sending_key = pipe.key});
    bulk::FrameHeader header{bulk::FrameHeader::Kind{input_.ConsumeIntegralInRange(0U, 8U)},
                             input_.ConsumeIntegralInRange(0U, 4U), number(), number()};
    header.fetched[0] = input_.ConsumeIntegralInRange(0U, 4U);
    header.push = {.message_bytes = number(),
                   .tag = input_.ConsumeIntegralInRange(-1, 4),
                   .sequence = input_.ConsumeIntegralInRange(0U, 4U),
                   .generation = 1};
    const Blob payload(input_.ConsumeBool() ? header.bytes % 200 : 0);
    writer.add(header, payload);
    writer.write();
  }

  void free_what_is_done() {
    sends_.remove_if([](const auto& send) { return send.request.done; });
    receives_.remove_if([&](const auto& receive) {
      SLUICE_CHECK(!receive.request.done || has_lied ||
                   receive.memory == contents(receive.request.pattern.tag, receive.memory.size()));
      return receive.request.done;
    });
  }

  FuzzedDataProvider& input_;
  std::list<Pending<SendRequest>> sends_;
  std::list<Pending<ReceiveRequest>> receives_;
  ConnectedPair pair_{input_.ConsumeBool() ? ConnectedPair::kWithPushes : ConnectedPair::kLimits};
  Tag last_tag_ = 0;
};

// The rank that is called gets a connection only if all three messages came unchanged.
void shake_hands(FuzzedDataProvider& input) {
  BrokerEnd dialer(0), acceptor(1);
  Time now{};
  for (int calls = 0; calls < 20 && input.remaining_bytes() > 0; ++calls) {
    const std::size_t before = acceptor.handed_over.size();
    bool is_changed = false;
    call(
        dialer, acceptor,
        [&](int, Blob& bytes) {
          const Blob genuine = bytes;
          if (input.ConsumeBool()) tamper(bytes, input);
          Blob as_read = bytes;
          as_read.resize(genuine.size());
          is_changed |= as_read != genuine;
        },
        now);
    SLUICE_CHECK(!is_changed || acceptor.handed_over.size() == before);
    now += std::chrono::seconds(input.ConsumeIntegralInRange(0, 11));
    dialer.broker.advance(now);
    acceptor.broker.advance(now);
  }
  SLUICE_CHECK(acceptor.handed_over.size() <= kMostConnectionsEachWay);
}

}  // namespace
}  // namespace sluice::testing

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  if (input.ConsumeIntegral<std::uint8_t>() < 32) {
    sluice::testing::shake_hands(input);
    return 0;
  }
  sluice::testing::Game game(input);
  try {
    game.play();
  } catch (const sluice::ProtocolViolation&) {
    SLUICE_CHECK(game.has_lied);
  }
  return 0;
}
