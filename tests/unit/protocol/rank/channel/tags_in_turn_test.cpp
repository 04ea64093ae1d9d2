// The pool is full of a tag that nobody wants, and held senders never run out of other messages.
// The program receives several tags in turn, each from any source. Every sender must get its share.
#include <algorithm>
#include <array>
#include <deque>
#include <map>

#include "scripted_endpoint.h"

namespace sluice::testing {
namespace {

using enum PacketKind;

class TagsInTurn : public ScriptedEndpoint {
 protected:
  static constexpr RankId kSlow = 1;
  static constexpr int kReceives = 400;

  void SetUp() override {
    from(0, {.kind = kMessage, .sequence = kFirst, .amount = kLarge});
    from(0, {.kind = kMessage, .sequence = kFirst + 1, .amount = kLarge});
    from(1, {.kind = kMessage, .sequence = kFirst, .amount = kLarge});
    endpoint.on_recovered();
    pump();
  }

  // Checks that each message comes with its own data, once and in order.
  void receive_in_turn(Tag tags) {
    for (int i = 0; i < kReceives; ++i) {
      const Tag tag = 1 + i % tags;
      std::uint32_t data = 0;
      ReceiveRequest receive{.pattern = {.tag = tag}};
      receive.buffer = {.base = reinterpret_cast<std::byte*>(&data), .bytes = sizeof data};
      endpoint.start(receive);
      for (serve(); !receive.done; serve()) {
        ASSERT_NE(endpoint.deadline(), kNever);
        clock = endpoint.deadline();
      }
      const RankId source = receive.matched.source;
      ASSERT_EQ(data, id_of(tag, received_[source][tag]++));
      ++shares[source];
      for (const PacketHeader& query : std::exchange(overdue_, {})) offer(query);
      serve();
    }
  }

  // Of messages whose data stays with the sender. Every answer of the slow sender comes too late.
  void match_large_ones_in_turn(Tag tags) {
    are_large_ = true;
    for (int i = 0; i < kReceives; ++i) {
      unfinished_.push_back({.pattern = {.tag = 1 + i % tags}});
      endpoint.start(unfinished_.back());
      serve();
      ASSERT_EQ(shares[0] + shares[1], i + 1);
      for (const PacketHeader& query : std::exchange(overdue_, {})) offer(query);
      serve();
    }
  }

  bool is_one_slow = false;  // its data comes only when the receive has been satisfied
  std::array<int, 2> shares{};

 private:
  static std::uint32_t id_of(Tag tag, std::uint32_t earlier) { return tag * kReceives + earlier; }

  void from(RankId source, PacketHeader header) {
    header.source = source;
    header.ack = kFirst;
    std::vector<std::byte> payload(header.has(kRendezvous) ? sizeof(std::uint64_t) : header.amount);
    if (!header.has(kRendezvous)) std::memcpy(payload.data(), &header.id, sizeof header.id);
    endpoint.on_packet(header, payload);
  }

  void offer(const PacketHeader& query) {
    from(query.destination,
         {.kind = kOffer,
          .flags = query.has(kWithData) && !are_large_ ? PacketFlag{} : kRendezvous,
          .tag = query.tag,
          .id = id_of(query.tag, taken_[query.destination][query.tag]),
          .amount = are_large_ ? 2 * kMaxPayload : sizeof(std::uint32_t)});
  }

  void serve() {
    while (!pump().empty()) {
      for (const PacketHeader& header : std::vector(sent)) {
        const RankId sender = header.destination;
        if (header.kind == kTake) {
          const auto tag = static_cast<Tag>(header.id / kReceives);
          EXPECT_EQ(header.id, id_of(tag, taken_[sender][tag]++));
          EXPECT_EQ(header.has(kWithData), !are_large_);
          if (are_large_) ++shares[sender];
        }
        if (header.kind != kQuery) continue;
        if (sender == kSlow && (are_large_ || (is_one_slow && header.has(kWithData)))) {
          overdue_.push_back(header);
        } else {
          offer(header);
        }
      }
    }
  }

  std::array<std::map<Tag, std::uint32_t>, 2> taken_, received_;
  std::vector<PacketHeader> overdue_;
  bool are_large_ = false;
  std::deque<ReceiveRequest> unfinished_;
};

TEST_F(TagsInTurn, OneTagIsSharedEvenly) {
  receive_in_turn(1);
  EXPECT_GE(std::ranges::min(shares), kReceives * 2 / 5);
}

TEST_F(TagsInTurn, TheSameSenderIsNotAlwaysAskedFirst) {
  receive_in_turn(2);
  EXPECT_GE(std::ranges::min(shares), kReceives / 10);
}

TEST_F(TagsInTurn, ASlowSendersDataWaitsForItsTag) {
  is_one_slow = true;
  receive_in_turn(3);
  EXPECT_GE(std::ranges::min(shares), kReceives / 20);
}

TEST_F(TagsInTurn, AFarSendersLargeMessageWaitsForItsTag) {
  match_large_ones_in_turn(3);
  EXPECT_GE(std::ranges::min(shares), kReceives / 20);
}

}  // namespace
}  // namespace sluice::testing
