// What a rank knows about one peer on one lane, in each direction. Its size is constant: however
// much a peer has to send, the backlog stays with that peer.
#pragma once

#include <array>
#include <optional>
#include <utility>
#include <vector>

#include "protocol/channel/packet.h"
#include "protocol/channel/requests.h"

namespace sluice {

enum class Lane : std::uint8_t { kProgram, kCollective };

inline Lane lane_of(ContextId context) { return static_cast<Lane>(context & 1); }

using MessageList = IntrusiveList<OutgoingMessage, &OutgoingMessage::hook>;
using WantList = TaggedList<Want, &Want::hook>;
using PullList = IntrusiveList<ReceiveRequest, &ReceiveRequest::pulling>;

// A held sender that takes longer than this to reply may be frozen, so the receiver turns to the
// others. It is a guess that decides only whom to ask, and a late reply is as good as any.
inline constexpr Duration kReplyPatience = std::chrono::milliseconds(25);

// Slots reserved for a held sender.
struct Grant {
  std::uint64_t slots = 0;
  bool envelope_only = false;  // for its oldest message, whose data stays with it
};

// A question to a held sender.
struct Ask {
  Pattern pattern;
  bool with_data = false;
};

// A held sender's answer. It stays true until that message leaves the backlog.
struct Answer {
  Pattern asked;
  Envelope envelope;
  std::uint32_t id = 0;
  bool can_be_fetched = false;  // its data might come with the answer to another ask
  std::uint64_t address = 0;
};

// A held sender has added to its backlog.
struct News {
  std::optional<TagKey> one_send;  // if not, anything may have been added
};

struct Outbound {
  // In send order; while the channel is held, its backlog.
  TaggedList<OutgoingMessage, &OutgoingMessage::hook> unsent;
  MessageList in_flight;  // transmitted, and neither acknowledged nor rejected yet
  MessageList streaming;  // pulled, in the order of their pulls
  std::uint64_t unsent_slots = 0;
  std::uint64_t releases_to_come = 0;  // for sends that a path has completed already
  std::uint64_t next_sequence = 0;
  std::uint64_t era = 1;  // each rejection starts a new one

  bool held = false;
  std::optional<Grant> grant;  // what is left of the one being served
  std::optional<Ask> ask;
  // Each "none" pays for one piece of news. The last piece names no tag, and so voids them all.
  std::uint64_t news_left = 0;
  std::optional<News> news_due;
  bool demand_due = false;
  bool nudge_due = false;

  IntrusiveList<SendRequest, &SendRequest::withdrawing> withdrawals;
  // One withdrawal is under way at a time: of a message that is still kept, or of one handed over.
  std::uint32_t withdrawing_id = 0;
  SendRequest* withdrawing_whole = nullptr;
};

// How far the search through a held sender's backlog has come.
struct Sweep {
  // The sender has nothing for the wants up to these numbers, but for what its leads name.
  std::uint64_t named_done = 0;
  std::uint64_t wildcard_done = 0;
  // Set by news that gives no lead: the sweep starts again once it has passed the wants that
  // existed then.
  std::optional<std::uint64_t> restart_at;
  std::array<std::optional<Pattern>, 4> nothing_fits;
  TagKey last_lead;
  bool lead_was_in_vain = false;  // then the sweep has the next turn
};

struct Inbound {
  enum class Request : std::uint8_t { kNone, kGrant, kAsk };
  struct Take {
    std::uint32_t id = 0;
    bool had_data = false;
  };
  struct Withdrawn {
    std::uint32_t id = 0;
    bool was_in_pool = false;
  };

  TaggedList<ArrivedMessage, &ArrivedMessage::in_channel> arrived;
  WantList wants;  // those that name this peer
  PullList pulls_due;
  PullList pulls_running;
  std::vector<std::uint32_t> releases_due;  // of messages whose receives are done; see Delivery
  bool recall_due = false;
  std::uint64_t fetches_running = 0;  // on a path for large messages
  std::uint64_t next_sequence = 0;
  std::uint64_t unacknowledged_slots = 0;
  std::optional<Urgency> ack_due;
  std::optional<Withdrawn> withdrawn_due;

  bool held = false;
  bool reject_due = false;
  std::uint64_t backlog_slots = 0;  // as last heard
  std::uint64_t oldest_slots = 0;
  Request request = Request::kNone;  // a held channel has one outstanding
  bool request_due = false;
  std::uint64_t reserved_slots = 0;
  std::uint32_t grant_round = 0;  // see Grants
  bool grants_envelope = false;
  Ask ask;
  bool ask_is_for_probe = false;
  bool ask_is_void = false;  // a take has crossed it, so its reply may offer the taken message
  std::optional<Answer> answer;
  std::optional<Take> take_due;
  Sweep sweep;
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
