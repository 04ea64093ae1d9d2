#include "protocol/rank/channel/receiving/prefetcher.h"

#include "base/mark.h"

namespace sluice {
namespace {

// It bounds the lists that a packet may have to search, at both ends.
constexpr std::size_t kMostFetched = 4096;

}  // namespace

Prefetcher::Prefetcher(const EndpointConfig& config, Port& port, Matcher& matcher,
                       Channels& channels, Delivery& delivery, CollectorRole& role,
                       RankCounters& counters)
    : limits_(config.collector),
      least_bulk_bytes_(config.bulk.least_bytes),
      port_(port),
      pool_(matcher.pool()),
      order_(matcher.order_of_results()),
      channels_(channels),
      delivery_(delivery),
      role_(role),
      counters_(counters) {
  static_assert(sizeof(Data) <= SlotArena::kHeadBytes);
  static_assert(SlotArena::kHeadBytes + sizeof(Entry) <= SlotArena::kSlotBytes);
}

Prefetcher::~Prefetcher() {
  while (!cache_.empty()) cache_.pop_front().~Data();
}

Prefetcher::Entry& Prefetcher::entry_of(UnexpectedMessage& message) {
  return *reinterpret_cast<Entry*>(reinterpret_cast<std::byte*>(&message) + SlotArena::kHeadBytes);
}

void Prefetcher::join_line(Entry& entry, bool is_first) {
  const RankId source = entry.message.envelope.source;
  auto& waiting = senders_[source].waiting;
  if (waiting.empty()) waiting_senders_.insert(source);
  waiting.insert_before(is_first ? waiting.front() : nullptr, entry);
  line_.insert_before(is_first ? line_.front() : nullptr, entry);
}

void Prefetcher::leave_line(Entry& entry) {
  const RankId source = entry.message.envelope.source;
  auto& waiting = senders_.at(source).waiting;
  waiting.erase(entry);
  line_.erase(entry);
  if (waiting.empty()) waiting_senders_.erase(source);
}

void Prefetcher::forget_if_idle(RankId sender) {
  const auto found = senders_.find(sender);
  if (found == senders_.end()) return;
  const auto& [waiting, due, arriving, receives, lead] = found->second;
  if (waiting.empty() && due.empty() && arriving.empty() && receives.empty() && !lead)
    senders_.erase(found);
}

// The margin is for the short messages that come meanwhile, which would otherwise push data out.
std::uint64_t Prefetcher::slots_to_fetch(std::uint64_t bytes) const {
  return SlotArena::slots_for(bytes) + pool_.capacity() / 16;
}

bool Prefetcher::has_room_for(std::uint64_t bytes) const {
  return slots_to_fetch(bytes) <= pool_.unallocated();
}

Prefetcher::Data& Prefetcher::allocate(RankId sender, std::uint32_t id, std::uint64_t bytes) {
  const SlotIndex slots = pool_.allocate_spare(bytes);
  Data* const data = new (pool_.head(slots)) Data{sender, id, bytes, slots};
  cache_.push_back(*data);
  return *data;
}

template <class Visit>
void Prefetcher::for_each_room(const Data& data, std::uint64_t begin, std::uint64_t end,
                               Visit visit) const {
  if (begin >= end) return;
  pool_.for_each_piece(data.slots, end, [&](std::uint64_t at, Bytes room) {
    const std::uint64_t from = std::max(at, begin);
    if (from < at + room.size()) visit(from, room.subspan(from - at));
  });
}

void Prefetcher::append(Data& data, ConstBytes piece) {
  require_of_peer(piece.size() <= data.bytes - data.arrived_bytes, "data beyond its message");
  const std::uint64_t begin = data.arrived_bytes;
  data.arrived_bytes += piece.size();
  if (port_.pin(piece)) return data.pinned.push_front({begin, piece});
  for_each_room(data, begin, data.arrived_bytes, [&](std::uint64_t at, Bytes room) {
    std::memcpy(room.data(), piece.data() + (at - begin), room.size());
  });
}

void Prefetcher::copy_out(const Data& data, ReceiveRequest& receive) const {
  receive.arrived_bytes = std::min(data.arrived_bytes, receive.pulled_bytes);
  receive.sender_has_copy = data.sender_has_copy;
  const auto write = [&](std::uint64_t at, ConstBytes piece) { receive.buffer.write(at, piece); };
  std::uint64_t end = receive.arrived_bytes;
  for (const auto& [offset, bytes] : data.pinned) {
    if (offset >= end) continue;
    for_each_room(data, offset + bytes.size(), end, write);
    write(offset, bytes.first(std::min<std::uint64_t>(bytes.size(), end - offset)));
    end = offset;
  }
  for_each_room(data, 0, end, write);
}

void Prefetcher::free(Data& data) {
  if (data.of_sender.linked) {
    Sender& sender = senders_.at(data.sender);
    (data.is_requested ? sender.arriving : sender.due).erase(data);
    if (!data.is_requested) --requests_due_;
    bytes_being_fetched_ -= data.bytes;
  }
  if (data.entry) data.entry->data = nullptr;
  cache_.erase(data);
  for (const Pinned& piece : data.pinned) port_.unpin(piece.bytes);
  pool_.release_spare(data.slots);
  data.~Data();
}

void Prefetcher::drop(Data& data) {
  SLUICE_MARK("prefetch: data gave way to a message");
  const RankId sender = data.sender;
  Entry* const entry = data.entry;
  if (!entry) return drop_lead(sender);
  counters_.bytes_resent += data.arrived_bytes;
  if (!data.is_requested) on_wasted(data.arrived_bytes);
  free(data);
  if (entry->may_fetch) join_line(*entry, true);
  forget_if_idle(sender);
}

// While a receive waits for data that was not sent unasked, all else piles up. Having the senders
// ask would only make more receives wait so, and waste again.
void Prefetcher::on_wasted(std::uint64_t unasked_bytes) {
  if (!delivery_.awaits_data()) role_.on_data_wasted(unasked_bytes);
}

void Prefetcher::count(RankId sender, std::uint64_t bytes) {
  if (bytes >= least_bulk_bytes_ && !port_.is_local(sender)) counters_.bulk_bytes_by_agent += bytes;
}

void Prefetcher::on_lead(const PacketHeader& header, ConstBytes data) {
  const std::uint64_t message_bytes = header.sequence;
  if (header.amount == 0) {
    drop_lead(header.source);  // of a message that was cancelled
    if (has_room_for(message_bytes))
      senders_[header.source].lead = &allocate(header.source, header.id, message_bytes);
  }
  const auto found = senders_.find(header.source);
  Data* const lead = found == senders_.end() ? nullptr : found->second.lead;
  if (!lead) {
    counters_.bytes_resent += data.size();
    return;
  }
  require_of_peer(header.id == lead->id && header.amount == lead->arrived_bytes,
                  "lead out of order");
  lead->sender_has_copy = header.has(kFromCopy);
  append(*lead, data);
}

void Prefetcher::drop_lead(RankId sender, std::uint32_t id) {
  const auto found = senders_.find(sender);
  if (found == senders_.end() || !found->second.lead || (id != 0 && found->second.lead->id != id))
    return;
  Data& lead = *std::exchange(found->second.lead, nullptr);
  counters_.bytes_resent += lead.arrived_bytes;
  free(lead);
  forget_if_idle(sender);
}

// Null if it has been dropped, or if there was none.
Prefetcher::Data* Prefetcher::take_lead(RankId sender, std::uint32_t id, std::uint64_t bytes,
                                        std::uint64_t lead_bytes) {
  const auto found = senders_.find(sender);
  if (lead_bytes == 0 || found == senders_.end() || !found->second.lead) return nullptr;
  Data* const lead = std::exchange(found->second.lead, nullptr);
  require_of_peer(lead->id == id && lead->bytes == bytes && lead->arrived_bytes == lead_bytes,
                  "envelope that does not fit its lead");
  forget_if_idle(sender);
  return lead;
}

bool Prefetcher::deliver_unasked(ReceiveRequest& receive, const PacketHeader& header,
                                 ConstBytes end) {
  const Envelope envelope = header.envelope();
  const std::uint64_t lead_bytes = envelope.bytes - end.size();
  Data* const lead = take_lead(envelope.source, header.id, envelope.bytes, lead_bytes);
  if (!lead && lead_bytes > 0) {
    SLUICE_MARK("prefetch: a matched message had lost its lead");
    counters_.bytes_resent += end.size();
    on_wasted(envelope.bytes);
    return false;
  }
  delivery_.begin_fetch(receive, envelope, header.id);
  if (lead) {
    copy_out(*lead, receive);
    free(*lead);
  }
  receive.buffer.write(lead_bytes, end.first(receive.pulled_bytes - receive.arrived_bytes));
  receive.arrived_bytes = receive.pulled_bytes;
  count(envelope.source, receive.pulled_bytes);
  delivery_.on_fetch_ended(receive);
  return true;
}

void Prefetcher::on_stored(UnexpectedMessage& message, ConstBytes end, bool may_fetch) {
  const Envelope& envelope = message.envelope;
  Entry& entry = *new (&entry_of(message)) Entry{message};
  entry.may_fetch = may_fetch && may_be_result(envelope.context) && envelope.bytes > 0 &&
                    envelope.bytes <= limits_.longest_prefetched &&
                    SlotArena::slots_for(envelope.bytes) <= pool_.capacity() / 2 &&
                    !port_.is_local(envelope.source);
  if (!end.empty()) {
    const std::uint64_t lead_bytes = envelope.bytes - end.size();
    entry.data = take_lead(envelope.source, message.id, envelope.bytes, lead_bytes);
    if (lead_bytes == 0 && has_room_for(envelope.bytes))
      entry.data = &allocate(envelope.source, message.id, envelope.bytes);
    if (entry.data) {
      entry.data->entry = &entry;
      return append(*entry.data, end);
    }
    SLUICE_MARK("prefetch: no room for unasked data");
    counters_.bytes_resent += end.size();
    on_wasted(envelope.bytes);
  }
  if (!entry.may_fetch) return;
  join_line(entry, false);
  // While messages fill the pool, no wait would bring its data.
  const bool will_have_room = slots_to_fetch(envelope.bytes) <= pool_.free();
  if (role_.is_collector() && will_have_room) order_.await_data(message);
}

bool Prefetcher::deliver(ReceiveRequest& receive, UnexpectedMessage& message) {
  const Envelope& envelope = message.envelope;
  const Data* const data = entry_of(message).data;
  receive.open_request = entry_of(message).open_request;
  if (!data || (!data->is_requested && data->arrived_bytes == 0)) {
    next_by_rank_ = envelope.source;  // the guess of what comes next was wrong
    fetched_of_next_ = 1;
    return false;
  }
  delivery_.begin_fetch(receive, envelope, message.id);
  copy_out(*data, receive);
  count(envelope.source, receive.pulled_bytes);
  if (receive.arrived_bytes == receive.pulled_bytes) {
    delivery_.on_fetch_ended(receive);
  } else {
    SLUICE_MARK("prefetch: a receive took over data that was on its way");
    senders_.at(envelope.source).receives.push_back(receive);
  }
  return true;
}

void Prefetcher::on_leaving(UnexpectedMessage& message) {
  Entry& entry = entry_of(message);
  if (entry.in_line.linked) leave_line(entry);
  if (entry.data) free(*entry.data);
  forget_if_idle(message.envelope.source);
}

// As far ahead as the pool allows, since a sender may have to wait for a core.
void Prefetcher::fetch_more() {
  if (!role_.uses_wildcards()) return fetch_by_rank();
  while (!line_.empty() && fetch(*line_.front())) {
  }
}

// The senders are taken to be visited in the order of their ranks, each for as long as the last.
void Prefetcher::fetch_by_rank() {
  while (!line_.empty()) {
    const bool ascends = habits_.ascends();
    auto next = waiting_senders_.lower_bound(next_by_rank_ + (ascends ? 0 : 1));
    if (next == (ascends ? waiting_senders_.end() : waiting_senders_.begin()))
      next = ascends ? waiting_senders_.begin() : waiting_senders_.end();
    const RankId sender = ascends ? *next : *std::prev(next);
    if (std::exchange(next_by_rank_, sender) != sender) fetched_of_next_ = 0;
    if (fetched_of_next_ < std::max<std::uint64_t>(habits_.visit(), 1)) {
      if (!fetch(*senders_.at(sender).waiting.front())) return;
      ++fetched_of_next_;
    } else {
      next_by_rank_ += ascends ? 1 : -1;
      fetched_of_next_ = 0;
    }
  }
}

bool Prefetcher::fetch(Entry& entry) {
  const Envelope& envelope = entry.message.envelope;
  if (cache_.size() >= kMostFetched || !has_room_for(envelope.bytes)) return false;
  // The rest of the free room is for what comes unasked.
  if (bytes_being_fetched_ > limits_.bytes_ahead ||
      SlotArena::slots_for(bytes_being_fetched_) > pool_.capacity() / 2) {
    return false;
  }
  bytes_being_fetched_ += envelope.bytes;
  leave_line(entry);
  entry.data = &allocate(envelope.source, entry.message.id, envelope.bytes);
  entry.data->entry = &entry;
  senders_.at(envelope.source).due.push_back(*entry.data);
  ++requests_due_;
  channels_.note_output(channels_.get(envelope.source, Lane::kProgram));
  return true;
}

bool Prefetcher::send_requests(Channel& channel) {
  const auto found = senders_.find(channel.peer);
  if (channel.lane != Lane::kProgram || found == senders_.end()) return true;
  Sender& sender = found->second;
  while (Data* const data = sender.due.front()) {
    const PacketHeader request{.kind = PacketKind::kFetch,
                               .flags = flags_of(role_.invitation(false)),
                               .urgency = Urgency::kUrgent,
                               .tag = static_cast<Tag>(data->entry->fetches + 1),
                               .id = data->id};
    if (!channels_.send(channel, request)) return false;
    data->entry->open_request = ++data->entry->fetches;
    --requests_due_;
    data->is_requested = true;
    sender.arriving.push_back(sender.due.pop_front());
  }
  return true;
}

// Each request is answered with the whole message. After a drop, the answer to an earlier request
// may still be coming. So a piece is taken just if it is the one that is missing next.
void Prefetcher::on_fetched(const PacketHeader& header, ConstBytes data) {
  const auto is_next = [&](const auto& one) {
    return one.id == header.id && one.arrived_bytes == header.amount;
  };
  const auto close_if_answered = [&](std::uint32_t& open_request) {
    if (header.bytes_to_follow(data.size()) == 0 && std::cmp_equal(open_request, header.tag))
      open_request = 0;
  };
  const auto found = senders_.find(header.source);
  Sender* const sender = found == senders_.end() ? nullptr : &found->second;
  if (ReceiveRequest* const receive = sender ? sender->receives.find(is_next) : nullptr) {
    const ConstBytes wanted =
        data.first(std::min<std::uint64_t>(data.size(), receive->pulled_bytes - header.amount));
    receive->buffer.write(header.amount, wanted);
    receive->arrived_bytes += wanted.size();
    if (receive->arrived_bytes < receive->pulled_bytes) return;
    close_if_answered(receive->open_request);
    sender->receives.erase(*receive);
    delivery_.on_fetch_ended(*receive);
  } else if (Data* const cached = sender ? sender->arriving.find(is_next) : nullptr) {
    cached->sender_has_copy = header.has(kFromCopy);
    append(*cached, data);
    if (cached->arrived_bytes < cached->bytes) return;
    close_if_answered(cached->entry->open_request);
    sender->arriving.erase(*cached);
    bytes_being_fetched_ -= cached->bytes;
    order_.on_data(cached->entry->message);
  } else {
    SLUICE_MARK("prefetch: data came after its room was gone");
    counters_.bytes_resent += data.size();
  }
  forget_if_idle(header.source);
}

}  // namespace sluice
