// The memory and the ids of the messages that a sender still keeps.
#pragma once

#include <unordered_map>
#include <vector>

#include "protocol/common/endpoint_status.h"
#include "protocol/rank/bulk/bulk_path.h"
#include "protocol/rank/channel/channels.h"

namespace sluice {

// Programs expect an eager send to return at once, but its message may be rejected later and must
// then be sent again. So the message is copied into the send area, whose size is the send limit. A
// message that is not copied stays in the program's buffer, and its request stays pending. This
// class hides that difference: read() and finish() work on either kind.
//
// A receiver names a message by an id once it has been sent its envelope or an offer. The id stays
// valid until finish(), even if the message is copied meanwhile.
//
// The Sender calls it, and so does the Endpoint to make the copies that were waiting for room. A
// copy replaces the request's own OutgoingMessage, so a pointer to a message must not be kept
// across copy(), copy_waiting() or take_back_copy().
class KeptMessages {
 public:
  KeptMessages(const EndpointConfig& config, Channels& channels);

  bool copy_fits(const SendRequest& send) const;
  // For a copy that no promise asks for: that of a nonblocking send, a push, or a long message to a
  // collector. Together those take at most a quarter of the room, and leave blocking sends the
  // rest.
  bool spare_copy_fits(const SendRequest& send) const;
  // Puts a copy in the place of the request's message, and completes the request.
  void copy(SendRequest& send) { replace_by(make_copy(send), send); }
  // Only the first step of that. The copy is in no queue.
  OutgoingMessage& make_copy(SendRequest& send);
  // For a push, which fills its own copy as it tags it. The first gives no room unless a spare copy
  // fits in one piece. Once that is filled, the second does the rest of copy().
  struct Room {
    SlotIndex chain = kNoSlot;
    Bytes data{};
  };
  Room room_in_one_piece(const SendRequest& send);
  void adopt(SendRequest& send, const Room& room);
  // Puts the request back in its copy's place, unless it is known to be too late to cancel the
  // message. True if it did. The data stays in the copy, since the request's may be gone.
  bool take_back_copy(SendRequest& send);
  // Completes a send that a matched probe has taken, as soon as it has a copy. It may be long.
  void copy_taken(SendRequest& send);

  // Blocking sends at the limit are served from the program's buffer until their copy fits.
  void wait_for_room(SendRequest& send) { waiting_.push_back(send); }
  void stop_waiting(SendRequest& send) { waiting_.exclude(send); }
  bool has_waiting() const { return !waiting_.empty(); }
  bool copy_waiting();
  // A collector's release of a copy wakes nobody. So a send that waits for its room looks by then.
  Time deadline() const { return has_waiting() ? deadline_ : kNever; }

  void read(const OutgoingMessage& message, std::uint64_t offset, Bytes out) const;

  // After this, the next give_id() needs no memory.
  void reserve_id();
  std::uint32_t give_id(Channel& channel, OutgoingMessage& message);
  OutgoingMessage* find(const Channel& channel, std::uint32_t id) const;
  OutgoingMessage* find(RankId peer, std::uint32_t id) const;
  SendRequest* find_exposed(RankId peer, std::uint32_t id) const;

  // The message, already out of its list, will never be needed again.
  void finish(Channel& channel, OutgoingMessage& message);

  std::uint64_t peak_bytes() const { return arena_.peak_bytes(); }
  // Adds the sends that the program is still waiting for.
  void describe(EndpointStatus& status, bool with_peers) const;

 private:
  struct Named {
    const Channel* channel;
    OutgoingMessage* message;
  };

  using ById = std::unordered_map<std::uint32_t, Named>;

  OutgoingMessage* find_accepted_copy(const SendRequest& send) const;
  OutgoingMessage& describe_copy(OutgoingMessage& copy, SlotIndex chain);
  void replace_by(OutgoingMessage& copy, SendRequest& send);
  void release(OutgoingMessage& copy);
  void renew_deadline();

  Channels& channels_;
  SlotArena arena_;
  std::size_t copies_ahead_ = 0;
  Time deadline_ = kNever;
  IntrusiveList<SendRequest, &SendRequest::waiting_for_copy> waiting_;
  ById by_id_;
  std::unordered_map<std::uint64_t, std::uint32_t> late_ids_;  // by serial; given to copies
  ById::node_type reserved_id_;
  std::uint32_t last_id_;
  // By rank, for describe(), which may run with the heap full or on a small stack.
  mutable std::vector<bool> is_counted_;
};

}  // namespace sluice
