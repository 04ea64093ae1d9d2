// Every packet in every state of a channel, against the two tables in hold.h.
#include "protocol/rank/channel/hold.h"

#include <gtest/gtest.h>

#include <string>

namespace sluice {
namespace {

constexpr auto kHasRoom = [](const PacketHeader&) { return true; };
constexpr auto kIsFull = [](const PacketHeader&) { return false; };

// Adds the name if a copy of the hold allows the packet.
template <class Hold>
void try_packet(std::string& allowed, const char* name, Hold hold, auto packet) {
  try {
    packet(hold);
    allowed += allowed.empty() ? name : std::string(" ") + name;
  } catch (const ProtocolViolation&) {
    return;
  }
}

std::string allowed_by(const ReceiverHold& hold) {
  std::string allowed;
  try_packet(allowed, "size", hold, [](auto& copy) { copy.on_backlog_size({1, 1}); });
  try_packet(allowed, "answer", hold, [](auto& copy) { copy.on_answer(); });
  try_packet(allowed, "message", hold, [](auto& copy) { copy.on_granted_message(1); });
  try_packet(allowed, "end", hold, [](auto& copy) { copy.on_grant_end({}); });
  return allowed;
}

std::string allowed_by(const SenderHold& hold) {
  std::string allowed;
  try_packet(allowed, "reject", hold, [](auto& copy) { copy.on_reject(); });
  try_packet(allowed, "query", hold, [](auto& copy) { copy.on_query({}); });
  try_packet(allowed, "grant", hold, [](auto& copy) { copy.on_grant({}); });
  return allowed;
}

TEST(ReceiverHold, AllowsOnlyRepliesToWhatHasBeenSent) {
  ReceiverHold hold;
  EXPECT_EQ(allowed_by(hold), "");
  hold.reject(1, {});
  EXPECT_FALSE(hold.send_rejection(kIsFull));
  EXPECT_EQ(allowed_by(hold), "");
  EXPECT_TRUE(hold.send_rejection(kHasRoom));
  EXPECT_EQ(allowed_by(hold), "size");

  hold.issue_query({});
  EXPECT_FALSE(hold.send_request(kIsFull));
  EXPECT_EQ(allowed_by(hold), "size");
  EXPECT_TRUE(hold.send_request(kHasRoom));
  EXPECT_EQ(allowed_by(hold), "size answer");

  // The answer to the overridden query may still come, and is ignored.
  hold.issue_grant({.slots = 3}, 7);
  EXPECT_EQ(allowed_by(hold), "size answer");
  EXPECT_FALSE(hold.on_answer());
  EXPECT_TRUE(hold.send_request(kHasRoom));
  EXPECT_EQ(allowed_by(hold), "size answer message end");

  hold.on_granted_message(1);
  const ReceiverHold::EndedGrant ended = hold.on_grant_end({});
  EXPECT_EQ(ended.unused_slots, 2u);
  EXPECT_EQ(ended.round, 7u);
  EXPECT_FALSE(hold.is_held());
  EXPECT_EQ(allowed_by(hold), "");
}

TEST(SenderHold, ServesOneRequestAtATime) {
  SenderHold hold;
  EXPECT_EQ(allowed_by(hold), "reject");
  hold.on_reject();
  EXPECT_EQ(allowed_by(hold), "query grant");
  hold.on_query({});
  EXPECT_EQ(allowed_by(hold), "grant");
  hold.on_grant({});
  EXPECT_EQ(allowed_by(hold), "");
  hold.end_grant(false);
  EXPECT_EQ(allowed_by(hold), "query grant");
  hold.on_grant({});
  hold.end_grant(true);
  EXPECT_EQ(allowed_by(hold), "reject");
}

TEST(SenderHold, ForgetsItsNoticesWhenTheChannelOpens) {
  SenderHold hold;
  hold.on_reject();
  hold.on_query({});
  hold.end_query(false);
  hold.on_grant({});
  hold.end_grant(true);
  hold.note_new_send({});
  hold.on_reject();
  EXPECT_TRUE(hold.send_reports({1, 1}, kIsFull));
}

}  // namespace
}  // namespace sluice
