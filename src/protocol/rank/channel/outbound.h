// What a rank knows about the messages that it sends to one peer on one lane. As in inbound.h, the
// state is cut into parts whose fields are private.
#pragma once

#include <optional>
#include <vector>

#include "protocol/rank/base/requests.h"
#include "protocol/rank/channel/flush.h"
#include "protocol/rank/channel/hold.h"

namespace sluice {

using MessageList = IntrusiveList<OutgoingMessage, &OutgoingMessage::hook>;
using TaggedMessages = TaggedList<OutgoingMessage, &OutgoingMessage::hook>;

// The slots that a message takes in its receiver's pool.
inline std::uint64_t pool_slots(const OutgoingMessage& message) {
  return SlotArena::slots_for(message.rendezvous ? 0 : message.bytes);
}

// All that is left of an idle channel's sending half.
struct SentCounts {
  std::uint64_t next_sequence = 0;
  std::uint64_t generation = 1;
  std::uint32_t flushes = 0;
  bool has_sent = false;
};

// The messages that the receiver has not accepted yet, in the order in which the program sent them.
//
// The older ones are in flight: they have been transmitted, and neither acknowledged nor rejected.
// The newer ones are unsent. A rejection makes all of them unsent again, in the same order, and
// while the channel is held they are its backlog. The queue links the messages and does not own
// them: each lies in its request or in a copy.
class SendQueue {
 public:
  explicit SendQueue(const SentCounts& counts)
      : next_sequence_(counts.next_sequence), generation_(counts.generation) {}

  bool is_idle() const { return unsent_.empty() && in_flight_.empty() && !ack_request_is_due_; }
  Transmission next_transmission() const { return {next_sequence_, generation_}; }

  TaggedMessages& unsent() { return unsent_; }
  OutgoingMessage* oldest_unsent() const { return unsent_.front(); }
  OutgoingMessage* newest_unsent() const { return unsent_.back(); }
  OutgoingMessage* earliest_unsent(const Pattern& pattern) { return unsent_.earliest_for(pattern); }
  BacklogSize backlog() const {
    if (unsent_.empty()) return {};
    return {unsent_slots_, pool_slots(*unsent_.front()), unsent_.front()->tag_key()};
  }
  bool has_in_flight() const { return !in_flight_.empty(); }
  bool has_cancelling_in_flight() const;
  OutgoingMessage* find(std::uint64_t serial);
  // The `sequence` field of the next message.
  std::uint32_t next_sequence() const { return on_wire(next_sequence_); }

  void add(OutgoingMessage& message) {
    SLUICE_CHECK(message.place == Place::kUnsent);
    unsent_.push_back(message);
    unsent_slots_ += pool_slots(message);
  }
  // The oldest unsent message has been transmitted on an open channel, and is now in flight.
  void transmit_oldest() {
    OutgoingMessage& message = number_oldest();
    message.place = Place::kInFlight;
    in_flight_.push_back(message);
  }
  // For a message that has been transmitted without ever being unsent. Its copy is then added.
  void number(OutgoingMessage& message) {
    SLUICE_CHECK(unsent_.empty());
    message.transmission = {next_sequence_++, generation_};
    message.place = Place::kInFlight;
  }
  void add_in_flight(OutgoingMessage& copy) { in_flight_.push_back(copy); }
  // Like transmit_oldest(), but on a connection. The channel's ordinary path has yet to carry its
  // envelope.
  void push_oldest() {
    transmit_oldest();
    ++unannounced_;
  }
  // It has been transmitted under a grant. It cannot be refused, so it leaves the queue at once.
  OutgoingMessage& resend_oldest() {
    SLUICE_CHECK(!has_in_flight());
    return number_oldest();
  }
  // A granted envelope has a number too.
  void skip_sequence() { ++next_sequence_; }
  // An unsent message has been taken or cancelled, and leaves out of turn.
  void remove_unsent(OutgoingMessage& message) {
    SLUICE_CHECK(message.place == Place::kUnsent);
    unsent_.erase(message);
    unsent_slots_ -= pool_slots(message);
    SLUICE_CHECK(unsent_.empty() == (unsent_slots_ == 0));
  }
  // Puts a copy in the place of its original, or the other way round.
  void replace(OutgoingMessage& message, OutgoingMessage& replacement) {
    SLUICE_CHECK(message.place == replacement.place);
    if (message.place == Place::kUnsent) return unsent_.replace(message, replacement);
    SLUICE_CHECK(message.place == Place::kInFlight);
    in_flight_.replace(message, replacement);
  }

  // Takes out the messages that an `ack` field acknowledges, and passes each to accepted().
  template <class Accepted>
  void on_ack(std::uint32_t next_expected, Accepted accepted) {
    const std::uint32_t still_in_flight = next_sequence() - next_expected;
    require_of_peer(static_cast<std::int32_t>(still_in_flight) >= 0, "ack for nothing sent");
    unannounced_ = std::min(unannounced_, still_in_flight);
    while (in_flight_.size() > still_in_flight) accepted(in_flight_.pop_front());
  }
  // After a rejection, makes all that is in flight unsent again, and passes each to refused().
  void rewind(FunctionRef<void(OutgoingMessage&)> refused);

  // Pushed messages are announced on request, or when another packet is to follow them.
  bool has_unannounced() const { return unannounced_ > 0; }
  bool request_announcement() { return announcement_is_due_ = has_unannounced(); }
  OutgoingMessage* next_to_announce() const;
  void on_announced() { announcement_is_due_ &= --unannounced_ > 0; }

  // Receivers acknowledge lazily. This has the receiver asked to do it now.
  void request_ack() { ack_request_is_due_ = true; }
  bool send_ack_request(SendPacket send) { return !ack_request_is_due_ || ask_for_ack(send); }
  // The same, but only once nothing is unsent. Call the second then.
  void put_off_ack_request(bool is_put_off) { ack_request_is_put_off_ = is_put_off; }
  bool send_put_off_ack_request(SendPacket send) {
    if (std::exchange(ack_request_is_put_off_, false) && has_in_flight()) request_ack();
    return send_ack_request(send);
  }

 private:
  using Place = OutgoingMessage::Place;

  OutgoingMessage& number_oldest() {
    OutgoingMessage& message = *unsent_.front();
    message.transmission = {next_sequence_++, generation_};
    remove_unsent(message);
    return message;
  }
  bool ask_for_ack(SendPacket send);

  TaggedMessages unsent_;
  TaggedMessages in_flight_;
  std::uint64_t unsent_slots_ = 0;
  std::uint64_t next_sequence_;
  std::uint64_t generation_;       // each rejection starts a new one
  std::uint32_t unannounced_ = 0;  // they are the newest of those in flight
  bool announcement_is_due_ = false;
  bool ack_request_is_due_ = false;
  bool ack_request_is_put_off_ = false;
};

// The cancelled sends that the receiver must be asked to forget. The receiver has room to note only
// one answer, so one request is under way at a time and the others wait here.
class CancelRequests {
 public:
  bool has_waiting() const { return !waiting_.empty(); }
  bool is_idle() const { return waiting_.empty() && !under_way_; }

  void add(SendRequest& send) { waiting_.push_back(send); }
  // The send has completed after all. It need not be waiting here.
  void drop(SendRequest& send) { waiting_.exclude(send); }
  bool send_next(SendPacket send) { return waiting_.empty() || under_way_ || send_oldest(send); }
  // Ends the request that is under way. Returns its send if that had been handed over. Otherwise
  // the message is still kept under its id, unless it has completed meanwhile.
  SendRequest* on_cancel_ack(std::uint32_t id);

 private:
  // It has exactly one of the two.
  struct UnderWay {
    std::uint32_t id = 0;
    SendRequest* handed_over = nullptr;
  };

  bool send_oldest(SendPacket send);

  IntrusiveList<SendRequest, &SendRequest::in_cancel_requests> waiting_;
  std::optional<UnderWay> under_way_;
};

// The rendezvous messages that the receiver has matched.
class RendezvousState {
 public:
  bool is_idle() const { return streaming_.empty() && fetched_.empty() && releases_to_come_ == 0; }

 private:
  friend class Sender;

  struct Progress {
    std::uint32_t id = 0;
    Tag fetch_number = 0;
    std::uint64_t sent_bytes = 0;
  };

  MessageList streaming_;               // cleared to send, in the order in which they were
  std::uint64_t streamed_of_copy_ = 0;  // bytes, if the first of those is a copy
  std::uint64_t releases_to_come_ = 0;  // for sends that a path has completed already
  bool chunks_have_turn_ = false;       // before the channel's messages, when the path has room
  Invitation invitation_ = Invitation::kNone;
  Progress lead_;                  // of the oldest unsent message
  std::vector<Progress> fetched_;  // by a collector, in that order
};

struct Outbound {
  explicit Outbound(const SentCounts& counts)
      : queue(counts), flush(counts.flushes, counts.has_sent) {}

  bool is_idle() const {
    return queue.is_idle() && rendezvous.is_idle() && cancels.is_idle() && !hold.is_held() &&
           flush.is_idle();
  }
  SentCounts counts() const {
    const Transmission next = queue.next_transmission();
    return {next.sequence, next.generation, flush.flushes(), flush.has_sent()};
  }

  SendQueue queue;
  RendezvousState rendezvous;
  CancelRequests cancels;
  SenderHold hold;
  SenderFlush flush;
};

}  // namespace sluice
