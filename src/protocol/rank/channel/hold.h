// The states of a channel, as each of its two ends sees them.
//
// A channel is open until its receiver rejects a message. It is then held: the sender keeps its
// messages in a backlog, and sends only what the receiver asks for. The receiver asks with a grant
// (send your oldest messages into these slots) or with a query (which is your earliest message that
// fits this pattern?). If both were answered at once, the same message could come twice. So a held
// channel has at most one request at a time, and the two classes here enforce that, one at each
// end.
//
// A method that is named on_... reports a packet from the peer. If the packet is not allowed in the
// present state, the method throws ProtocolViolation. The other transitions are this rank's own
// decisions, so a wrong one is a bug of ours, and aborts.
#pragma once

#include <optional>

#include "base/function_ref.h"
#include "protocol/common/packet.h"
#include "protocol/rank/channel/listing.h"

namespace sluice {

// Sends a packet without a payload on a channel. It returns false if the path has no room, and so
// does every method that takes one. The packet then stays due.
using SendPacket = FunctionRef<bool(const PacketHeader&)>;

// A held sender that takes longer than this to reply may be frozen, so the receiver turns to the
// others. It is a guess that decides only whom to query, and a late reply is as good as any.
inline constexpr Duration kReplyTimeout = std::chrono::milliseconds(25);

// Slots reserved for a held sender.
struct Grant {
  std::uint64_t slots = 0;
  bool rendezvous = false;  // for its oldest message, whose data stays with it
  // The sender stops early, so as not to fill the pool with what the program wants later.
  std::uint32_t most_messages = 0;  // 0: any number
  Tag only_tag = kAnyTag;
};

// Asks a held sender for its earliest message that fits the pattern.
struct Query {
  Pattern pattern;
  bool with_data = false;
  // Ahead of its answer, the sender lists up to so many of its tags around the pattern's.
  std::uint16_t listed_tags = 0;
  // And it previews its earliest messages for each wish, with about so much data in all. It may
  // leave out any wish, or end one early.
  std::uint32_t preview_bytes = 0;
  std::vector<TagCount> wishes{};
  // The receiver may have the data of a wished message, from an offer for another pattern.
  bool may_overlap = false;
  bool is_ahead = false;  // the receiver's own: it serves wishes, if only by its pattern
};

// The slots that a backlog would take in the receiver's pool.
struct BacklogSize {
  std::uint64_t slots = 0;
  std::uint64_t oldest_slots = 0;  // for its oldest message alone; 0 if the backlog is empty
  TagKey oldest_tag{};
};

// The receiver's end. The Receiver rejects messages and reports the sender's packets, Grants issues
// the grants, and Search issues the queries and reports their answers.
//
//   from                          transition     to
//   kOpen                         reject         kIdle
//   kIdle                         issue_query    kQueryDue
//   kQueryDue                     send_request   kQuerySent
//   kQuerySent                    on_answer      kIdle
//   kIdle, kQueryDue, kQuerySent  issue_grant    kGrantDue (a grant overrides a query)
//   kGrantDue                     send_request   kGrantSent
//   kGrantSent                    on_grant_end   kIdle, or kOpen if the backlog is empty
class ReceiverHold {
 public:
  struct EndedGrant {
    std::uint64_t unused_slots = 0;
    std::uint32_t round = 0;
  };

  bool is_held() const { return state_ != State::kOpen; }
  // Whether the channel is held and has no request.
  bool is_idle() const { return state_ == State::kIdle; }
  bool has_grant() const { return state_ == State::kGrantDue || state_ == State::kGrantSent; }
  // What is left of the grant.
  const Grant& grant() const;
  // Whether the sender may be serving a query. It is the last one that was issued.
  bool has_query() const { return state_ == State::kQueryDue || state_ == State::kQuerySent; }
  const Query& query() const { return query_; }
  // What the sender was last heard to have waiting.
  const BacklogSize& backlog() const { return backlog_; }
  // Whether all of that has come since. Only the sender's next report can confirm it.
  bool seems_emptied() const { return slots_since_report_ >= backlog_.slots; }

  // Holds the channel, or adds to the backlog of one that is held already.
  void reject(std::uint64_t slots, TagKey tag);
  // The round is a number of the caller's, which comes back when the grant ends.
  void issue_grant(const Grant& grant, std::uint32_t round);
  void issue_query(Query query);

  // These send their packet if it is due. The rejection must leave before any request does. The
  // caller adds a query's wishes, as the payload.
  bool send_rejection(SendPacket send);
  bool send_request(SendPacket send);

  void on_backlog_size(const BacklogSize& backlog);
  void on_granted_message(std::uint64_t slots);
  void on_taken_message(std::uint64_t slots) { slots_since_report_ += slots; }
  EndedGrant on_grant_end(const BacklogSize& backlog);
  // A listing or a preview.
  void on_early_answer() const;
  // Returns the query that was answered, or nothing if a grant has overridden it meanwhile.
  std::optional<Query> on_answer();

 private:
  enum class State : std::uint8_t { kOpen, kIdle, kQueryDue, kQuerySent, kGrantDue, kGrantSent };

  void enter(State state);

  State state_ = State::kOpen;
  bool rejection_is_due_ = false;
  std::uint32_t grant_round_ = 0;
  BacklogSize backlog_;
  std::uint64_t slots_since_report_ = 0;  // of the messages that have left that backlog
  Grant grant_;
  Query query_;
};

// The sender's end, which only the Sender drives. It also remembers what the sender must tell the
// receiver about changes to the backlog.
//
//   from                  transition   to
//   kOpen                 on_reject    kIdle
//   kIdle                 on_query     kServingQuery
//   kServingQuery         end_query    kIdle
//   kIdle, kServingQuery  on_grant     kServingGrant (a grant overrides a query)
//   kServingGrant         end_grant    kIdle, or kOpen if the backlog is empty
class SenderHold {
 public:
  bool is_held() const { return state_ != State::kOpen; }
  bool is_serving_query() const { return state_ == State::kServingQuery; }
  bool is_serving_grant() const { return state_ == State::kServingGrant; }
  const Query& query() const;
  // What is left of the grant.
  const Grant& grant() const;

  void on_reject();
  void on_query(Query query);
  void on_grant(const Grant& grant);

  void on_listed(std::size_t tags);
  // The query's last wish has been served, with previews of so much data.
  void end_wish(std::uint64_t bytes);
  void end_query(bool found_a_match);
  bool grant_admits(std::uint64_t slots, Tag tag) const;
  void spend_slots(std::uint64_t slots);
  // A grant for an envelope is used up by that envelope.
  void spend_envelope();
  void end_grant(bool backlog_is_empty);

  // A receiver that has "no match" or a listing must hear of the next send, or it would never ask.
  void note_new_send(TagKey key) {
    if (notices_left_ > 0) prepare_notice(key);
  }
  // The receiver sizes its grants by the oldest message, so it must hear when that one has left.
  void note_oldest_removed();
  // Sends what these two have made due.
  bool send_reports(const BacklogSize& backlog, SendPacket send);

 private:
  enum class State : std::uint8_t { kOpen, kIdle, kServingQuery, kServingGrant };
  struct NewSendNotice {
    std::optional<TagKey> one_send;  // if not, anything may have been added
  };

  void enter(State state);
  void prepare_notice(TagKey key);

  State state_ = State::kOpen;
  bool backlog_size_is_due_ = false;
  Grant grant_;
  Query query_;
  // To bound the traffic, each "no match" and each listed tag allows one new-send notice. The last
  // notice that is allowed names no tag, and tells the receiver to query for everything again.
  std::uint64_t notices_left_ = 0;
  std::optional<NewSendNotice> notice_due_;
};

// A kBacklogSize or a kGrantEnd.
inline PacketHeader backlog_report(PacketKind kind, Urgency urgency, const BacklogSize& backlog) {
  return {.kind = kind,
          .urgency = urgency,
          .context = backlog.oldest_tag.first,
          .tag = backlog.oldest_tag.second,
          .id = static_cast<std::uint32_t>(backlog.oldest_slots),
          .amount = backlog.slots};
}
inline BacklogSize backlog_in(const PacketHeader& report) {
  return {report.amount, report.id, {report.context, report.tag}};
}

inline Query query_in(const PacketHeader& header, ConstBytes payload) {
  return {{.context = header.context, .tag = header.tag},
          header.has(kWithData),
          static_cast<std::uint16_t>(header.id),
          static_cast<std::uint32_t>(header.amount),
          tag_counts_in(payload),
          header.has(kMayOverlap)};
}

inline Grant grant_in(const PacketHeader& header) {
  return {header.amount, header.has(kRendezvous), header.id,
          header.has(kOneTag) ? header.tag : kAnyTag};
}

}  // namespace sluice
