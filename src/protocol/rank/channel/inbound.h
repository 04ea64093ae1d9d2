// What a rank knows about the messages that one peer sends it on one lane.
//
// Several classes work on an incoming channel, and each needs a little state for every peer. So
// that nobody has to read them all to learn what may change a field, the state is cut into parts
// whose fields are private. A part that only one class uses names that class as its friend. A part
// that several use is changed only through its own methods, which check each step.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "protocol/rank/base/requests.h"
#include "protocol/rank/channel/flush.h"
#include "protocol/rank/channel/hold.h"

namespace sluice {

using PostedQueue = TaggedList<PostedEntry, &PostedEntry::hook>;

// All that is left of an idle channel's receiving half.
struct AcceptedCounts {
  std::uint64_t next_sequence = 0;
  std::uint32_t generation = 1;
  std::uint32_t unacknowledged_slots = 0;
};

// How many messages have been accepted, and whether the sender has to be told. Every packet that
// goes the other way carries that number, so an acknowledgement seldom needs a packet of its own.
class Acknowledgements {
 public:
  explicit Acknowledgements(const AcceptedCounts& counts)
      : next_sequence_(counts.next_sequence),
        unacknowledged_slots_(counts.unacknowledged_slots),
        generation_(counts.generation) {}

  bool is_idle() const { return !ack_due_ && !cancel_ack_due_; }
  AcceptedCounts counts() const {
    return {next_sequence_, generation_, static_cast<std::uint32_t>(unacknowledged_slots_)};
  }

  // The `ack` field of a packet to the sender.
  std::uint32_t next_expected() const { return on_wire(next_sequence_); }

  // How many messages must be accepted before this one. Negative if it has been accepted itself.
  std::int32_t messages_before(std::uint32_t sequence) const {
    return static_cast<std::int32_t>(sequence - next_expected());
  }
  // As in the sender's Transmission.
  std::uint32_t generation() const { return generation_; }
  void on_rejection() { ++generation_; }

  // Accepts a message, which must be the next one.
  void accept(std::uint32_t sequence) {
    require_of_peer(sequence == next_expected(), "message out of order");
    ++next_sequence_;
  }
  // Counts an accepted message that its sender may have a copy of. Returns the slots of all that it
  // has not been told about.
  std::uint64_t add_unacknowledged(std::uint64_t slots) { return unacknowledged_slots_ += slots; }

  void owe_ack(Urgency urgency) { ack_due_ = std::max(ack_due_.value_or(urgency), urgency); }
  // If it `takes` the message, which has left the backlog, the cancel is too late.
  void owe_cancel_ack(std::uint32_t id, CancelOutcome outcome, bool takes) {
    SLUICE_CHECK(!owes_cancel_ack());
    cancel_ack_due_ = {id, outcome, takes};
  }
  bool owes_cancel_ack() const { return cancel_ack_due_.has_value(); }

  // Any packet to the sender settles what is owed, unless it would not wake a sender that waits.
  void note_packet_sent(Urgency urgency) {
    unacknowledged_slots_ = 0;
    if (ack_due_ <= urgency) ack_due_.reset();
  }
  bool send_take(SendPacket send) {
    if (!cancel_ack_due_ || !cancel_ack_due_->is_take_due) return true;
    cancel_ack_due_->is_take_due =
        !send({.kind = PacketKind::kTake, .urgency = Urgency::kUrgent, .id = cancel_ack_due_->id});
    return !cancel_ack_due_->is_take_due;
  }
  // Sends what is still owed.
  bool send_due(SendPacket send) {
    if (cancel_ack_due_) {
      const PacketHeader header{.kind = PacketKind::kCancelAck,
                                .urgency = Urgency::kUrgent,
                                .id = cancel_ack_due_->id,
                                .amount = static_cast<std::uint64_t>(cancel_ack_due_->outcome)};
      if (!send(header)) return false;
      cancel_ack_due_.reset();
    }
    return !ack_due_ || send({.kind = PacketKind::kAck, .urgency = *ack_due_});
  }

 private:
  struct CancelAck {
    std::uint32_t id = 0;
    CancelOutcome outcome = CancelOutcome::kNotInPool;
    bool is_take_due = false;
  };

  std::uint64_t next_sequence_;
  std::uint64_t unacknowledged_slots_ = 0;
  std::uint32_t generation_ = 1;
  std::optional<Urgency> ack_due_;
  std::optional<CancelAck> cancel_ack_due_;
};

// This peer's share of MPI's two queues.
class MatchQueues {
 public:
  bool is_idle() const { return unexpected_.empty() && posted_.empty(); }
  bool has_posted() const { return !posted_.empty(); }
  // A guess at how many of its messages in the pool the program will take next. Older ones may lie
  // there for a later phase, and count only once the program has taken the oldest.
  std::uint64_t stock() const { return stock_; }
  void doubt_stock() { stock_ = 0; }

 private:
  friend class Matcher;

  TaggedList<UnexpectedMessage, &UnexpectedMessage::in_channel> unexpected_;
  PostedQueue posted_;  // the receives and probes that name this peer
  std::uint64_t stock_ = 0;
};

// The receives that are matched, and whose data is still with this peer. Each one is first offered
// to the paths for large messages. It then waits for its clear-to-send to leave, and then for the
// chunks of whatever the paths did not bring.
class DeliveryState {
 public:
  bool awaits_data() const { return on_paths_ > 0 || !awaiting_chunks_.empty(); }
  bool is_idle() const { return !awaits_data() && clear_to_send_due_.empty(); }

 private:
  friend class Delivery;
  using ReceiveList = IntrusiveList<ReceiveRequest, &ReceiveRequest::pulling>;

  std::uint64_t on_paths_ = 0;
  ReceiveList clear_to_send_due_;
  ReceiveList awaiting_chunks_;              // in the order in which the chunks will come
  std::vector<std::uint32_t> releases_due_;  // the ids of messages whose receives are done
  bool recall_is_due_ = false;
};

// A held sender's answer to a query. It stays true until that message leaves the backlog.
struct Offer {
  Pattern queried;
  Envelope envelope;
  std::uint32_t id = 0;
  bool data_can_be_queried = false;  // its data might come with the answer to another query
  bool is_long = false;              // so that no packet with its envelope has any of its data
  bool is_of_copy = false;           // so its sender will not read the program's buffer again
  std::uint64_t address = 0;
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
  std::array<std::optional<Pattern>, 4> nothing_fits;  // as of the sender's last notice
  TagKey last_hint;
  bool hint_was_in_vain = false;  // then the cursor has the next turn
};

// What the receiver has found out about this peer's backlog while the channel is held.
class SearchState {
  friend class OfferCache;
  friend class ReadAhead;
  friend class Search;

  bool query_is_for_probe_ = false;
  bool has_asked_for_a_tag_ = false;
  bool has_asked_for_any_tag_ = false;
  bool run_is_broken_ = false;  // the previews that are arriving lack one that came before them
  std::optional<Offer> offer_;  // the latest, which is kept whatever the cache drops
  QueryCursor cursor_;
  // The messages that were taken while the request was under way. Its reply may bring them again.
  std::set<std::uint32_t> taken_;
  std::map<TagKey, std::uint32_t> wishes_, wishes_in_query_;  // how many messages, for each tag
};

// The next request waits behind these, so they are no more than the offers that were at hand.
class DueTakes {
 public:
  struct Take {
    std::uint32_t id = 0;
    std::uint8_t flags = 0;
  };

  bool is_idle() const { return due_.empty(); }
  void add(const Take& take) { due_.push_back(take); }
  bool send_due(SendPacket send) {
    if (due_.empty()) return true;
    const auto unsent = std::ranges::find_if_not(due_, [&](const Take& take) {
      return send({.kind = PacketKind::kTake,
                   .flags = take.flags,
                   .urgency = Urgency::kUrgent,
                   .id = take.id});
    });
    due_.erase(due_.begin(), unsent);
    if (due_.empty()) due_.shrink_to_fit();
    return due_.empty();
  }

 private:
  std::vector<Take> due_;
};

struct Inbound {
  explicit Inbound(const AcceptedCounts& counts) : acks(counts) {}

  bool is_idle() const {
    return queues.is_idle() && !hold.is_held() && acks.is_idle() && takes.is_idle() &&
           delivery.is_idle() && flush.is_idle();
  }
  SearchState& search_state() {
    if (!search) search = std::make_unique<SearchState>();
    return *search;
  }

  Acknowledgements acks;
  MatchQueues queues;
  ReceiverHold hold;
  DueTakes takes;
  DeliveryState delivery;
  std::unique_ptr<SearchState> search;  // null until a receive or a probe needs the backlog
  ReceiverFlush flush;
};

}  // namespace sluice
