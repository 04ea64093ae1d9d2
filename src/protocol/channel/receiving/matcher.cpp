#include "protocol/channel/receiving/matcher.h"

#include "base/mark.h"

namespace sluice {
namespace {

bool is_earlier(const Want& a, const Want& b) { return a.number < b.number; }

const Want* earliest_receive_in(WantList& wants, const Envelope& envelope) {
  const auto fits = [&](const Want& want) {
    return want.receive && want.pattern.admits(envelope.context, envelope.tag);
  };
  return wants.find({envelope.context, envelope.tag}, {envelope.context, kAnyTag}, fits,
                    is_earlier);
}

}  // namespace

static_assert(sizeof(ArrivedMessage) <= SlotArena::kHeadBytes);

WantList& Matcher::wants_of(RankId source, Lane lane) {
  return source == kAnySource ? wildcards_[index(lane)] : channels_.get(source, lane).in.wants;
}

WantList& Matcher::wants_like(const Pattern& pattern) {
  return wants_of(pattern.source, lane_of(pattern.context));
}

void Matcher::post(Want& want) {
  want.number = next_number_++;
  wants_like(want.pattern).push_back(want);
}

ReceiveRequest* Matcher::earliest_receive(Channel& from, const Envelope& envelope) {
  const Want* named = earliest_receive_in(from.in.wants, envelope);
  const Want* wildcard = earliest_receive_in(wildcards_[index(from.lane)], envelope);
  const auto is_later = [&](const Want& want) { return named && want.number > named->number; };
  if (wildcard && !is_later(*wildcard)) return wildcard->receive;
  return named ? named->receive : nullptr;
}

Want* Matcher::earliest_want(const Pattern& pattern) {
  const auto covers = [&](const Want& want) { return want.pattern.covers(pattern); };
  return wants_like(pattern).find({pattern.context, pattern.tag}, {pattern.context, kAnyTag},
                                  covers, is_earlier);
}

// The wants after that number are usually all of them or the last few.
Want* Matcher::first_after(RankId source, Lane lane, std::uint64_t number) {
  constexpr std::size_t kWantsPerLandmark = 32;
  const WantList& wants = wants_of(source, lane);
  if (wants.empty() || wants.front()->number > number) return wants.front();
  const auto landmark = landmarks_.upper_bound({source, lane, number});
  const bool has_landmark = landmark != landmarks_.upper_bound({source, lane, next_number_});
  Want* want = has_landmark ? landmark->second : wants.back();
  Want* first = nullptr;
  for (std::size_t passed = 1; want->number > number; want = want->hook.previous, ++passed) {
    first = want;
    if (passed % kWantsPerLandmark == 0) {
      SLUICE_MARK("search: left a landmark in a long list of wants");
      landmarks_.emplace(std::tuple(source, lane, want->number), want);
    }
  }
  return first;
}

void Matcher::drop_landmark(const Want& want) {
  landmarks_.erase({want.pattern.source, lane_of(want.pattern.context), want.number});
}

ArrivedMessage& Matcher::store(Channel& from, const Envelope& envelope, ConstBytes data) {
  const SlotIndex chain = pool_.allocate(data.size());
  pool_.for_each_piece(chain, data.size(), [&](std::uint64_t offset, Bytes piece) {
    std::memcpy(piece.data(), data.data() + offset, piece.size());
  });
  auto* message = new (pool_.head(chain)) ArrivedMessage{.envelope = envelope, .slots = chain};
  from.in.arrived.push_back(*message);
  arrivals_[index(from.lane)].push_back(*message);
  return *message;
}

ArrivedMessage* Matcher::earliest_arrival(const Pattern& pattern) {
  if (pattern.source == kAnySource) return earliest_from_any_source(pattern);
  return channels_.get(pattern.source, lane_of(pattern.context)).in.arrived.earliest_for(pattern);
}

ArrivedMessage* Matcher::earliest_from_any_source(const Pattern& pattern) {
  const std::size_t lane = index(lane_of(pattern.context));
  Bookmark& bookmark = bookmarks_[lane];
  if (bookmark.pattern.context != pattern.context || bookmark.pattern.tag != pattern.tag) {
    bookmark = {pattern};
  }
  ArrivedMessage* message =
      bookmark.last_misfit ? Arrivals::next(*bookmark.last_misfit) : arrivals_[lane].front();
  for (; message && !pattern.fits(message->envelope); message = Arrivals::next(*message)) {
    bookmark.last_misfit = message;
  }
  return message;
}

void Matcher::unlink(ArrivedMessage& message) {
  const Lane lane = lane_of(message.envelope.context);
  channels_.get(message.envelope.source, lane).in.arrived.erase(message);
  ArrivedMessage*& last_misfit = bookmarks_[index(lane)].last_misfit;
  if (last_misfit == &message) last_misfit = message.in_lane.previous;
  arrivals_[index(lane)].erase(message);
}

void Matcher::copy_out(const ArrivedMessage& message, const Buffer& buffer) const {
  pool_.for_each_piece(message.slots, std::min(message.envelope.bytes, buffer.bytes),
                       [&](std::uint64_t offset, Bytes piece) { buffer.write(offset, piece); });
}

}  // namespace sluice
