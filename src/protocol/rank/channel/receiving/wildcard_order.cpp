#include "protocol/rank/channel/receiving/wildcard_order.h"

#include "base/mark.h"

namespace sluice {
namespace {

bool follows_lagging(const UnexpectedMessage& message) {
  return message.in_channel.previous && message.in_channel.previous->lags;
}

}  // namespace

void WildcardOrder::push_back_amid_lagging(UnexpectedMessage& message) {
  message.lags = follows_lagging(message);
  (message.lags ? lagging_ : prompt_).push_back(message);
  // Only now, since catching up may reach this very message. The oldest always lacks its data.
  ++arrivals_;
  while (lagging_.front() && arrivals_ - lagging_.front()->serial >= most_passing_) {
    SLUICE_MARK("receive: a message had been passed often enough");
    on_data(*lagging_.front());
  }
}

void WildcardOrder::await_data(UnexpectedMessage& message) {
  message.lacks_data = true;
  message.serial = arrivals_;
  if (message.lags) return;
  prompt_.erase(message);
  message.lags = true;
  lagging_.push_back(message);
}

void WildcardOrder::on_data(UnexpectedMessage& message) {
  message.lacks_data = false;
  if (message.lags && !follows_lagging(message)) catch_up_from(&message);
}

void WildcardOrder::erase_lagging(UnexpectedMessage& message) {
  leave_lagging(message);
  if (!follows_lagging(message)) catch_up_from(message.in_channel.next);
}

UnexpectedMessage* WildcardOrder::earliest_lagging_for(const Pattern& pattern) {
  UnexpectedMessage* const found = lagging_.earliest_for(pattern);
  if (!found) return nullptr;
  UnexpectedMessage* first = found;
  for (; follows_lagging(*first); first = first->in_channel.previous) first->lacks_data = false;
  on_data(*first);
  return found;
}

void WildcardOrder::leave_lagging(UnexpectedMessage& message) {
  lagging_.erase(message);
  message.lags = false;
}

void WildcardOrder::catch_up_from(UnexpectedMessage* first) {
  for (UnexpectedMessage* next = first; next && !next->lacks_data; next = next->in_channel.next) {
    SLUICE_MARK("receive: a message ceased to lag");
    leave_lagging(*next);
    prompt_.push_back(*next);
  }
}

}  // namespace sluice
