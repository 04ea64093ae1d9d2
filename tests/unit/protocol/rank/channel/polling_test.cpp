// A program that polls far more patterns past a full pool than its endpoint searches for at once.
#include <functional>

#include "protocol/rank/channel/listing.h"
#include "scripted_endpoint.h"

namespace sluice::testing {
namespace {

using enum PacketKind;

class Polling : public ScriptedEndpoint, public ::testing::WithParamInterface<RankId> {
 protected:
  static constexpr Tag kPatterns = 10'000;
  static constexpr Tag kSought = kPatterns / 2;

  void SetUp() override {
    feed({.kind = kMessage, .sequence = kFirst, .amount = kLarge});
    ASSERT_EQ(feed({.kind = kMessage, .sequence = kFirst + 1, .amount = kLarge}), Kinds{kReject});
    endpoint.on_recovered();
  }

  bool probe(Tag tag, WaitMode wait_mode = WaitMode::kTest) {
    const bool found = endpoint.probe({.source = GetParam(), .tag = tag}, wait_mode).has_value();
    note(pump());
    return found;
  }

  // Plays the held sender. False if there is no query.
  bool answer() {
    if (!queried_) return false;
    const Tag tag = *std::exchange(queried_, std::nullopt);
    const PacketHeader offer{
        .kind = kOffer, .flags = kRendezvous, .tag = tag, .id = static_cast<std::uint32_t>(tag)};
    if (listed) {
      PacketHeader header = TagListing().header();
      header.source = kPeer;
      header.ack = kFirst;
      endpoint.on_packet(header, std::as_bytes(std::span(*listed)));
    }
    note(feed(is_held(tag) ? offer : PacketHeader{.kind = kNoMatch}));
    ++answers;
    return true;
  }

  void notify() { note(feed({.kind = kNewSend})); }

  // Polls every tag in turn until kSought is found, or until that has taken unreasonably long.
  bool poll(const std::function<void(Tag)>& after_each) {
    for (int round = 0; round < 2000 && answers < 50 * kPatterns; ++round) {
      for (Tag tag = 1; tag <= kPatterns; ++tag) {
        if (probe(tag) && tag == kSought) return true;
        after_each(tag);
      }
    }
    return false;
  }

  std::function<bool(Tag)> is_held = [](Tag tag) { return tag == kSought; };
  std::optional<std::vector<TagCount>> listed;  // all that the sender has
  int answers = 0;

 private:
  void note(const Kinds& kinds) {
    if (kinds == Kinds{kQuery}) queried_ = sent[0].tag;
  }

  std::optional<Tag> queried_;
};

TEST_P(Polling, AnswerOutlastsARound) {
  EXPECT_TRUE(poll([&](Tag) { answer(); }));
  EXPECT_LE(answers, kSought + kPatterns);
}

TEST_P(Polling, UnusedTagsCostNoRoundTrips) {
  listed = {{.tag = kSought, .count = 1}};
  EXPECT_TRUE(poll([&](Tag) { answer(); }));
  EXPECT_EQ(answers, 2);
}

TEST_P(Polling, AnUnusedTagIsQueriedAfterANewSend) {
  listed.emplace();
  probe(1);
  answer();
  EXPECT_FALSE(probe(kSought));
  EXPECT_FALSE(answer());
  notify();
  listed.reset();
  while (answer()) {
  }
  EXPECT_TRUE(probe(kSought));
}

TEST_P(Polling, AnswerCountsThoughItsPatternHasBeenForgotten) {
  EXPECT_FALSE(probe(kSought));
  for (Tag tag = 1; tag < kSought; ++tag) probe(tag);
  answer();
  EXPECT_TRUE(probe(kSought));
}

TEST_P(Polling, SucceedsWhenAnswersAreSlowerThanProbes) {
  EXPECT_TRUE(poll([&](Tag tag) { tag % 10 == 3 && answer(); }));
}

TEST_P(Polling, SucceedsWhenAnswersComeOnlyBetweenRounds) {
  EXPECT_TRUE(poll([&](Tag tag) {
    while (tag == kPatterns && answer()) {
    }
  }));
}

// An offer outlasts a round only in a back tier, so about one round in a hundred succeeds.
TEST_P(Polling, SucceedsAmongMoreAnswersThanAreKept) {
  is_held = [](Tag) { return true; };
  for (int round = 0; round < 1000; ++round) {
    if (probe(kSought)) return;
    for (Tag tag = 1; tag <= 3000; ++tag) {
      answer();
      probe(tag);
    }
    answer();
  }
  FAIL();
}

TEST_P(Polling, WaitingProbeNeedsNoRenewing) {
  probe(1);
  EXPECT_FALSE(probe(kSought, WaitMode::kWait));
  for (Tag tag = 2; tag < kSought; ++tag) probe(tag);
  while (answer()) {
  }
  EXPECT_TRUE(probe(kSought));
}

TEST_P(Polling, FewPatternsAreKept) {
  for (Tag tag = 1; tag <= 10 * kPatterns; ++tag) probe(tag);
  while (answer()) {
  }
  EXPECT_LE(answers, 1 + 640 + 2 * 2);
}

INSTANTIATE_TEST_SUITE_P(, Polling, ::testing::Values(kAnySource, RankId{1}));

}  // namespace
}  // namespace sluice::testing
