// The packets that ranks exchange. docs/protocol.md explains each exchange.
#pragma once

#include "base/types.h"
#include "protocol/common/envelope.h"

namespace sluice {

// The eager limit: a message up to this size travels with its envelope, and a larger one by
// rendezvous. No packet carries more.
inline constexpr std::size_t kMaxPayload = 64 * kKiB;

enum class PacketKind : std::uint8_t {
  // From a channel's sender.
  kMessage,      // an eager message, or with kRendezvous a request-to-send
  kGrantEnd,     // ends a grant: slots still needed (amount), and the oldest's slots (id) and tag
  kBacklogSize,  // the same figures, when a take or a cancel has changed the oldest
  kOffer,        // answers a query with the earliest held message that fits
  kNoMatch,      // answers a query: nothing fits
  kNewSend,      // sends were added since a kNoMatch or kListing: just one if kOneSend
  kChunk,  // the next piece of the oldest unfinished rendezvous; with kRendezvous, it ends here
  kAckRequest,  // copies are running short: acknowledge now
  kCancel,      // the program has cancelled message `id`, or if that is 0, serial `amount`
  // From a channel's receiver.
  kAck,
  kReject,       // transmission `ack` and all behind it were refused; the channel is held
  kGrant,        // `amount` slots await the oldest messages (at most `id`, unless 0) or envelope
  kQuery,        // which is the earliest held message that fits (context, tag)? See Query
  kTake,         // message `id` is matched and leaves the backlog
  kClearToSend,  // send message `id` up to byte `amount`, from the offset in the payload, if any
  kRecall,       // a path for large messages has opened: break off the chunks that were pulled
  kCancelAck,    // message `id` is forgotten here; `amount` is a CancelOutcome
  // For data that goes to a collector ahead of its receive. See
  // rank/channel/receiving/prefetcher.h.
  kFetch,    // from the receiver: send all of message `id`, and keep it; `tag` numbers the request
  kFetched,  // from the sender: for that `tag`, the piece at offset `amount` of `sequence` bytes
  kLead,     // from the sender: the same unasked, of its next message
  // For a piece of a large message that is read by RDMA. Its receiver numbers it, in `amount`.
  kExpose,   // from the receiver: register and tag the part of message `id` that the payload names
  kExposed,  // from the sender: where to read it, and its tag; or with no payload, a refusal
  kConceal,  // from the receiver: no read of it is under way, or ever will be
  // For turn `amount` of mailbox `id`. See rank/postcard/mailbox.h.
  kPostcard,         // its sender rests for `sequence` turns
  kPostcardRequest,  // send it as a packet
  // These open and close a way over the fabric, and belong to no channel. See rank/fabric/wire.h.
  kFabricAsk,
  kFabricAnswer,
  // See rank/channel/flush.h.
  kFlush,         // from the sender: tell me all that you have to; `id` numbers the request
  kFlushAck,      // from the receiver: that was all, as of request `id`
  kLastFlush,     // from the sender: it is finalizing, and no new message will follow
  kLastFlushAck,  // from the receiver: so is it, and its receives need nothing more from the sender
  // From the sender, ahead of the answer to a query that has asked for them.
  kListing,  // the tags that its backlog has; see rank/channel/listing.h
  kPreview,  // an offer for one of the query's wishes
};
inline constexpr PacketKind kLastPacketKind = PacketKind::kPreview;

enum PacketFlag : std::uint8_t {
  kCollectiveLane = 1 << 0,
  kRendezvous = 1 << 1,  // the payload is the data's address or key, and a short one's data
  kGranted = 1 << 2,     // has reserved slots, and cannot be rejected; take: it may cross a grant
  kTrimmed = 1 << 3,     // the payload was dropped on the way to a closed receiver
  kWantsAck = 1 << 4,    // the sender's program is waiting; if granted or offered, no ack is needed
  kWithData = 1 << 5,    // query: include an eager message's data; offer, take: it was included;
                         // request-to-send: the payload ends with the data that its lead lacks
  kOneSend = 1 << 6,     // new-send notice: of this send only, and the next will be reported too
  kOneTag = kOneSend,    // grant: it ends before the first message with another tag
  kHasSerial = kOneSend,    // eager message: see PacketHeader::set_serial()
  kRunAhead = kOneSend,     // clear-to-send, fetch: with kWithData, it gives the Invitation
  kFromCopy = kOneSend,     // lead, fetched: its send is done, so nobody awaits the release
  kWantsChunk = kWantsAck,  // clear-to-send: answer with a chunk, even if no data is missing
  kMayOverlap = kOneSend,   // query: see Query::may_overlap
  kRepeated = kWithData,    // postcard: it has been sent as a datagram before
  kLate = 1 << 7,  // it was fenced, and has arrived after the recovery that should have drained it
};

// In the `sequence` of an offer or a preview.
enum OfferFlag : std::uint32_t {
  kOfCopy = 1 << 0,     // the data is no longer in the program's buffer
  kForAnyTag = 1 << 1,  // preview: the wish was for any tag
  kFollows = 1 << 2,    // preview: the one before it was for the same wish
};

// Where a receiver found the message that a kCancel names.
enum class CancelOutcome : std::uint8_t {
  kNotInPool,
  kWasInPool,
  kClaimed,  // by a matched probe; its receive has not begun, and will pull it in chunks
};

// What a collector lets a sender do with long messages, until its next clear-to-send or fetch.
enum class Invitation : std::uint8_t {
  kNone = 0,
  kRunAhead = PacketFlag::kRunAhead,                 // copy them, so that their sends need not wait
  kSendUnasked = PacketFlag::kRunAhead | kWithData,  // and send their data at once
};
inline std::uint8_t flags_of(Invitation invitation) {
  return static_cast<std::uint8_t>(invitation);
}
inline Invitation invitation_in(std::uint8_t flags) {
  if ((flags & kRunAhead) == 0) return Invitation::kNone;
  return (flags & kWithData) != 0 ? Invitation::kSendUnasked : Invitation::kRunAhead;
}

// Whom a packet's arrival must wake.
enum class Urgency : std::uint8_t {
  kQuiet,   // nobody
  kNormal,  // a rank that is waiting in a call
  kUrgent,  // also one that is computing, since the peer is waiting for it
};

// Enough for a message that is larger than any process's address space.
inline constexpr int kAmountBits = 48;
inline constexpr int kLowStampBits = 64 - kAmountBits;
inline constexpr int kEagerSizeBits = 24;
static_assert(kMaxPayload >> kEagerSizeBits == 0 && kEagerSizeBits <= kStampBits);

struct PacketHeader {
  PacketKind kind = PacketKind::kAck;
  std::uint8_t flags = 0;
  Urgency urgency = Urgency::kNormal;
  std::uint8_t high_stamp = 0;
  RankId source = 0;
  RankId destination = 0;
  ContextId context = 0;
  Tag tag = 0;
  std::uint32_t sequence = 0;  // numbers the transmissions of messages on this channel
  std::uint32_t ack = 0;       // the next transmission expected on the opposite channel
  std::uint32_t id = 0;        // names a message that its sender still keeps; never 0 if it does
  std::uint64_t amount : kAmountBits = 0;  // a message's size, unless the kind says otherwise
  std::uint64_t low_stamp : kLowStampBits = 0;

  bool has(PacketFlag flag) const { return (flags & flag) != 0; }
  Stamp stamp() const { return static_cast<Stamp>(high_stamp << kLowStampBits | low_stamp); }
  void set_stamp(Stamp whole) {
    low_stamp = whole;
    high_stamp = whole >> kLowStampBits;
  }
  // An eager message without a stamp bears the number by which a cancel would name it. That takes
  // the stamp's bits, and those of `amount` that its size leaves free. So set this last.
  void set_serial(std::uint64_t number) {
    flags |= kHasSerial;
    set_stamp(static_cast<Stamp>(number));
    amount |= number >> kStampBits << kEagerSizeBits;
  }
  std::uint64_t serial() const {
    return has(kHasSerial) ? std::uint64_t{amount} >> kEagerSizeBits << kStampBits | stamp() : 0;
  }
  std::uint64_t message_bytes() const {
    return has(kHasSerial) ? amount % (1U << kEagerSizeBits) : std::uint64_t{amount};
  }
  // How much of the same message its sender is about to send behind this packet.
  std::uint64_t bytes_to_follow(std::size_t payload_bytes) const {
    if (kind != PacketKind::kFetched && kind != PacketKind::kLead) return 0;
    const std::uint64_t end = std::uint64_t{amount} + payload_bytes;
    return sequence > end ? sequence - end : 0;
  }
  Envelope envelope() const {
    return {source, context, tag, has(kHasSerial) ? 0 : stamp(), message_bytes()};
  }
};
static_assert(sizeof(PacketHeader) == 40);

// Both ends count transmissions in 64 bits. A header's `sequence` and `ack` carry the lower half.
inline std::uint32_t on_wire(std::uint64_t sequence) {
  return static_cast<std::uint32_t>(sequence);
}

// Whether the program is behind it. Agents open faster paths for these, and not for replies.
inline bool is_programs_traffic(const PacketHeader& header) {
  return header.kind == PacketKind::kMessage || header.kind == PacketKind::kPostcard;
}

// A closed receiver would reject this packet, so its payload need not travel.
inline bool is_worth_trimming(const PacketHeader& header, std::size_t payload_bytes) {
  constexpr std::size_t kSmallestWorthTrimming = 256;
  return header.kind == PacketKind::kMessage && payload_bytes >= kSmallestWorthTrimming &&
         (header.flags & (kGranted | kCollectiveLane)) == 0;
}

}  // namespace sluice
