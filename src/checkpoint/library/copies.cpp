#include "checkpoint/library/copies.h"

#include <fmt/format.h>

#include <algorithm>

#include "checkpoint/library/exchange.h"
#include "checkpoint/store/draft.h"

namespace sluice::checkpoint {
namespace {

bool is_here(const Job& job, RankId rank) { return job.layout.machine_of(rank) == job.machine(); }

// Extra copies must leave room for one more checkpoint, since the program may need it.
void expect_room_to_spare(const Job& job, std::span<const std::uint64_t> sizes) {
  const auto held = [&](const std::vector<RankId>& holders) {
    return std::ranges::count_if(holders, [&](RankId each) { return is_here(job, each); });
  };
  if (!job.is_first_on_machine() || held(job.holders) <= held(job.layout.holders())) return;
  std::uint64_t need = growth_by_copies(job, sizes);
  for (RankId rank = 0; rank < job.team.size(); ++rank) {
    if (is_here(job, rank) || is_here(job, job.holders[rank])) need += sizes[rank];
  }
  job.local.expect_memory_for(need, job.share().of);
  refuse_filled_disk(job.local.path(), room_on_disk(job.local.path()), need);
}

void tell_of_racks(const Job& job, const char* why) {
  if (const std::optional<RankId> rank = job.layout.rank_with_both_in_one_rack(job.holders)) {
    job.team.say(
        fmt::format("one rack has over half of the machines, and so both copies of some files, "
                    "such as rank {}'s; the other racks {}",
                    *rank, why));
  }
}

}  // namespace

std::vector<std::uint64_t> sizes_of_newest(const Job& job) {
  std::uint64_t bytes = 0;
  trouble_of(
      [&] { bytes = job.own_piece(job.ledger.newest).read_manifest(job.team.size()).bytes(); });
  return job.team.gather_one(bytes);
}

std::uint64_t growth_by_copies(const Job& job, std::span<const std::uint64_t> sizes) {
  std::uint64_t growth = 0;
  for (RankId rank = 0; rank < std::ssize(job.holders); ++rank) {
    if (!is_here(job, job.holders[rank])) continue;
    std::error_code has_none;
    const std::uint64_t used = file_size(job.local.used_file(job.ledger.epoch, rank), has_none);
    growth += sizes[rank] - (has_none ? 0 : std::min(used, sizes[rank]));
  }
  return growth;
}

void choose_holders(Job& job) {
  const std::vector<RankId> best = job.layout.holders_across_racks();
  job.holders = best;
  fit_holders(job, sizes_of_newest(job));
  if (job.holders == best) tell_of_racks(job, "have too few");
}

void fit_holders(Job& job, std::span<const std::uint64_t> sizes) {
  if (!job.layout.has_unequal_loads(job.holders)) return;
  if (!job.team.any(!trouble_of([&] { expect_room_to_spare(job, sizes); }).empty())) return;
  job.holders = job.layout.holders();
  trouble_of([&] { job.local.remove_used_files(job.share()); });
  check_mpi(MPI_Barrier(job.team.comm()));
  tell_of_racks(job, "lack the room");
}

std::string copy_again(const Job& job, std::span<const RankId> holders) {
  const Team& team = job.team;
  const Stamp& stamp = job.ledger.newest;
  std::vector<RankId> lacking;
  std::vector<Incoming> incoming;
  for (RankId rank = 0; rank < std::ssize(holders); ++rank) {
    if (holders[rank] != team.rank()) continue;
    const Piece piece = job.local.piece(stamp, rank, Form::kCopy);
    if (trouble_of([&] { verify(piece, team.size()); }).empty()) continue;
    lacking.push_back(rank);
    incoming.push_back({piece, rank});
  }
  lacking = team.gather(lacking);
  if (lacking.empty()) return "";

  const std::vector<std::uint64_t> sizes = sizes_of_newest(job);
  std::uint64_t growth = 0;
  for (const RankId rank : lacking) growth += is_here(job, holders[rank]) ? sizes[rank] : 0;
  std::string trouble = team.first_trouble(trouble_of([&] {
    if (job.is_first_on_machine()) job.local.expect_memory_for(growth, job.share().of);
  }));
  if (!trouble.empty()) return trouble;

  std::vector<Outgoing> outgoing;
  if (std::ranges::count(lacking, team.rank()) != 0)
    outgoing.push_back({job.own_piece(stamp), holders[team.rank()]});
  exchange(team, outgoing, incoming);
  return team.first_trouble(first_trouble_in(outgoing) + first_trouble_in(incoming));
}

void copy_again_or_say(const Job& job, std::span<const RankId> holders) {
  const std::string trouble = copy_again(job, holders);
  if (trouble.empty()) return;
  job.team.say(fmt::format(
      "checkpoint {} may not outlive another loss, since it could not be copied again: {}",
      job.ledger.newest.number, trouble));
}

std::string move_copies_off(const Job& job, std::span<const NodeId> leaving, bool wants_two) {
  trouble_of([&] { job.local.remove_used_files(job.share()); });
  const Layout::Moves moves = job.layout.moves_off(leaving, job.holders);
  std::string trouble = copy_again(job, moves.only_copies);
  if (trouble.empty() && wants_two) copy_again_or_say(job, moves.second_copies);
  return trouble;
}

}  // namespace sluice::checkpoint
