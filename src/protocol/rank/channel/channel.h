// What a rank knows about one peer on one lane, in each direction. Its size is constant: however
// much a peer has to send, the backlog stays with that peer.
#pragma once

#include <array>
#include <optional>
#include <utility>
#include <vector>

#include "protocol/common/packet.h"
#include "protocol/rank/base/requests.h"

namespace sluice {

enum class Lane : std::uint8_t { kProgram, kCollective };

inline Lane lane_of(ContextId context) { return static_cast<Lane>(context & 1); }

using MessageList = IntrusiveList<OutgoingMessage, &OutgoingMessage::hook>;
using PostedQueue = TaggedList<PostedEntry, &PostedEntry::hook>;
using PullList = IntrusiveList<ReceiveRequest, &ReceiveRequest::pulling>;

// A held sender that takes longer than this to reply may be frozen, so the receiver turns to the
// others. It is a guess that decides only whom to query, and a late reply is as good as any.
inline constexpr Duration kReplyTimeout = std::chrono::milliseconds(25);

// Slots reserved for a held sender.
struct Grant {
  std::uint64_t slots = 0;
  bool rendezvous = false;  // for its oldest message, whose data stays with it
};

// Asks a held sender for its earliest message that fits the pattern.
struct Query {
  Pattern pattern;
  bool with_data = false;
};

// A held sender's answer to a query. It stays true until that message leaves the backlog.
struct Offer {
  Pattern queried;
  Envelope envelope;
  std::uint32_t id = 0;
  bool data_can_be_queried = false;  // its data might come with the answer to another query
  std::uint64_t address = 0;
};

// A held sender that has answered "no match" has since added to its backlog.
struct NewSendNotice {
  std::optional<TagKey> one_send;  // if not, anything may have been added
};

struct Outbound {
  // In send order; while the channel is held, its backlog.
  TaggedList<OutgoingMessage, &OutgoingMessage::hook> unsent;
  MessageList in_flight;  // transmitted, and neither acknowledged nor rejected yet
  MessageList streaming;  // cleared to send, in the order in which they were
  std::uint64_t unsent_slots = 0;
  std::uint64_t releases_to_come = 0;  // for sends that a path has completed already
  std::uint64_t next_sequence = 0;
  std::uint64_t generation = 1;  // each rejection starts a new one

  bool held = false;
  std::optional<Grant> grant;  // what is left of the one being served
  std::optional<Query> query;
  // To bound the traffic, each "no match" allows one new-send notice. The last notice that is
  // allowed names no tag, and tells the receiver to query for everything again.
  std::uint64_t notices_left = 0;
  std::optional<NewSendNotice> notice_due;
  bool backlog_size_due = false;
  bool ack_request_due = false;

  IntrusiveList<SendRequest, &SendRequest::in_cancel_requests> cancel_requests;
  // One cancel request is under way at a time: of a message that is still kept, or of one handed
  // over.
  std::uint32_t cancelling_id = 0;
  SendRequest* cancelling_eager = nullptr;
};

// How far the search through a held sender's backlog has come.
struct QueryCursor {
  // The sender has nothing for the posted entries up to these numbers, apart from what its tag
  // hints name.
  std::uint64_t named_done = 0;
  std::uint64_t wildcard_done = 0;
  // Set by a notice that gives no hint: the cursor goes back to the start once it has passed the
  // entries that existed then.
  std::optional<std::uint64_t> restart_at;
  std::array<std::optional<Pattern>, 4> nothing_fits;
  TagKey last_hint;
  bool hint_was_in_vain = false;  // then the cursor has the next turn
};

struct Inbound {
  enum class Request : std::uint8_t { kNone, kGrant, kQuery };
  struct Take {
    std::uint32_t id = 0;
    bool had_data = false;
  };
  struct CancelAck {
    std::uint32_t id = 0;
    bool was_in_pool = false;
  };

  TaggedList<UnexpectedMessage, &UnexpectedMessage::in_channel> unexpected;
  PostedQueue posted;  // the receives and probes that name this peer
  PullList pulls_due;
  PullList pulls_running;
  std::vector<std::uint32_t> releases_due;  // of messages whose receives are done; see Delivery
  bool recall_due = false;
  std::uint64_t fetches_running = 0;  // on a path for large messages
  std::uint64_t next_sequence = 0;
  std::uint64_t unacknowledged_slots = 0;
  std::optional<Urgency> ack_due;
  std::optional<CancelAck> cancel_ack_due;

  bool held = false;
  bool reject_due = false;
  std::uint64_t backlog_slots = 0;  // as last heard
  std::uint64_t oldest_slots = 0;
  Request request = Request::kNone;  // a held channel has one outstanding
  bool request_due = false;
  std::uint64_t reserved_slots = 0;
  std::uint32_t grant_round = 0;  // see Grants
  bool grants_envelope = false;
  Query query;
  bool query_is_for_probe = false;
  bool query_is_void = false;  // a take has crossed it, so its reply may offer the taken message
  std::optional<Offer> offer;
  std::optional<Take> take_due;
  QueryCursor cursor;
};

struct Channel {
  RankId peer = 0;
  Lane lane = Lane::kProgram;
  Outbound out;
  Inbound in;

  ListHook<Channel> with_output;
  ListHook<Channel> unacknowledged;
  ListHook<Channel> held;
  ListHook<Channel> to_examine;
};

}  // namespace sluice
