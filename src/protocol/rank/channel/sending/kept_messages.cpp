#include "protocol/rank/channel/sending/kept_messages.h"

#include <algorithm>

#include "base/mark.h"

namespace sluice {

namespace {

// The start of a copy in an arena. One in lent room has only the message.
struct Head {
  OutgoingMessage message;
  std::uint32_t first_deferred = 0;
};
static_assert(sizeof(Head) <= SlotArena::kHeadBytes && std::is_standard_layout_v<Head>);

DeferredCopies::Pieces deferred_pieces_of(const OutgoingMessage& copy) {
  return {copy.serial, reinterpret_cast<const Head&>(copy).first_deferred};
}

// An eager message needs only room, even if it was announced because it is larger than the pool.
SendObstacle obstacle_of(const OutgoingMessage& message) {
  if (!message.request) return SendObstacle::kNone;
  return message.rendezvous ? SendObstacle::kUnmatched : SendObstacle::kPoolFull;
}

SendObstacle worst_obstacle_in_backlog(const SendQueue& queue) {
  SendObstacle worst = SendObstacle::kNone;
  for (const OutgoingMessage* each = queue.newest_unsent(); each && worst < SendObstacle::kPoolFull;
       each = each->hook.previous) {
    worst = std::max(worst, obstacle_of(*each));
  }
  return worst;
}

}  // namespace

KeptMessages::KeptMessages(const EndpointConfig& config, Channels& channels)
    : channels_(channels),
      arena_(config.send_area),
      last_id_(config.counter_origin),
      is_counted_(config.ranks) {}

bool KeptMessages::copy_fits(const SendRequest& send) const {
  if (send.mode != SendMode::kBlocking && !send.cancelling) return spare_copy_fits(send);
  return SlotArena::slots_for(send.data.bytes) <= arena_.free();
}

bool KeptMessages::spare_copy_fits(const SendRequest& send) const {
  return arena_.used() + SlotArena::slots_for(send.data.bytes) <= arena_.capacity() / 4;
}

[[gnu::flatten]] OutgoingMessage& KeptMessages::make_copy(SendRequest& send) {
  const Buffer& data = send.data;
  SlotIndex chain = kNoSlot;
  OutgoingMessage* copy = send.room_for_copy;
  DeferredCopies& deferred = channels_.deferred_copies();
  const DeferredCopies::Pieces in_outbox = deferred.latest_of(send.message.serial);
  if (copy_fits(send)) {
    chain = arena_.allocate(send.data.bytes);
    arena_.for_each_piece(chain, send.data.bytes, [&](std::uint64_t offset, Bytes piece) {
      deferred.copy(in_outbox, data, offset, piece);
    });
    copy = &(new (arena_.head(chain)) Head{send.message, in_outbox.first})->message;
  } else {
    SLUICE_CHECK(copy);
    copy = new (copy) OutgoingMessage(send.message);
    data.read(0, {reinterpret_cast<std::byte*>(send.room_for_copy + 1), send.data.bytes});
  }
  copy->has_run_ahead = send.message.invitation != Invitation::kNone && !send.cancelling;
  copies_ahead_ += copy->has_run_ahead;
  return describe_copy(*copy, chain);
}

OutgoingMessage& KeptMessages::describe_copy(OutgoingMessage& copy, SlotIndex chain) {
  copy.hook = {};
  copy.request = nullptr;
  copy.copy = chain;
  if (copy.id != 0) by_id_.at(copy.id).message = &copy;
  return copy;
}

KeptMessages::Room KeptMessages::room_in_one_piece(const SendRequest& send) {
  Room room{spare_copy_fits(send) ? arena_.allocate_in_one_piece(send.data.bytes) : kNoSlot};
  if (room.chain == kNoSlot) return room;
  arena_.for_each_piece(room.chain, send.data.bytes, [&](auto, Bytes all) { room.data = all; });
  return room;
}

void KeptMessages::adopt(SendRequest& send, const Room& room) {
  const std::uint32_t no_piece = channels_.deferred_copies().latest_of(send.message.serial).first;
  Head& head = *new (arena_.head(room.chain)) Head{send.message, no_piece};
  replace_by(describe_copy(head.message, room.chain), send);
}

void KeptMessages::replace_by(OutgoingMessage& copy, SendRequest& send) {
  if (copy.place == OutgoingMessage::Place::kAwaitingClearToSend) {
    SLUICE_MARK("send: copied after a matched probe had taken it");
  } else {
    channels_.get(send.destination, lane_of(send.context)).out.queue.replace(send.message, copy);
  }
  mark_done(send);
}

// A message that was pushed, or of which only the envelope fitted the pool, is kept until it has
// been received. The latter's copy may have got its id after the request was done.
OutgoingMessage* KeptMessages::find_accepted_copy(const SendRequest& send) const {
  const auto late = late_ids_.find(send.message.serial);
  const auto found = by_id_.find(late != late_ids_.end() ? late->second : send.message.id);
  if (found == by_id_.end() || found->second.message->serial != send.message.serial) return nullptr;
  return MessageList::is_linked(*found->second.message) ? nullptr : found->second.message;
}

bool KeptMessages::take_back_copy(SendRequest& send) {
  SendQueue& queue = channels_.get(send.destination, lane_of(send.context)).out.queue;
  OutgoingMessage* kept = queue.find(send.message.serial);
  if (!kept) kept = find_accepted_copy(send);
  if (!kept) return false;
  SLUICE_MARK("cancel: of a send that had been copied");
  send.message.id = kept->id;
  send.message.place = kept->place;
  send.message.transmission = kept->transmission;
  send.message.accepted = kept->accepted;
  if (!kept->accepted) queue.replace(*kept, send.message);
  if (kept->id != 0) by_id_.at(kept->id).message = &send.message;
  send.displaced_copy = kept;
  send.done = false;
  return true;
}

void KeptMessages::copy_taken(SendRequest& send) {
  OutgoingMessage* copy = std::exchange(send.displaced_copy, nullptr);
  if (!copy) return wait_for_room(send);
  copy->id = send.message.id;
  copy->place = send.message.place;
  copy->accepted = true;
  by_id_.at(copy->id).message = copy;
  mark_done(send);
}

bool KeptMessages::copy_waiting() {
  const std::size_t before = waiting_.size();
  while (SendRequest* send = waiting_.find([&](auto& waiter) { return copy_fits(waiter); })) {
    SLUICE_MARK("send: copied after waiting at the limit");
    waiting_.erase(*send);
    copy(*send);
  }
  renew_deadline();
  return waiting_.size() != before;
}

void KeptMessages::renew_deadline() {
  constexpr Duration kLookInterval = std::chrono::milliseconds(20);
  if (waiting_.empty() || copies_ahead_ == 0) {
    deadline_ = kNever;
  } else if (const Time now = channels_.port().now(); deadline_ == kNever || now >= deadline_) {
    SLUICE_MARK("send: waited for room that a long message's copy had");
    deadline_ = now + kLookInterval;
  }
}

void KeptMessages::read(const OutgoingMessage& message, std::uint64_t offset, Bytes out) const {
  const SendRequest* send = message.request;
  if (send && !send->displaced_copy) return send->data.read(offset, out);
  const OutgoingMessage& copy = send ? *send->displaced_copy : message;
  if (copy.is_in_lent_room()) {
    std::copy_n(reinterpret_cast<const std::byte*>(&copy + 1) + offset, out.size(), out.data());
    return;
  }
  channels_.deferred_copies().complete(deferred_pieces_of(copy));
  arena_.for_each_piece(copy.copy, offset + out.size(), [&](std::uint64_t at, Bytes piece) {
    if (at + piece.size() <= offset) return;
    const std::uint64_t from = std::max(at, offset);
    std::ranges::copy(piece.subspan(from - at), out.data() + (from - offset));
  });
}

// Adding an entry under the id that is never given also makes the table grow, if it has to.
void KeptMessages::reserve_id() {
  if (!reserved_id_) reserved_id_ = by_id_.extract(by_id_.try_emplace(0).first);
}

std::uint32_t KeptMessages::give_id(Channel& channel, OutgoingMessage& message) {
  if (message.id != 0) return message.id;
  reserve_id();
  while (++last_id_ == 0 || by_id_.contains(last_id_)) {
  }
  if (!message.request) late_ids_.emplace(message.serial, last_id_);
  reserved_id_.key() = last_id_;
  reserved_id_.mapped() = {&channel, &message};
  ++channel.pins;
  by_id_.insert(std::exchange(reserved_id_, {}));
  return message.id = last_id_;
}

OutgoingMessage* KeptMessages::find(const Channel& channel, std::uint32_t id) const {
  const auto found = by_id_.find(id);
  return found != by_id_.end() && found->second.channel == &channel ? found->second.message
                                                                    : nullptr;
}

OutgoingMessage* KeptMessages::find(RankId peer, std::uint32_t id) const {
  const auto found = by_id_.find(id);
  return found != by_id_.end() && found->second.channel->peer == peer ? found->second.message
                                                                      : nullptr;
}

SendRequest* KeptMessages::find_exposed(RankId peer, std::uint32_t id) const {
  const OutgoingMessage* message = find(peer, id);
  SendRequest* send = message ? message->request : nullptr;
  return send && send->exposed_on ? send : nullptr;
}

void KeptMessages::finish(Channel& channel, OutgoingMessage& message) {
  SLUICE_CHECK(!MessageList::is_linked(message));
  if (message.id != 0) {
    channel.pins -= by_id_.erase(message.id);
    if (!late_ids_.empty()) late_ids_.erase(message.serial);
  }
  if (!message.request) return release(message);
  if (auto* copy = std::exchange(message.request->displaced_copy, nullptr)) release(*copy);
  BulkPaths::conceal(*message.request);
  waiting_.exclude(*message.request);
  channel.out.cancels.drop(*message.request);
  mark_done(*message.request);
}

void KeptMessages::release(OutgoingMessage& copy) {
  if (!copy.is_in_lent_room()) channels_.deferred_copies().cancel(deferred_pieces_of(copy));
  copies_ahead_ -= copy.has_run_ahead;
  if (!copy.is_in_lent_room()) return arena_.release(copy.copy);
  copy.place = OutgoingMessage::Place::kFinished;
}

void KeptMessages::describe(EndpointStatus& status, bool with_peers) const {
  for (const SendRequest* send = waiting_.front(); send; send = decltype(waiting_)::next(*send)) {
    status.add_send(send->destination, SendObstacle::kAtLimit);
  }
  if (!with_peers) return;
  for (const Channel* channel : channels_.in_use()) {
    status.has_work |= channel->out.queue.has_unannounced();  // no count of packets shows a push
    if (status.obstacle == SendObstacle::kAtLimit || !channel->out.hold.is_held()) continue;
    const SendObstacle worst = worst_obstacle_in_backlog(channel->out.queue);
    if (worst != SendObstacle::kNone) status.add_send(channel->peer, worst);
  }
  if (status.obstacle > SendObstacle::kUnmatched) return;
  constexpr int kMostLookedAt = 4096;
  for (const SendObstacle sought : {SendObstacle::kUnmatched, SendObstacle::kPoolFull}) {
    std::fill(is_counted_.begin(), is_counted_.end(), false);
    auto named = by_id_.begin();
    for (int looked = 0; named != by_id_.end() && looked < kMostLookedAt; ++named, ++looked) {
      const auto [channel, message] = named->second;
      if (message->place == OutgoingMessage::Place::kUnsent || obstacle_of(*message) != sought)
        continue;
      if (!is_counted_[channel->peer]) status.add_send(channel->peer, sought);
      is_counted_[channel->peer] = true;
    }
  }
}

}  // namespace sluice
