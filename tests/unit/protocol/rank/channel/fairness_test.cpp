// Two held senders never run out of messages. However the program takes whatever comes, both get
// their turn.
#include <array>

#include "scripted_endpoint.h"

namespace sluice::testing {
namespace {

using enum PacketKind;

class Fairness : public ScriptedEndpoint {
 protected:
  void SetUp() override {
    // Each message fills the pool, so each grant is a choice between the two.
    transmit(0, 0);
    transmit(0, 0);
    transmit(1, 0);
    next_ = {kFirst + 1, kFirst};
    endpoint.on_recovered();
    pump();
  }

  // The senders answer grants at once, and queries never.
  void serve_grants() {
    pump();
    for (const PacketHeader& header : std::vector(sent)) {
      if (header.kind != kGrant) continue;
      const auto slots = static_cast<std::uint32_t>(SlotArena::slots_for(kLarge));
      transmit(header.destination, kGranted);
      endpoint.on_packet({.kind = kGrantEnd,
                          .source = header.destination,
                          .tag = oldest_tags[header.destination],
                          .ack = kFirst,
                          .id = slots,
                          .amount = slots},
                         {});
      ++grants[header.destination];
    }
  }

  ReceiveRequest& receive_from(RankId source, Tag tag = 0) {
    return receives_.emplace_back(ReceiveRequest{.pattern = {.source = source, .tag = tag}});
  }

  std::array<int, 2> grants{};
  std::array<Tag, 2> oldest_tags{};

 private:
  void transmit(RankId source, std::uint8_t flags) {
    endpoint.on_packet({.kind = kMessage,
                        .flags = flags,
                        .source = source,
                        .sequence = next_[source]++,
                        .ack = kFirst,
                        .amount = kLarge},
                       std::vector<std::byte>(kLarge));
  }

  std::array<std::uint32_t, 2> next_{kFirst, kFirst};
  std::deque<ReceiveRequest> receives_;
};

TEST_F(Fairness, MatchedProbes) {
  for (int i = 0; i < 10; ++i) {
    endpoint.start(receive_from(kAnySource), endpoint.claim({}).value());
    serve_grants();
  }
  EXPECT_EQ(grants, (std::array{5, 5}));
}

TEST_F(Fairness, ProbesAndThenReceivesThatNameTheSender) {
  for (int i = 0; i < 10; ++i) {
    endpoint.start(receive_from(endpoint.probe({}).value().source));
    serve_grants();
  }
  EXPECT_EQ(grants, (std::array{5, 5}));
}

TEST_F(Fairness, ManyNamedReceivesBetweenAProbeAndTheNextGrant) {
  for (int i = 0; i < 10; ++i) {
    const RankId source = endpoint.probe({}).value().source;
    for (Tag tag = 100; tag >= 0; --tag) endpoint.start(receive_from(source, tag));
    serve_grants();
  }
  EXPECT_EQ(grants, (std::array{5, 5}));
}

TEST_F(Fairness, ASenderWhoseOldestMessageHasAnotherTagStillGetsGrants) {
  oldest_tags[1] = 5;
  for (int i = 0; i < 100; ++i) {
    endpoint.start(receive_from(kAnySource));
    serve_grants();
  }
  EXPECT_GE(std::ranges::min(grants), 45);
}

}  // namespace
}  // namespace sluice::testing
