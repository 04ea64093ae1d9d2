#include "protocol/rank/channel/channels.h"

#include "base/mark.h"

namespace sluice {

bool Channel::is_idle() const {
  return pins == 0 && !with_output.linked && in.is_idle() && out.is_idle();
}

void Channels::make(RankId peer, Lane lane) {
  const std::size_t index = index_of(peer, lane);
  const auto retired = retired_.find(index);
  const Counts counts = retired != retired_.end() ? retired->second
                                                  : Counts{{.next_sequence = counter_origin_},
                                                           {.next_sequence = counter_origin_}};
  auto made = std::make_unique<Channel>(peer, lane, counts.out, counts.in);
  in_use_.push_back(made.get());  // first, since it may find no memory
  table_[index] = std::move(made);
  if (retired == retired_.end()) return;
  SLUICE_MARK("channel: used again after it was retired");
  retired_.erase(retired);
}

void Channels::retire_idle(FunctionRef<void(Channel&)> forget) {
  std::erase_if(in_use_, [&](const Channel* channel) {
    if (!channel->is_idle()) return false;
    const std::size_t index = index_of(channel->peer, channel->lane);
    retired_.emplace(index, Counts{channel->out.counts(), channel->in.acks.counts()});
    forget(*table_[index]);
    table_[index].reset();
    return true;
  });
  packets_until_sweep_ = 2 * in_use_.size();
}

void Channels::revive_those_that_have_sent() {
  for (auto next = retired_.begin(); next != retired_.end();) {
    const auto& [index, counts] = *next++;
    const auto peer = static_cast<RankId>(index / 2);
    if (counts.out.has_sent && index == index_of(peer, Lane::kProgram)) make(peer, Lane::kProgram);
  }
}

}  // namespace sluice
