// Two held senders, of which one never answers. A receive from any source must not wait for it.
#include "scripted_endpoint.h"

namespace sluice::testing {
namespace {

using enum PacketKind;
using namespace std::chrono_literals;

class SilentSender : public ScriptedEndpoint {
 protected:
  static constexpr Tag kWanted = 7;

  // The pool holds one message, from rank 0. Both ranks are held.
  void SetUp() override {
    from(0, {.kind = kMessage, .sequence = kFirst, .amount = kLarge});
    from(0, {.kind = kMessage, .sequence = kFirst + 1, .amount = kLarge});
    from(1, {.kind = kMessage, .sequence = kFirst, .amount = kLarge});
    endpoint.on_recovered();
    pump();
  }

  void from(RankId source, PacketHeader header) {
    header.source = source;
    header.ack = kFirst;
    const std::size_t bytes = header.has(kRendezvous) ? sizeof(std::uint64_t) : header.amount;
    endpoint.on_packet(header, std::vector<std::byte>(bytes));
  }

  // Answers as a sender with one small message of the wanted tag would.
  void offer(const PacketHeader& query) {
    ASSERT_EQ(query.kind, kQuery);
    from(query.destination, {.kind = kOffer,
                             .flags = query.has(kWithData) ? PacketFlag{} : kRendezvous,
                             .tag = kWanted,
                             .id = 1,
                             .amount = 100});
  }

  ReceiveRequest& receive_any(Tag tag) {
    endpoint.start(receives_.emplace_back(ReceiveRequest{.pattern = {.tag = tag}}));
    return receives_.back();
  }

  Kinds wait_for_the_deadline() {
    EXPECT_LE(endpoint.deadline(), clock + 100ms);
    clock = std::min(endpoint.deadline(), clock + 100ms);
    return pump();
  }

 private:
  std::deque<ReceiveRequest> receives_;
};

TEST_F(SilentSender, ThatHasBeenGrantedTheWholePool) {
  receive_any(0);
  ASSERT_EQ(pump(), Kinds{kGrant});
  const RankId silent = sent[0].destination;
  const ReceiveRequest& receive = receive_any(kWanted);
  EXPECT_EQ(pump(), Kinds{}) << "the grant would usually satisfy it";

  ASSERT_EQ(wait_for_the_deadline(), Kinds{kQuery});
  EXPECT_NE(sent[0].destination, silent);
  offer(sent[0]);
  EXPECT_EQ(pump(), Kinds{kTake});
  EXPECT_TRUE(receive.done);
  EXPECT_EQ(endpoint.deadline(), kNever);
}

TEST_F(SilentSender, ThatHasOfferedAMessageButNotItsData) {
  const ReceiveRequest& receive = receive_any(kWanted);
  ASSERT_EQ(pump(), (Kinds{kQuery, kQuery}));
  const PacketHeader first = sent[0], second = sent[1];
  EXPECT_TRUE(first.has(kWithData));
  EXPECT_FALSE(second.has(kWithData)) << "one of the two payloads would be sent in vain";

  offer(second);
  EXPECT_EQ(pump(), Kinds{}) << "a take would tie the receive to that sender";
  ASSERT_EQ(wait_for_the_deadline(), Kinds{kQuery});
  EXPECT_TRUE(sent[0].has(kWithData));

  offer(first);
  EXPECT_EQ(pump(), Kinds{kTake});
  EXPECT_TRUE(receive.done);
  EXPECT_EQ(receive.matched.source, first.destination);
}

TEST_F(SilentSender, WhoseDataCameTooLateServesTheNextReceive) {
  const ReceiveRequest& receive = receive_any(kWanted);
  ASSERT_EQ(pump(), (Kinds{kQuery, kQuery}));
  const PacketHeader slow = sent[0], quick = sent[1];
  offer(quick);
  pump();
  ASSERT_EQ(wait_for_the_deadline(), Kinds{kQuery});
  offer(sent[0]);
  pump();
  ASSERT_TRUE(receive.done);
  offer(slow);
  pump();

  const ReceiveRequest& next = receive_any(kWanted);
  pump();
  EXPECT_TRUE(next.done);
  EXPECT_EQ(next.matched.source, slow.destination);
}

TEST_F(SilentSender, TwoReceivesHaveDataQueriesAtOnce) {
  receive_any(kWanted);
  receive_any(kWanted);
  ASSERT_EQ(pump(), (Kinds{kQuery, kQuery}));
  EXPECT_TRUE(sent[0].has(kWithData) && sent[1].has(kWithData));
}

}  // namespace
}  // namespace sluice::testing
