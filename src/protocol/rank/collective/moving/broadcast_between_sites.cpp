// The part of a long broadcast that runs between sites.
//
// A rendezvous for each piece would add a round trip to every hop of the chain. So the pieces are
// small enough to travel whole, and each receiver invites them ahead of time: all hops do that at
// once, and only the first piece can come before its receive.
#include "protocol/rank/collective/moving/spread.h"
#include "protocol/rank/collective/transfers.h"

namespace sluice::collective {
namespace {

// Invitation j is for the pieces up to number j times this.
constexpr int kPiecesPerInvitation = 16;
constexpr int kPiecesPosted = 2 * kPiecesPerInvitation + 1;

bool ends_an_invitation(std::uint64_t piece, std::uint64_t pieces) {
  return piece > 0 && (piece % kPiecesPerInvitation == 0 || piece + 1 == pieces);
}

Step await_invitations(Operation& op, const Branches& children) {
  Transfers invitations(op, children.size());
  for (const Branch& child : children) invitations.receive(child.rank, {});
  co_await invitations.finish();
}

}  // namespace

Step lead_site(Operation& op, View data, const Pipeline& pipeline) {
  const Pieces crossing(data, op.tuning().crossing_bytes);
  const Pieces local(data, op.tuning().fan_out_piece());
  Transfers receives(op, kPiecesPosted);
  Transfers invitations(op, kPiecesPosted / kPiecesPerInvitation + 2);
  Transfers forwards(op, kPiecesPosted * pipeline.next_sites.size());
  Transfers sends(op, kPiecesInFlight * pipeline.children.size());
  std::uint64_t posted = 0;
  std::uint64_t next_local = 0;
  for (std::uint64_t next = 0; next < crossing.count(); ++next) {
    if (pipeline.parent != kNobody) {
      for (; posted < std::min(crossing.count(), next + kPiecesPosted); ++posted) {
        receives.receive(pipeline.parent, crossing[posted]);
        if (!ends_an_invitation(posted, crossing.count())) continue;
        co_await invitations.room_for(1);
        invitations.send_own(pipeline.parent, {});
      }
      co_await receives.all_but(static_cast<int>(posted - next - 1));
    }
    if (next % kPiecesPerInvitation == 1) co_await await_invitations(op, pipeline.next_sites);
    co_await forwards.room_for(pipeline.next_sites.size());
    send_to_children(forwards, crossing[next], pipeline.next_sites);

    for (; next_local < local.count_within(crossing, next + 1); ++next_local) {
      co_await sends.room_for(pipeline.children.size());
      send_to_children(sends, local[next_local], pipeline.children);
    }
  }
  co_await invitations.finish();
  co_await forwards.finish();
  co_await sends.finish();
}

}  // namespace sluice::collective
