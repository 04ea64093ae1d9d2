#include "floor/matcher.h"

#include <mpi.h>

#include <algorithm>
#include <cstring>

namespace bench::floor {
namespace {

// Collectives use negative tags.
bool fits(const Header& header, int source, int tag) {
  return (source == MPI_ANY_SOURCE || source == header.source) &&
         (tag == header.tag || (tag == MPI_ANY_TAG && header.tag >= 0));
}

}  // namespace

int Matcher::post(void* buffer, int source, int tag) {
  receives_.push_back({buffer, source, tag});
  ++open_receives_;
  const auto found = std::ranges::find_if(
      unexpected_, [&](const Unexpected& each) { return fits(each.header, source, tag); });
  if (found != unexpected_.end()) {
    complete(receives_.back(), found->header, found->payload);
    unexpected_.erase(found);
  }
  return static_cast<int>(receives_.size()) - 1;
}

bool Matcher::has_unexpected(int source, int tag) const {
  return std::ranges::any_of(
      unexpected_, [&](const Unexpected& each) { return fits(each.header, source, tag); });
}

bool Matcher::read_inbox() {
  std::vector<Message>& early = last_source_->early;
  const auto due = std::ranges::find(early, last_source_->next_number,
                                     [](const Message& each) { return each.header.number; });
  if (due != early.end()) {
    match(*due);
    early.erase(due);
    return true;
  }
  const Message* const message = memory_.inbox.front();
  if (!message) return false;
  last_source_ = &sources_[message->header.source];
  if (message->header.number == last_source_->next_number) {
    match(*message);
  } else {
    last_source_->early.push_back(*message);
  }
  memory_.inbox.pop();
  return true;
}

void Matcher::match(const Message& message) {
  const ConstBytes payload = message.payload();
  const auto receive = std::ranges::find_if(receives_, [&](const Receive& each) {
    return !each.matched && fits(message.header, each.source, each.tag);
  });
  if (receive == receives_.end()) {
    unexpected_.push_back({message.header, {payload.begin(), payload.end()}});
  } else {
    complete(*receive, message.header, payload);
  }
  ++sources_[message.header.source].next_number;
  if (message.block) --message.block->users;
}

void Matcher::complete(Receive& receive, const Header& header, ConstBytes payload) {
  std::memcpy(receive.buffer, payload.data(), payload.size());
  receive.matched = header;
  --open_receives_;
}

}  // namespace bench::floor
