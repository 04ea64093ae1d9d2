// Which held senders have which tags waiting, as far as their listings have told.
#pragma once

#include <map>
#include <set>

#include "protocol/rank/channel/channels.h"
#include "protocol/rank/channel/receiving/heap_allowance.h"

namespace sluice {

// Without it, a receive from any source would have to query every held sender for each new tag.
// A listing may name a tag that its sender no longer has, but never lacks one: the sender's notices
// add to it, or else void it. So a match is still made only from an offer.
//
// It knows the program's lane only. Its size has a limit, so a long backlog is listed only around
// the tag that was last asked for. Only Search changes it.
class BacklogIndex {
 public:
  explicit BacklogIndex(const EndpointConfig& config);

  void on_held(Channel& channel);
  void on_reopened(const Channel& channel);
  void on_listing(const Channel& channel, TagListing listing);
  void on_new_send(const Channel& channel, TagKey key);
  void void_listing(const Channel& channel);
  // A message with this tag has left the backlog.
  void on_gone(const Channel& channel, TagKey key);
  void on_no_match(const Channel& channel, const Pattern& pattern);
  // Listings cost time, which receives pay for. Else a random order could ask for one every time.
  void on_receive() { credit_ = std::min(credit_ + kCreditPerReceive, shared_limit_); }

  // How many tags the answer to a query for this pattern should list. 0 for no listing.
  std::uint16_t tags_to_ask_for(const Channel& channel, const Pattern& pattern) const;

  // Null if there is none.
  const TagListing* listing_of(const Channel& channel) const;
  static bool rules_out(const TagListing* listing, const Pattern& pattern);
  // The tags of the listing that lie in the range.
  static std::span<const TagCount> within(const TagListing& listing, const KeyRange& range);

  // These call visit() until it returns false, and then return false too. They pay no heed to the
  // pattern's source.
  using Visit = FunctionRef<bool(Channel&)>;
  // The senders that have listed a tag which fits, from that rank on and then round. For any tag,
  // they may come twice and in another order.
  bool visit_holders(const Pattern& pattern, RankId first, Visit visit) const;
  // The senders whose listings cannot tell. They may come twice.
  bool visit_unlisted(const Pattern& pattern, Visit visit) const;
  // Null unless just one sender has listed this tag.
  const Channel* sole_holder(const Pattern& pattern) const;
  // The held sender with this rank or the next, going round. There must be one.
  Channel& next_from(RankId first) const;
  std::size_t senders() const { return senders_.size(); }

 private:
  static constexpr std::size_t kCreditPerReceive = 8;

  struct Sender {
    Channel* channel = nullptr;
    std::optional<TagListing> listing{};
  };
  using Entry = std::pair<TagKey, RankId>;

  Sender* find(const Channel& channel);
  std::size_t shared_part(std::size_t tags) const { return tags - std::min(tags, own_limit_); }
  bool has_room_for(const Sender& sender, std::size_t tags);
  void replace(Sender& sender, std::optional<TagListing> listing);
  void erase(Sender& sender, std::span<const TagCount> tags);

  // Each sender may list so many tags. Those beyond come out of the shared limit.
  const std::size_t own_limit_;
  const std::size_t shared_limit_;
  const std::size_t most_in_a_packet_;
  std::size_t shared_ = 0;
  std::size_t credit_;
  HeapAllowance heap_;
  std::map<RankId, Sender> senders_;
  std::set<Entry> holders_;
  // The ends of the listings' ranges. A sender with no listing is in the first alone, at its end.
  std::set<Entry> least_, greatest_;
};

}  // namespace sluice
