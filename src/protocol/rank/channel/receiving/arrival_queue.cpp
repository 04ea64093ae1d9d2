#include "protocol/rank/channel/receiving/arrival_queue.h"

namespace sluice {

void ArrivalQueue::erase(UnexpectedMessage& message) {
  for (Bookmark& bookmark : bookmarks_) {
    if (bookmark.last_misfit == &message) bookmark.last_misfit = message.in_lane.previous;
  }
  --count_like(message.tag_key());
  messages_.erase(message);
}

UnexpectedMessage* ArrivalQueue::earliest_for(const Pattern& pattern) {
  UnexpectedMessage* message = messages_.front();
  if (!message || pattern.fits(message->envelope)) return message;
  const TagKey key{pattern.context, pattern.tag};
  if (pattern.tag != kAnyTag && count_like(key) == 0) return nullptr;
  UnexpectedMessage*& last_misfit = bookmark_for(key).last_misfit;
  if (last_misfit) message = List::next(*last_misfit);
  for (; message && !pattern.fits(message->envelope); message = List::next(*message)) {
    last_misfit = message;
  }
  return message;
}

ArrivalQueue::Bookmark& ArrivalQueue::bookmark_for(TagKey pattern) {
  auto* found = std::ranges::find(bookmarks_, pattern, &Bookmark::pattern);
  if (found == bookmarks_.end()) *--found = {pattern};
  std::rotate(bookmarks_.begin(), found, found + 1);
  return bookmarks_.front();
}

}  // namespace sluice
