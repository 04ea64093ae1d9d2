// A long broadcast in which every rank of a site takes a share of the work.
//
// If one rank brings all the data into its site, it alone does all the copying to and from the
// network, and the others then queue up to read the same pages from it. Here the pieces are dealt
// in turn to the places in a site. Each place has a tree of its own across the sites, a *stripe*,
// and the ranks of a site swap their pieces, each reading from a different rank at any one time.
#include "protocol/rank/collective/moving/spread.h"

namespace sluice::collective {
namespace {

// The same place in the sites that feed this one, and that it feeds.
struct Lane {
  Lane(const Team& team, int root, int fan_out) {
    const int sites = team.sites();
    const int root_site = team.site_of(root);
    const int index = team.self() - team.site(team.own_site()).first;
    const auto rank_at = [&](int place) {
      return team.site((root_site + place) % sites).first + index;
    };
    const int place = (team.own_site() - root_site + sites) % sites;
    parent = place > 0 ? rank_at((place - 1) / fan_out) : kNobody;
    for (int next = std::min((place + 1) * fan_out, sites - 1); next > place * fan_out; --next) {
      children.push_back({rank_at(next), {}});
    }
  }

  int parent;
  Branches children;
};

}  // namespace

Step spread_in_stripes(Operation& op, View data, int root) {
  const RankRange site = op.team().site(op.team().own_site());
  const int width = site.size();
  const int index = op.self() - site.first;
  const Pieces pieces(data, op.tuning().stripe_bytes);
  const bool chain = pieces.count() / width >= static_cast<std::uint64_t>(op.team().sites());
  const Lane stripe(op.team(), root, chain ? 1 : 2);
  Transfers arrivals(op, 2);
  Transfers forwards(op, 2 * stripe.children.size() + 1);
  Transfers sends(op, 4 * width);
  Transfers receives(op, width);

  std::uint64_t unposted = index;
  for (std::uint64_t first = 0; first < pieces.count(); first += width) {
    const auto has_piece = [&](int place) { return first + place < pieces.count(); };
    co_await sends.room_for(2 * width);
    for (int place = 0; op.self() == root && place < width && has_piece(place); ++place) {
      if (place != index) sends.send(site.first + place, pieces[first + place]);
    }
    if (has_piece(index)) {
      // From another site, the next round's piece may come while this round's are being swapped.
      const std::uint64_t ahead = stripe.parent == kNobody ? 0 : width;
      const std::uint64_t end = std::min(first + index + ahead + 1, pieces.count());
      for (; op.self() != root && unposted < end; unposted += width) {
        arrivals.receive(stripe.parent == kNobody ? root : stripe.parent, pieces[unposted]);
      }
      co_await arrivals.all_but(unposted > first + index + width ? 1 : 0);
      co_await forwards.room_for(stripe.children.size());
      send_to_children(forwards, pieces[first + index], stripe.children);
      for (int shift = 1; shift < width; ++shift) {
        const int reader = site.first + (index + shift) % width;
        if (reader != root) sends.send(reader, pieces[first + index]);
      }
    }
    for (int shift = 1; op.self() != root && shift < width; ++shift) {
      const int place = (index + width - shift) % width;
      if (!has_piece(place)) continue;
      // One at a time, so that the stripe is served between two copies.
      co_await receives.finish();
      receives.receive(site.first + place, pieces[first + place]);
    }
    co_await receives.finish();
  }
  co_await forwards.finish();
  co_await sends.finish();
}

}  // namespace sluice::collective
