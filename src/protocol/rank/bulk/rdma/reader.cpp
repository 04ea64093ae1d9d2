#include "protocol/rank/bulk/rdma/reader.h"

#include "base/mark.h"
#include "protocol/common/encoding.h"
#include "protocol/rank/bulk/tcp_path.h"

namespace sluice::rdma {

bool Reader::fetch(ReceiveRequest& receive, Time now) {
  const RankId peer = receive.matched.source;
  const auto found = std::ranges::find(sources_, peer, &Source::peer);
  if (!health_.may_try(peer, now) || (found != sources_.end() && found->trial)) return false;
  if (found == sources_.end() && health_.needs_trial(peer)) {
    start_trial(peer, receive.matched.context);
    return false;
  }
  Source& source = found != sources_.end() ? *found : sources_.emplace_back();
  source.peer = peer;
  source.receives.push_back(receive);
  if (!source.unrequested) source.unrequested = &receive;
  return true;
}

// Together, trials take no more slots than one peer may, so that they do not hold messages up.
void Reader::start_trial(RankId peer, ContextId context) {
  const std::size_t trials =
      std::ranges::count_if(sources_, [](const Source& each) { return each.trial.has_value(); });
  if (trials + failed_trials_.size() >= config_.limits.slots_per_peer) return;
  Source& source = sources_.emplace_back();
  source.peer = peer;
  source.trial = context;
}

void Reader::on_answer(const PacketHeader& header, ConstBytes payload) {
  const auto slot = std::ranges::find_if(slots_, [&](const Slot& each) {
    return each.serial == header.amount && each.peer == header.source &&
           each.state >= State::kRequested && each.state <= State::kReading;
  });
  if (slot == slots_.end()) {
    SLUICE_MARK("rdma: an answer came too late to matter");
  } else if (payload.empty()) {
    std::ranges::find(sources_, slot->peer, &Source::peer)->has_failed = true;
  } else {
    require_of_peer(slot->state == State::kRequested, "piece exposed twice");
    slot->exposed = take_value<ExposedPiece>(payload);
    slot->state = State::kExposed;
  }
}

bool Reader::advance(Time now, Device::Outlook& outlook) {
  const bool was_stopped = std::exchange(is_stopped_, config_.device->must_await_resume());
  bool progressed = take_ended_reads();
  const bool may_read = !is_stopped_ && make_room_for_reads();
  bool can_go_on = false;
  std::list<Source> served;
  for (auto next = sources_.begin(); next != sources_.end();) {
    const auto source = next++;
    if (was_stopped) source->last_progress = now;  // time during a stop does not count
    if (may_read) progressed |= start_reads(*source);
    const bool has_delivered = deliver_piece(*source, now);
    progressed |= has_delivered;
    can_go_on |= has_delivered;
    if (source->has_failed || now >= deadline_of(*source)) {
      give_up(*source, now);
      progressed = can_go_on = true;  // its slots are free for the others
    }
    if (source->receives.empty() && !source->trial) {
      sources_.erase(source);
    } else if (request_pieces(*source, now)) {
      served.splice(served.end(), sources_, source);
      progressed = true;
    }
  }
  sources_.splice(sources_.end(), served);
  progressed |= release_unwanted();
  outlook.can_go_on |= can_go_on && !sources_.empty();
  outlook.is_waiting |= count(State::kReading) > 0 || (may_read && count(State::kExposed) > 0);
  return progressed;
}

bool Reader::take_ended_reads() {
  bool has_taken = false;
  while (const std::optional<Device::EndedRead> ended = config_.device->take_ended_read()) {
    Slot& slot = slots_.at(ended->slot);
    has_taken = true;
    if (slot.state == State::kAbandoned) {
      SLUICE_MARK("rdma: a read ended after it had been given up");
      slot.state = State::kFree;
      continue;
    }
    SLUICE_CHECK(slot.state == State::kReading);
    slot.state = ended->has_succeeded ? State::kLanded : State::kFailed;
    if (!ended->has_succeeded) {
      SLUICE_MARK("rdma: a read failed");
      std::ranges::find(sources_, slot.peer, &Source::peer)->has_failed = true;
    }
  }
  return has_taken;
}

// Reads that never end would in time own all the slots, and the only way to be rid of them is to
// drop all reads. So that no sound one is among those, none starts until then.
bool Reader::make_room_for_reads() {
  if (2 * count(State::kAbandoned) < slots_.size()) return true;
  if (count(State::kReading) > 0) return false;
  SLUICE_MARK("rdma: abandoned reads were dropped");
  config_.device->drop_reads();
  for (Slot& slot : slots_) {
    if (slot.state == State::kAbandoned) slot.state = State::kFree;
  }
  return true;
}

bool Reader::start_reads(Source& source) {
  bool has_started = false;
  for (Slot* slot : source.pieces) {
    if (slot->state != State::kExposed) continue;
    // Tagging or copying a piece takes long enough for a stop to begin meanwhile.
    is_stopped_ = is_stopped_ || config_.device->must_await_resume();
    if (is_stopped_ || source.has_failed) break;
    const Device::Start start =
        config_.device->read(index_of(*slot), slot->peer, slot->exposed.region, slot->bytes);
    if (start != Device::Start::kStarted) {
      source.has_failed = start == Device::Start::kFailed;
      break;
    }
    slot->state = State::kReading;
    has_started = true;
  }
  return has_started;
}

// The sender is told first. It must have heard of every piece when the receive releases the send.
bool Reader::deliver_piece(Source& source, Time now) {
  if (source.pieces.empty()) return false;
  Slot& slot = *source.pieces.front();
  if (slot.state != State::kLanded || !release(slot)) return false;
  source.pieces.pop_front();
  slot.state = State::kFree;
  if (source.trial) {
    end_trial(source, slot);
    return true;
  }
  ReceiveRequest& receive = *source.receives.front();
  if (!copy_and_check(slot, receive)) {
    SLUICE_MARK("rdma: a piece was damaged");
    source.has_failed = true;
    return true;
  }
  receive.arrived_bytes += slot.bytes;
  counters_.bulk_bytes_by_libfabric += slot.bytes;
  source.last_progress = now;
  health_.on_data(source.peer);
  if (receive.arrived_bytes == receive.pulled_bytes) {
    owner_.on_fetch_ended(source.receives.pop_front());
  }
  return true;
}

void Reader::end_trial(Source& source, const Slot& slot) {
  source.trial.reset();
  scratch_.resize(config_.limits.piece_bytes);
  source.has_failed = !copy_and_open(slot, Bytes(scratch_).first(slot.bytes));
  if (source.has_failed) return;
  SLUICE_MARK("rdma: the fabric passed a trial");
  health_.on_trial_passed(source.peer);
}

bool Reader::copy_and_check(const Slot& slot, ReceiveRequest& receive) {
  const Buffer& buffer = receive.buffer;
  const bool is_in_place = receive.takes_unchecked_bytes();
  if (!is_in_place) scratch_.resize(config_.limits.piece_bytes);
  const Bytes copy{is_in_place ? buffer.base + receive.arrived_bytes : scratch_.data(), slot.bytes};
  if (!copy_and_open(slot, copy)) return false;
  if (!is_in_place) buffer.write(receive.arrived_bytes, copy);
  return true;
}

// It is the copy that is opened, because the device could still change the slot meanwhile.
bool Reader::copy_and_open(const Slot& slot, Bytes copy) const {
  std::memcpy(copy.data(), config_.device->landing_slot(index_of(slot)).data(), copy.size());
  const ExposedPiece& piece = slot.exposed;
  return cipher_of_pieces(config_, slot.peer, piece.incarnation)
      .open(piece.position, copy, piece.tag, copy)
      .has_value();
}

bool Reader::request_pieces(Source& source, Time now) {
  if (source.trial) return source.pieces.empty() && request(source, *source.trial, 0, {}, now);
  bool has_requested = false;
  while (source.unrequested && source.pieces.size() < config_.limits.slots_per_peer) {
    const ReceiveRequest& receive = *source.unrequested;
    const PieceRequest part{source.requested_bytes,
                            std::min<std::uint64_t>(config_.limits.piece_bytes,
                                                    receive.pulled_bytes - source.requested_bytes)};
    if (!request(source, receive.matched.context, receive.id, part, now)) break;
    source.requested_bytes += part.bytes;
    if (source.requested_bytes == receive.pulled_bytes) {
      source.unrequested = ReceiveList::next(receive);
      source.requested_bytes = 0;
    }
    has_requested = true;
  }
  return has_requested;
}

bool Reader::request(Source& source, ContextId context, std::uint32_t id, const PieceRequest& part,
                     Time now) {
  const auto slot = std::ranges::find(slots_, State::kFree, &Slot::state);
  if (slot == slots_.end()) {
    SLUICE_MARK("rdma: a receive waited for a slot");
    return false;
  }
  const PacketHeader header{.kind = PacketKind::kExpose,
                            .urgency = Urgency::kUrgent,
                            .destination = source.peer,
                            .context = context,
                            .id = id,
                            .amount = ++last_serial_};
  if (!owner_.send_packet(header, std::as_bytes(std::span(&part, 1)))) return false;
  const std::size_t bytes =
      source.trial ? bulk::trial_filler(config_.limits.piece_bytes).size() : part.bytes;
  *slot = {State::kRequested, source.peer, context, header.amount, bytes};
  if (source.pieces.empty()) source.last_progress = now;
  source.pieces.push_back(&*slot);
  return true;
}

bool Reader::release_unwanted() {
  bool has_released = false;
  for (; !failed_trials_.empty(); failed_trials_.pop_back()) {
    if (!release(failed_trials_.back())) return has_released;
    has_released = true;
  }
  if (!has_unwanted_) return has_released;
  for (Slot& slot : slots_) {
    if (slot.state != State::kUnwanted) continue;
    if (!release(slot)) return has_released;
    slot.state = State::kFree;
    has_released = true;
  }
  has_unwanted_ = false;
  return has_released;
}

// For a piece of a message, this promises that no read of it is under way, or ever will be.
bool Reader::release(const Slot& slot) {
  return owner_.send_packet({.kind = PacketKind::kConceal,
                             .urgency = Urgency::kUrgent,
                             .destination = slot.peer,
                             .context = slot.context,
                             .amount = slot.serial},
                            {});
}

// After an error, the sender's side of the read may still be running. So a failed piece is not
// released, any more than an abandoned one. A trial's piece is, because the filler may be read at
// any time, and because no send will complete and so free the piece's place.
void Reader::give_up(Source& source, Time now) {
  const bool was_on_trial = std::exchange(source.trial, std::nullopt).has_value();
  if (source.has_failed) {
    health_.on_error(source.peer, now);
  } else if (source.pieces.front()->state == State::kRequested) {
    SLUICE_MARK("rdma: a sender did not answer");
    health_.on_error(source.peer, now);
  } else if (was_on_trial) {
    health_.on_silent_trial(source.peer, now);
  } else {
    SLUICE_MARK("rdma: the fabric fell silent");
    health_.on_silent_message(source.peer, now);
  }
  for (Slot* slot : source.pieces) {
    if (was_on_trial && (slot->state == State::kReading || slot->state == State::kFailed)) {
      failed_trials_.push_back(*slot);
    }
    slot->state = slot->state == State::kReading  ? State::kAbandoned
                  : slot->state == State::kFailed ? State::kFree
                                                  : State::kUnwanted;
    has_unwanted_ |= slot->state == State::kUnwanted;
  }
  counters_.libfabric_fallbacks += source.receives.size();
  while (!source.receives.empty()) {
    ReceiveRequest& receive = source.receives.pop_front();
    receive.open_request = ReceiveRequest::kUnnumbered;
    if (!fallback_.fetch(receive, TcpPath::kKey)) owner_.on_fetch_ended(receive);
  }
}

Time Reader::deadline() const {
  Time earliest = kNever;
  for (const Source& source : sources_) earliest = std::min(earliest, deadline_of(source));
  return earliest;
}

// Waiting for a slot, for a resume or for room in the outbox is no fault of the peer or the fabric.
Time Reader::deadline_of(const Source& source) const {
  const bool awaits_peer =
      !is_stopped_ && !source.pieces.empty() && source.pieces.front()->state != State::kLanded;
  return awaits_peer ? source.last_progress + timing_.timeout : kNever;
}

std::size_t Reader::count(State state) const {
  return std::ranges::count(slots_, state, &Slot::state);
}

}  // namespace sluice::rdma
