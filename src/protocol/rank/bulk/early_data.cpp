#include "protocol/rank/bulk/early_data.h"

#include <algorithm>

#include "base/mark.h"

namespace sluice::bulk {
namespace {

auto named(RankId peer, std::uint32_t id) {
  return [=](const EarlyData::Entry& entry) { return entry.peer == peer && entry.id == id; };
}

}  // namespace

// The lowest gap that is long enough is taken, which keeps the memory in use small and warm.
Bytes EarlyData::add(Entry entry, std::size_t bytes) {
  if (!memory_) memory_.reset(new (std::nothrow) std::byte[limits_.early_bytes]);
  if (!memory_) return {};
  std::byte* gap = memory_.get();
  const auto fits_before = [&](const std::byte* end) {
    return static_cast<std::size_t>(end - gap) >= bytes;
  };
  auto next = entries_.begin();
  for (; next != entries_.end() && !fits_before(next->data.data()); ++next) {
    gap = next->data.data() + next->data.size();
  }
  if (!fits_before(memory_.get() + limits_.early_bytes)) {
    SLUICE_MARK("push: no room for early data");
    return {};
  }
  entry.data = {gap, bytes};
  return entries_.insert(next, entry)->data;
}

bool EarlyData::on_arrived(RankId peer, std::uint32_t id, Time now) {
  const auto entry = std::ranges::find_if(entries_, named(peer, id));
  if (entry != entries_.end()) entry->expires = now + limits_.early_lifetime;
  return entry != entries_.end();
}

const EarlyData::Entry* EarlyData::find(RankId peer, std::uint32_t id, Time now) const {
  const auto entry = std::ranges::find_if(entries_, named(peer, id));
  const bool is_good = entry != entries_.end() && entry->expires != kNever && now < entry->expires;
  return is_good ? &*entry : nullptr;
}

void EarlyData::remove(RankId peer, std::uint32_t id) { std::erase_if(entries_, named(peer, id)); }

void EarlyData::expire(Time now) {
  std::erase_if(entries_, [&](const Entry& entry) { return now >= entry.expires; });
}

Time EarlyData::deadline() const {
  return entries_.empty() ? kNever : std::ranges::min(entries_, {}, &Entry::expires).expires;
}

}  // namespace sluice::bulk
