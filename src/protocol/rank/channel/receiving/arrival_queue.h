// One lane's messages in the pool, in the order of their arrival, for receives from any source.
#pragma once

#include <array>

#include "protocol/rank/base/requests.h"

namespace sluice {

// A pool may hold 250,000 messages that are wanted later, so a search must not walk past them each
// time. An index costs memory and time for each of them. So two aids of a fixed size come first:
// counts of the messages by a hash of their tags, which end most searches for an absent tag at
// once, and bookmarks that say how far the searches for the latest patterns have got. Those pass
// each message once for each bookmark. Patterns that keep changing use up that allowance of steps,
// and then the list's index takes over.
template <class Message, ListHook<Message> Message::*kHook>
class ArrivalQueueOf {
 public:
  void push_back(Message& message) {
    messages_.push_back(message);
    ++count_like(message.tag_key());
    steps_left_ += kBookmarks;
  }
  Message* front() const { return messages_.front(); }

  void erase(Message& message) {
    for (Bookmark& bookmark : bookmarks_) {
      if (bookmark.last_misfit == &message) bookmark.last_misfit = (message.*kHook).previous;
    }
    --count_like(message.tag_key());
    messages_.erase(message);
  }

  Message* earliest_for(const Pattern& pattern) {
    Message* const oldest = messages_.front();
    return !oldest || fits(pattern, *oldest) ? oldest : search(pattern);
  }

 private:
  using List = TaggedList<Message, kHook>;
  static constexpr std::size_t kBookmarks = 8;
  struct Bookmark {
    TagKey pattern;
    Message* last_misfit = nullptr;
  };

  static bool fits(const Pattern& pattern, const Message& message) {
    const auto [context, tag] = message.tag_key();
    return pattern.admits(context, tag);
  }

  [[gnu::noinline]] Message* search(const Pattern& pattern) {
    const TagKey key{pattern.context, pattern.tag};
    if (pattern.tag != kAnyTag && count_like(key) == 0) return nullptr;
    steps_left_ = std::min<std::uint64_t>(steps_left_, kBookmarks * messages_.size());
    Message*& last_misfit = bookmark_for(key).last_misfit;
    Message* message = last_misfit ? List::next(*last_misfit) : messages_.front();
    for (; message && !fits(pattern, *message); message = List::next(*message)) {
      if (steps_left_ == 0) return messages_.earliest_for(pattern);
      --steps_left_;
      last_misfit = message;
    }
    return message;
  }

  std::uint32_t& count_like(TagKey key) {
    const std::uint32_t hash = (key.first * 40'503 + key.second) * 2'654'435'761U;
    return counts_[hash >> 24];
  }

  Bookmark& bookmark_for(TagKey pattern) {
    auto* found = std::ranges::find(bookmarks_, pattern, &Bookmark::pattern);
    if (found == bookmarks_.end()) *--found = {pattern};
    std::rotate(bookmarks_.begin(), found, found + 1);
    return bookmarks_.front();
  }

  List messages_;
  std::uint64_t steps_left_ = 0;
  std::array<std::uint32_t, 256> counts_{};
  std::array<Bookmark, kBookmarks> bookmarks_;  // the latest first
};

using ArrivalQueue = ArrivalQueueOf<UnexpectedMessage, &UnexpectedMessage::in_lane>;

}  // namespace sluice
