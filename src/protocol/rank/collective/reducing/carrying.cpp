#include "protocol/rank/collective/reducing/carrying.h"

#include "base/mark.h"
#include "protocol/rank/collective/card_swap.h"
#include "protocol/rank/collective/meeting/meeting.h"
#include "protocol/rank/collective/reducing/canonical_order.h"
#include "protocol/rank/collective/reducing/carrier_plan.h"
#include "protocol/rank/collective/reducing/short_reductions.h"
#include "protocol/rank/collective/transfers.h"

namespace sluice::collective {
namespace {

using Round = CarrierPlan::Round;

// As long as a rank would spin, if other packets did not keep it awake.
constexpr Duration kPatience = std::chrono::milliseconds(4);

// Room for partial results, which are counted as in CarrierPlan.
struct Values {
  std::byte* start;
  std::size_t value_bytes;

  View at(int place, int size) const { return {start + place * value_bytes, size * value_bytes}; }
  Bytes bytes_at(int place, int size) const {
    return {start + place * value_bytes, size * value_bytes};
  }
};

Step meet_partners(Operation& op, const CarrierPlan& plan) {
  RepeatedSums& sums = op.team().sums();
  const int count = static_cast<int>(plan.partners.size());
  const Scratch memory(op.pool(), 2 * count * sizeof(Mailbox::Introduction));
  const Values introductions{memory.data(), sizeof(Mailbox::Introduction)};
  Transfers transfers(op, 2 * count);
  int partner = 0;
  for (const Round& round : plan.rounds) {
    for (const CarrierPlan::Arrival& arrival : round.arrivals) {
      if (!round.crosses) break;
      const auto own = sums.mailbox->introduce_to(partner, sums.terms.all_can_carry);
      introductions.at(partner, 1).write(reinterpret_cast<const std::byte*>(&own));
      transfers.send_own(arrival.rank, introductions.at(partner, 1));
      transfers.receive(arrival.rank, introductions.at(count + partner++, 1));
    }
  }
  co_await transfers.finish();
  for (partner = 0; partner < count; ++partner) {
    Mailbox::Introduction its;
    introductions.at(count + partner, 1).read(reinterpret_cast<std::byte*>(&its));
    sums.mailbox->on_introduction(partner, its, op.is_sound());
  }
  sums.has_met_partners = true;
}

void post_note(Meeting& meeting, const Round& round, int own_index, const Values& parts) {
  const Values note{meeting.draft().data(), parts.value_bytes};
  for (const CarrierPlan::Part& part : round.parts) {
    if (part.poster != own_index) continue;
    copy(parts.at(part.place, part.size), note.at(part.place_in_note, part.size));
  }
  meeting.post(parts.value_bytes);
}

void read_notes(Operation& op, const Meeting& meeting, const Round& round, int own_index,
                const Values& parts) {
  const std::size_t bytes = parts.value_bytes;
  for (const CarrierPlan::Part& part : round.parts) {
    if (part.poster == kNobody || part.poster == own_index) continue;
    const ConstBytes note = meeting.note(part.poster).data;
    op.check_length(note.size(), part.note_size * bytes);
    if (meeting.check_stamp(part.poster) && op.is_sound()) {
      parts.at(part.place, part.size).write(note.data() + part.place_in_note * bytes);
    }
  }
}

// A rank that has found a mismatch goes through all rounds too, and so passes it on.
Step carry(Operation& op, const CarrierPlan& plan, View input, View output, Reduction& reduction) {
  const std::size_t bytes = input.bytes();
  const Scratch memory(op.pool(), 2 * bytes * plan.room);
  const Values held{memory.data(), bytes};
  const Values parts{memory.data() + bytes * plan.room, bytes};
  input.read(held.start);
  RepeatedSums& sums = op.team().sums();
  std::optional<CardSwap> swap;
  if (sums.mailbox) {
    sums.mailbox->reserve(plan.longest_card * bytes);
    if (!sums.has_met_partners) co_await meet_partners(op, plan);
    swap.emplace(op, *sums.mailbox);
  }
  std::optional<Meeting> meeting;
  if (Seat* const seat = sums.seat.get()) co_await meeting.emplace(op, *seat).turn();

  int partner = 0;
  for (const Round& round : plan.rounds) {
    if (round.crosses && !round.arrivals.empty()) {
      int end = partner;
      for (const CarrierPlan::Arrival& arrival : round.arrivals)
        swap->send(end++, held.bytes_at(0, round.held_size), arrival.size * bytes);
      co_await swap->cards(partner, end);
      for (const CarrierPlan::Arrival& arrival : round.arrivals)
        swap->read(partner++, parts.bytes_at(arrival.place, arrival.size));
    } else if (!round.arrivals.empty()) {
      Transfers transfers(op, static_cast<int>(round.arrivals.size()));
      for (const CarrierPlan::Arrival& arrival : round.arrivals)
        transfers.receive(arrival.rank, parts.at(arrival.place, arrival.size));
      co_await transfers.finish();
    }
    copy(held.at(0, round.held_size), parts.at(round.held_place, round.held_size));
    if (round.own_note_size > 0) {
      co_await meeting->room(round.own_note_size * bytes);
      post_note(*meeting, round, plan.own_index, parts);
    }
    if (round.is_passed) {
      meeting->next_round();
      continue;
    }
    if (round.posters != 0) {
      co_await meeting->notes(round.posters);
      read_notes(op, *meeting, round, plan.own_index, parts);
      meeting->next_round();
    }
    if (bytes == 0 || !op.is_sound()) continue;
    PartialMerger merger(reduction, bytes, op.size());
    for (const CarrierPlan::Part& part : round.parts) {
      merger.add(part.ranks, parts.at(part.place, part.size).data());
    }
    merger.write_result(held.start);
  }
  if (meeting) meeting->end();
  if (swap) swap->end();
  SLUICE_MARK("collective: a sum went by carriers");
  if (op.is_sound()) output.write(held.start);
  if (plan.ranks.size() == 1) co_return;
  Transfers sends(op, plan.ranks.size() - 1);
  for (int rank = op.self() + 1; rank < plan.ranks.end; ++rank) sends.send(rank, held.at(0, 1));
  co_await sends.finish();
}

Step follow_carrier(Operation& op, int carrier, View input, View output) {
  Transfers transfers(op, 1);
  transfers.send(carrier, input);
  co_await transfers.finish();
  transfers.receive(carrier, output);
  co_await transfers.finish();
}

Step allreduce_by_carriers(Operation& op, const CarrierPlan& plan, View input, View output,
                           Reduction& reduction) {
  if (op.self() != plan.ranks.first) return follow_carrier(op, plan.ranks.first, input, output);
  return carry(op, plan, input, output, reduction);
}

// Ranks whose lengths differ must meet, so all begin on the way that the team expects. The tree
// takes any vector. For one that is too long for the carriers, a word goes by them first, under the
// stamp of the whole vector.
Step allreduce_as_foreseen(Operation& op, const CarrierPlan& plan, View input, View output,
                           Reduction& reduction) {
  LengthForecast& forecast = op.team().sums().forecast;
  const bool is_long = input.bytes() > plan.longest_bytes;
  std::uint64_t word = 0;
  if (is_long && !forecast.expects_long() && sizeof word <= plan.longest_bytes) {
    const View view(reinterpret_cast<std::byte*>(&word), sizeof word);
    AddingWords adding;
    co_await allreduce_by_carriers(op, plan, view, view, adding);
    if (!op.is_sound()) co_return;
  }
  if (is_long || forecast.expects_long()) {
    co_await allreduce_by_tree(op, input, output, reduction);
  } else {
    co_await allreduce_by_carriers(op, plan, input, output, reduction);
  }
  if (op.is_sound()) forecast.learn(is_long);
}

// False if this rank has no core of its own, or its machine no hall to spare.
bool get_ready_to_carry(Operation& op) {
  const Team& team = op.team();
  if (!team.tuning().ranks_spin) return false;
  const Carriers carriers(team, team.own_site(), /*all_can_carry=*/true);
  const int own_index = carriers.index_of(op.self());
  if (carriers.count() == 1 || carriers.ranks_of(own_index).first != op.self()) return true;
  SeatHold& seat = team.sums().seat;
  if (seat) return true;
  std::array<RankId, Seat::kMostRanks> members{};
  for (int index = 0; index < carriers.count(); ++index) {
    members[index] = team.job_rank(carriers.ranks_of(index).first);
  }
  seat = op.bulletins()
             .take_seat(team.context(), std::span(members).first(carriers.count()), own_index)
             .value_or(SeatHold());
  return seat != nullptr;
}

// An allreduce that is sound on one rank is so on all. So all count alike, and are in step when
// they ask one another whether they are ready.
Step allreduce_and_count(Operation& op, View input, View output, Reduction& reduction) {
  RepeatedSums& sums = op.team().sums();
  const bool is_last = sums.count + 1 == op.tuning().sums_before_carriers;
  const bool is_ready = is_last && get_ready_to_carry(op);
  co_await allreduce_by_tree(op, input, output, reduction);
  if (!op.is_sound()) co_return;
  ++sums.count;
  if (!is_last) co_return;
  std::array<std::uint64_t, 2> totals{is_ready,
                                      static_cast<std::uint64_t>(op.tuning().round_trip.count())};
  const View view(reinterpret_cast<std::byte*>(totals.data()), sizeof totals);
  AddingWords adding;
  co_await allreduce_by_tree(op, view, view, adding);
  const auto [ready_ranks, round_trips] = totals;
  if (op.is_sound()) {
    sums.terms = {Duration(round_trips / op.size()),
                  ready_ranks == static_cast<std::uint64_t>(op.size())};
  }
  if (!sums.terms.all_can_carry) sums.seat.reset();
}

}  // namespace

bool may_use_carriers(const Operation& op) {
  return op.team().sites() > 1 && op.team().is_plain() && op.is_blocking() && !op.has_begun();
}

Step allreduce_between_sites(Operation& op, View input, View output, Reduction& reduction) {
  RepeatedSums& sums = op.team().sums();
  if (sums.count < op.tuning().sums_before_carriers) {
    return allreduce_and_count(op, input, output, reduction);
  }
  // Only now, when a lack of memory still refuses just this call.
  if (!sums.plan) {
    auto made = std::make_shared<const CarrierPlan>(op.team(), op.post_office().longest_card());
    if (!made->partners.empty())
      sums.mailbox = op.post_office().open(made->partners, kPatience + 2 * sums.terms.round_trip);
    sums.plan = std::move(made);
    if (!sums.plan->is_faster_than_a_tree) sums.seat.reset();
  }
  const CarrierPlan* const plan = sums.plan.get();
  if (!plan->is_faster_than_a_tree) return allreduce_by_tree(op, input, output, reduction);
  return allreduce_as_foreseen(op, *plan, input, output, reduction);
}

}  // namespace sluice::collective
