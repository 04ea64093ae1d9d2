// How a held sender tells its receiver which tags it has waiting.
#pragma once

#include <cstring>
#include <vector>

#include "protocol/common/packet.h"
#include "protocol/rank/base/tagged_list.h"

namespace sluice {

// So many messages have this context and tag, or are wished for.
struct TagCount {
  ContextId context = 0;
  Tag tag = 0;
  std::uint32_t count = 0;

  TagKey key() const { return {context, tag}; }
};

inline std::vector<TagCount> tag_counts_in(ConstBytes payload) {
  require_of_peer(payload.size() % sizeof(TagCount) == 0, "list of tags cut short");
  std::vector<TagCount> counts(payload.size() / sizeof(TagCount));
  if (!counts.empty()) std::memcpy(counts.data(), payload.data(), payload.size());
  return counts;
}

// Contexts and tags in one order, that of TagKey. Both ends belong to it.
struct KeyRange {
  static constexpr Tag kLeastTag = std::numeric_limits<Tag>::min();
  static constexpr Tag kGreatestTag = std::numeric_limits<Tag>::max();

  TagKey least{0, kLeastTag};
  TagKey greatest{std::numeric_limits<ContextId>::max(), kGreatestTag};

  // Those that the pattern admits.
  static KeyRange of(const Pattern& pattern) {
    const bool is_any = pattern.tag == kAnyTag;
    return {{pattern.context, is_any ? kLeastTag : pattern.tag},
            {pattern.context, is_any ? kGreatestTag : pattern.tag}};
  }
  void begin_after(TagKey key) {
    const auto [context, tag] = key;
    least = tag == kGreatestTag ? TagKey{context + 1, kLeastTag} : TagKey{context, tag + 1};
  }
  void end_before(TagKey key) {
    const auto [context, tag] = key;
    greatest = tag == kLeastTag ? TagKey{context - 1, kGreatestTag} : TagKey{context, tag - 1};
  }
  bool contains(TagKey key) const { return least <= key && key <= greatest; }
  bool contains(const KeyRange& other) const {
    return least <= other.least && other.greatest <= greatest;
  }
  bool operator==(const KeyRange&) const = default;
};

// All the tags within a range that a backlog has, in ascending order.
struct TagListing {
  // The sender counts no further, so that a flood of one tag costs it little.
  static constexpr std::uint32_t kMany = 16;

  KeyRange range;
  std::vector<TagCount> tags;

  PacketHeader header() const {
    return {.kind = PacketKind::kListing,
            .urgency = Urgency::kQuiet,
            .context = range.least.first,
            .tag = range.least.second,
            .sequence = range.greatest.first,
            .id = static_cast<std::uint32_t>(range.greatest.second)};
  }
};

inline TagListing listing_in(const PacketHeader& header, ConstBytes payload) {
  TagListing listing{{{header.context, header.tag}, {header.sequence, static_cast<Tag>(header.id)}},
                     tag_counts_in(payload)};
  const auto is_sound = [&](const TagCount& each) {
    return listing.range.contains(each.key()) && each.count > 0 && each.count <= TagListing::kMany;
  };
  require_of_peer(std::ranges::all_of(listing.tags, is_sound) &&
                      std::ranges::adjacent_find(listing.tags, std::greater_equal(),
                                                 &TagCount::key) == listing.tags.end(),
                  "malformed listing");
  return listing;
}

}  // namespace sluice
