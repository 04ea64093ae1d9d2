#include "protocol/rank/collective/reducing/couriers.h"

namespace sluice::collective {
namespace {

bool has_couriers(const Team& team) {
  static const bool off = getenv("NOCOUR");
  return !off && team.sites() > 2 &&
         team.sites() <= std::min(kMostPeers, team.tuning().machine_radix);
}

// The place within both sites of the ranks that exchange between them, where 0 is the first rank.
// Both sites come to the same place, and no courier serves two sites.
int place_for(const Team& team, int other_site) {
  const int place = (team.own_site() ^ other_site) - 1;
  return place < std::min(team.site(team.own_site()).size(), team.site(other_site).size()) ? place
                                                                                           : 0;
}

}  // namespace

Branches peers_or_couriers(const Team& team, const Tree& tree) {
  const auto place_of = [&](const Branch& peer) {
    return has_couriers(team) ? place_for(team, team.site_of(peer.rank)) : 0;
  };
  Branches all;
  for (const Branch& peer : tree.peers) {
    if (const int place = place_of(peer); place > 0)
      all.push_back({team.self() + place, peer.ranks});
  }
  for (const Branch& peer : tree.peers) {
    if (place_of(peer) == 0) all.push_back(peer);
  }
  return all;
}

std::optional<int> site_served_as_courier(const Team& team) {
  const int place = team.self() - team.site(team.own_site()).first;
  if (place == 0 || !has_couriers(team)) return std::nullopt;
  for (int site = 0; site < team.sites(); ++site) {
    if (site != team.own_site() && place_for(team, site) == place) return site;
  }
  return std::nullopt;
}

Step serve_as_courier(Operation& op, int other_site, std::size_t own_bytes,
                      std::size_t other_bytes) {
  const int first = op.team().site(op.team().own_site()).first;
  const int partner = op.team().site(other_site).first + (op.self() - first);
  const Scratch scratch(op.pool(), own_bytes + other_bytes);
  const View outward(scratch.data(), own_bytes);
  const View inward(scratch.data() + own_bytes, other_bytes);
  Transfers transfers(op, 2);
  transfers.receive(first, outward);
  co_await transfers.finish();
  transfers.send(partner, outward);
  transfers.receive(partner, inward);
  co_await transfers.finish();
  transfers.send(first, inward);
  co_await transfers.finish();
}

}  // namespace sluice::collective
