#include "protocol/rank/root_registry.h"

#include "base/check.h"

namespace sluice {

void RootRegistry::start(RootClaim& claim) {
  if (claim.registrar != self_) {
    due_.push_back(claim);
    return send_what_is_due();
  }
  claim.is_refused = !grants({claim.context, claim.tag, claim.number, claim.history, self_});
  claim.done = true;
}

bool RootRegistry::grants(const Entry& wanted) {
  Entry& entry = entries_[(wanted.context * 641 + wanted.tag) % kEntries];
  const bool is_known = entry.context == wanted.context && entry.tag == wanted.tag &&
                        entry.number == wanted.number && entry.history == wanted.history;
  if (!is_known) entry = wanted;
  return entry.root == wanted.root;
}

void RootRegistry::on_packet(const PacketHeader& header) {
  if (header.kind == PacketKind::kRootClaim) {
    const bool is_granted =
        grants({header.context, header.tag, header.sequence, header.stamp(), header.source});
    return answers_.push_back({.kind = PacketKind::kRootAnswer,
                               .urgency = Urgency::kUrgent,
                               .destination = header.source,
                               .context = header.context,
                               .tag = header.tag,
                               .amount = is_granted});
  }
  RootClaim* const claim = asked_.find([&](const RootClaim& each) {
    return each.registrar == header.source && each.context == header.context &&
           each.tag == header.tag;
  });
  require_of_peer(claim, "answer to no claim of a root");
  asked_.erase(*claim);
  claim->is_refused = header.amount == 0;
  mark_done(*claim);
}

void RootRegistry::send_what_is_due() {
  std::erase_if(answers_, send_);
  for (RootClaim* next = due_.front(); next;) {
    RootClaim& claim = *std::exchange(next, next->hook.next);
    PacketHeader header{.kind = PacketKind::kRootClaim,
                        .urgency = Urgency::kUrgent,
                        .destination = claim.registrar,
                        .context = claim.context,
                        .tag = claim.tag,
                        .sequence = claim.number};
    header.set_stamp(claim.history);
    if (!send_(header)) continue;
    due_.erase(claim);
    asked_.push_back(claim);
  }
}

}  // namespace sluice
