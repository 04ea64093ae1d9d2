// The operations that a program has pending. The caller owns each one, fills in its first fields,
// and keeps it in place until it is done. To use one again, assign a fresh value to it.
#pragma once

#include "base/intrusive_list.h"
#include "protocol/common/packet.h"
#include "protocol/rank/base/buffer.h"
#include "protocol/rank/base/slot_arena.h"
#include "protocol/rank/base/tagged_list.h"
#include "protocol/rank/base/window_traffic.h"

namespace sluice {

class BulkPath;
struct SendRequest;
struct ReceiveRequest;

// Told when a request becomes done. It is called in the middle of the endpoint's work, so it may
// only take note.
class CompletionListener {
 public:
  virtual ~CompletionListener() = default;
  virtual void on_completion() = 0;
};

// Which of its channel's transmissions a message was. A rejection hands numbers out again, so one
// is sure to name this message only while the channel stays in the same generation.
struct Transmission {
  std::uint64_t sequence = 0;
  std::uint64_t generation = 0;  // 0: never transmitted
};

// A message that its sender still keeps: inside its request, or at the head of its copy. A copy is
// in the send area, or else in room that its request has lent, where the data follows the head.
struct OutgoingMessage {
  enum class Place : std::uint8_t {
    kUnsent,
    kInFlight,
    kAwaitingClearToSend,
    kStreaming,
    kHandedOver,  // accepted as an eager message, and now being cancelled
    kFinished,    // of a copy in lent room, which is now its owner's again
  };

  ListHook<OutgoingMessage> hook;
  SendRequest* request = nullptr;  // null once copied
  SlotIndex copy = kNoSlot;
  ContextId context = 0;
  Tag tag = 0;
  std::uint32_t id = 0;
  std::uint64_t bytes = 0;
  std::uint64_t serial = 0;  // counts the rank's sends from 1, and names the message for good
  Transmission transmission;
  Stamp stamp = 0;
  Place place = Place::kUnsent;
  bool rendezvous : 1 = false;
  bool accepted : 1 = false;  // the receiver has its envelope, or has taken it
  bool recalled : 1 = false;  // its receiver would rather fetch the rest than have it in chunks
  bool has_run_ahead : 1 = false;             // of a copy: a collector has invited it
  Invitation invitation = Invitation::kNone;  // that it follows; then no path may read it

  TagKey tag_key() const { return {context, tag}; }
  std::uint64_t name() const { return serial; }
  // Whether it is a rendezvous that has no copy, so that a path may read the send's buffer.
  bool is_read_from_program() const;
  bool is_in_lent_room() const { return !request && copy == kNoSlot; }
};

// An entry of the unexpected queue: an eager message or a request-to-send. It lies at the head of
// its slots in the pool.
struct UnexpectedMessage {
  ListHook<UnexpectedMessage> in_channel;
  ListHook<UnexpectedMessage> in_lane;
  Envelope envelope;
  std::uint64_t address = 0;      // of the data: in its sender's memory, or where it is pinned
  std::uint64_t serial : 62 = 0;  // that an eager message bore, or when one that lacks data came
  bool lags : 1 = false;          // see WildcardOrder for these two
  bool lacks_data : 1 = false;
  std::uint32_t id = 0;  // not 0: the data is still with its sender
  SlotIndex slots = kNoSlot;

  bool is_pinned() const { return id == 0 && address != 0; }
  TagKey tag_key() const { return {envelope.context, envelope.tag}; }
  // By which its sender cancels it.
  std::uint64_t name() const { return name_for(id, serial); }
  static std::uint64_t name_for(std::uint32_t id, std::uint64_t serial) {
    return id != 0 ? std::uint64_t{1} << 63 | id : serial;
  }
};

// An entry of the posted queue: a receive, or the pattern of a pending probe.
struct PostedEntry {
  ListHook<PostedEntry> hook;
  Pattern pattern;
  std::uint64_t number = 0;           // posting order
  ReceiveRequest* receive = nullptr;  // null for a probe
  bool has_wish = false;              // of one from any source; see ReadAhead

  TagKey tag_key() const { return {pattern.context, pattern.tag}; }
  std::uint64_t name() const;  // the id of the message that its receive is aimed at, or 0
};

// Whether a call waits until it succeeds, or only looks.
enum class WaitMode : std::uint8_t { kWait, kTest };

// A message that a matched probe has set aside.
struct ClaimedMessage {
  Envelope envelope;

  // The endpoint's own.
  UnexpectedMessage* unexpected = nullptr;
  std::uint32_t id = 0;         // not 0: the data is still with its sender
  std::uint64_t set_aside = 0;  // not 0: the data came with an offer, and has this number
};

enum class SendMode : std::uint8_t {
  kBlocking,     // done as soon as its copy fits under the send limit, if it is eager
  kNonblocking,  // copied only while that leaves room for blocking sends
  kSynchronous,  // done only once matched
};

struct SendRequest {
  RankId destination = 0;
  ContextId context = 0;
  Tag tag = 0;
  Buffer data;
  SendMode mode = SendMode::kNonblocking;
  CompletionListener* listener = nullptr;
  // For a buffered eager send: a finished message with room for the data behind it. If the send
  // area is full the copy goes there, and the room is in use until that message is finished again.
  OutgoingMessage* room_for_copy = nullptr;
  Stamp stamp = 0;
  bool is_buffered = false;  // of a long send: `data` is a copy already, so no wait needs another

  bool done = false;
  bool cancelled = false;
  bool cancel_came_too_late = false;  // only if is_buffered: it may be done much later

  // The endpoint's own.
  bool cancelling = false;
  OutgoingMessage message;
  OutgoingMessage* displaced_copy = nullptr;  // which has the data while a cancel is undecided
  ListHook<SendRequest> waiting_for_copy;
  ListHook<SendRequest> in_cancel_requests;
  // Of a rendezvous.
  BulkPath* exposed_on = nullptr;
  std::uint64_t bulk_key = 0;
  std::uint64_t pulled_bytes = 0;
  std::uint64_t streamed_bytes = 0;
  ListHook<SendRequest> serving;  // the path's own

  bool is_linked() const {
    return message.hook.linked || waiting_for_copy.linked || in_cancel_requests.linked ||
           serving.linked;
  }
};

inline bool OutgoingMessage::is_read_from_program() const {
  return rendezvous && request && !request->displaced_copy;
}

struct ReceiveRequest {
  Pattern pattern;
  Buffer buffer;
  CompletionListener* listener = nullptr;

  bool done = false;
  bool cancelled = false;
  Envelope matched;  // if it has more bytes than the buffer, the message was truncated

  // The endpoint's own.
  PostedEntry entry;
  ListHook<ReceiveRequest> pulling;  // for a path that has the request, or while it is postponed
  std::uint32_t id = 0;
  std::uint64_t pulled_bytes = 0;
  std::uint64_t arrived_bytes = 0;
  // Not 0: the sender may still be reading its buffer for an earlier request, such as the kFetch
  // with this number. See Delivery.
  std::uint32_t open_request = 0;
  bool is_postponed = false;
  bool sender_was_told = false;  // by the path, that all has arrived; that news may yet be lost
  bool sender_has_copy = false;  // and so is in no hurry for the release

  static constexpr std::uint32_t kUnnumbered = ~std::uint32_t{0};

  // Whether a path may write bytes straight to the buffer, and authenticate them there. A program
  // may look at a window at any time.
  bool takes_unchecked_bytes() const { return !buffer.layout && pattern.context != kWindowContext; }
};

inline std::uint64_t PostedEntry::name() const { return receive ? receive->id : 0; }

// The endpoint must complete every request through this, or a nonblocking collective would hang.
void mark_done(auto& request) {
  request.done = true;
  if (request.listener) request.listener->on_completion();
}

}  // namespace sluice
