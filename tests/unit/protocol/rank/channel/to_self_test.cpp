// A rank's messages to itself, whose receives are not posted yet.
#include "scripted_endpoint.h"

namespace sluice::testing {
namespace {

class SendingToSelf : public ScriptedEndpoint {
 protected:
  SendRequest& send_to_self(std::size_t bytes, SendMode mode = SendMode::kNonblocking) {
    sends_.push_back({.destination = 0, .data = {data_.data(), bytes}, .mode = mode});
    endpoint.start(sends_.back());
    return sends_.back();
  }
  void loop_back() {
    do {
      for (const PacketHeader& header : std::exchange(sent, {})) endpoint.on_packet(header, {});
    } while (!pump().empty());
  }
  std::optional<Envelope> oldest_in_pool() {
    return endpoint.probe({.source = 0}, WaitMode::kTest);
  }

 private:
  std::vector<std::byte> data_{kLarge};
  std::deque<SendRequest> sends_;
};

TEST_F(SendingToSelf, AnEagerMessageEntersThePoolWithNoPacketAndNoCopy) {
  EXPECT_TRUE(send_to_self(kLarge).done);
  EXPECT_TRUE(sent.empty());
  EXPECT_EQ(oldest_in_pool().value_or(Envelope{}).bytes, kLarge);
}

TEST_F(SendingToSelf, ASynchronousSendStillAwaitsItsReceive) {
  EXPECT_FALSE(send_to_self(8, SendMode::kSynchronous).done);
}

TEST_F(SendingToSelf, AShortMessageDoesNotOvertakeOneThatFoundNoRoom) {
  send_to_self(kLarge);
  EXPECT_FALSE(send_to_self(kLarge).done);
  EXPECT_FALSE(send_to_self(8).done);
  ASSERT_EQ(sent.size(), 2U);
  EXPECT_EQ(sent[1].sequence, kFirst + 2);
}

TEST_F(SendingToSelf, ACancelTakesJustItsOwnMessageOutOfThePool) {
  SendRequest& first = send_to_self(8);
  send_to_self(16);
  endpoint.cancel(first);
  loop_back();
  EXPECT_TRUE(first.done && first.cancelled);
  EXPECT_EQ(oldest_in_pool().value_or(Envelope{}).bytes, 16U);
}

}  // namespace
}  // namespace sluice::testing
