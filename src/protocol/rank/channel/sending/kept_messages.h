// The messages that a sender still keeps: their copies, which the send limit bounds, and the ids by
// which receivers refer to them.
#pragma once

#include <unordered_map>

#include "protocol/common/endpoint_status.h"
#include "protocol/rank/bulk/bulk_paths.h"
#include "protocol/rank/channel/channels.h"

namespace sluice {

class KeptMessages {
 public:
  KeptMessages(const EndpointConfig& config, Channels& channels);

  bool copy_fits(const SendRequest& send) const;
  // Puts a copy in the place of the request's message, and completes the request.
  void copy(SendRequest& send);
  // Undoes that, unless the receiver has accepted or taken the message. True if it did.
  bool take_back_copy(SendRequest& send);

  // Blocking sends at the limit are served from the program's buffer until their copy fits.
  void wait_for_room(SendRequest& send) { waiting_.push_back(send); }
  void stop_waiting(SendRequest& send) { waiting_.exclude(send); }
  bool has_waiting() const { return !waiting_.empty(); }
  bool copy_waiting();

  void read(const OutgoingMessage& message, std::uint64_t offset, Bytes out) const;

  std::uint32_t give_id(Channel& channel, OutgoingMessage& message);
  OutgoingMessage* find(const Channel& channel, std::uint32_t id) const;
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

  Channels& channels_;
  SlotArena arena_;
  IntrusiveList<SendRequest, &SendRequest::waiting_for_copy> waiting_;
  std::unordered_map<std::uint32_t, Named> by_id_;
  std::uint32_t last_id_;
  std::uint64_t copies_made_ = 0;
};

}  // namespace sluice
