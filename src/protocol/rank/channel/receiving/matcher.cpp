#include "protocol/rank/channel/receiving/matcher.h"

#include "base/mark.h"

namespace sluice {
namespace {

bool is_earlier(const PostedEntry& a, const PostedEntry& b) { return a.number < b.number; }

[[gnu::always_inline]] inline const PostedEntry* earliest_receive_in(PostedQueue& posted,
                                                                     const Envelope& envelope) {
  const auto fits = [context = envelope.context, tag = envelope.tag](const PostedEntry& entry) {
    return entry.pattern.admits(context, tag) && entry.receive;
  };
  return posted.find({envelope.context, envelope.tag}, {envelope.context, kAnyTag}, fits,
                     is_earlier);
}

}  // namespace

static_assert(sizeof(UnexpectedMessage) <= SlotArena::kHeadBytes);

PostedQueue& Matcher::queue_of(RankId source, Lane lane) {
  return source == kAnySource ? wildcards_[index(lane)]
                              : channels_.get(source, lane).in.queues.posted_;
}

PostedQueue& Matcher::queue_for(const Pattern& pattern) {
  return queue_of(pattern.source, lane_of(pattern.context));
}

void Matcher::post(PostedEntry& entry) {
  entry.number = next_number_++;
  entry.has_wish = false;
  queue_for(entry.pattern).push_back(entry);
  count(entry, 1);
}

ReceiveRequest* Matcher::earliest_receive(Channel& from, const Envelope& envelope) {
  const PostedEntry* named = earliest_receive_in(from.in.queues.posted_, envelope);
  const PostedEntry* wildcard = earliest_receive_in(wildcards_[index(from.lane)], envelope);
  const auto is_later = [&](const PostedEntry& entry) {
    return named && entry.number > named->number;
  };
  if (wildcard && !is_later(*wildcard)) return wildcard->receive;
  return named ? named->receive : nullptr;
}

ReceiveRequest* Matcher::receive_aimed_at(Channel& from, std::uint32_t id) {
  const PostedEntry* const entry = from.in.queues.posted_.find_named(id);
  return entry ? entry->receive : nullptr;
}

PostedEntry* Matcher::earliest_entry(const Pattern& pattern) {
  const auto covers = [&](const PostedEntry& entry) { return entry.pattern.covers(pattern); };
  return queue_for(pattern).find({pattern.context, pattern.tag}, {pattern.context, kAnyTag}, covers,
                                 is_earlier);
}

// The entries after that number are usually all of them or the last few.
PostedEntry* Matcher::first_after(RankId source, Lane lane, std::uint64_t number) {
  constexpr std::size_t kEntriesPerLandmark = 32;
  const PostedQueue& posted = queue_of(source, lane);
  if (posted.empty() || posted.front()->number > number) return posted.front();
  const auto landmark = landmarks_.upper_bound({source, lane, number});
  const bool has_landmark = landmark != landmarks_.upper_bound({source, lane, next_number_});
  PostedEntry* entry = has_landmark ? landmark->second : posted.back();
  PostedEntry* first = nullptr;
  for (std::size_t passed = 1; entry->number > number; entry = entry->hook.previous, ++passed) {
    first = entry;
    if (passed % kEntriesPerLandmark == 0) {
      SLUICE_MARK("search: left a landmark in a long posted queue");
      landmarks_.emplace(std::tuple(source, lane, entry->number), entry);
    }
  }
  return first;
}

void Matcher::drop_landmark(const PostedEntry& entry) {
  landmarks_.erase({entry.pattern.source, lane_of(entry.pattern.context), entry.number});
}

UnexpectedMessage& Matcher::store(Channel& from, const Envelope& envelope, ConstBytes data) {
  const SlotIndex chain = pool_.allocate(data.size());
  auto* message = new (pool_.head(chain)) UnexpectedMessage{.envelope = envelope, .slots = chain};
  payloads_.put(*message, data);
  from.in.queues.unexpected_.push_back(*message);
  ++from.in.queues.stock_;
  unexpected_[index(from.lane)].push_back(*message);
  return *message;
}

UnexpectedMessage* Matcher::earliest_unexpected(const Pattern& pattern) {
  const Lane lane = lane_of(pattern.context);
  if (pattern.source == kAnySource) return unexpected_[index(lane)].earliest_for(pattern);
  return channels_.get(pattern.source, lane).in.queues.unexpected_.earliest_for(pattern);
}

bool Matcher::has_unexpected(const Pattern& pattern) {
  if (pattern.source != kAnySource) return earliest_unexpected(pattern) != nullptr;
  return unexpected_[index(lane_of(pattern.context))].has(pattern);
}

UnexpectedMessage* Matcher::find_unexpected(Channel& from, std::uint32_t id, std::uint64_t serial) {
  return from.in.queues.unexpected_.find_named(UnexpectedMessage::name_for(id, serial));
}

void Matcher::unlink(UnexpectedMessage& message) {
  const Lane lane = lane_of(message.envelope.context);
  MatchQueues& queues = channels_.get(message.envelope.source, lane).in.queues;
  if (!sightings_.empty()) [[unlikely]] {
    // A cancel may remove a later message than the one that a probe has reported.
    const Envelope& gone = message.envelope;
    if (earliest_unexpected({gone.source, gone.context, gone.tag}) == &message) {
      sightings_.forget(gone);
    }
  }
  if (queues.unexpected_.front() == &message) queues.stock_ = queues.unexpected_.size();
  if (queues.stock_ > 0) --queues.stock_;
  unexpected_[index(lane)].erase(message);
  queues.unexpected_.erase(message);
}

void Matcher::prefetch(const UnexpectedMessage& message) const {
  __builtin_prefetch(message.in_lane.next);
  __builtin_prefetch(message.in_channel.next);
  if (message.id == 0) payloads_.prefetch(message);
}

}  // namespace sluice
