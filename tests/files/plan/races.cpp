#include "files/plan/planner.h"

namespace files {

// Every rank transfers the same amount through the same view, so each takes one of as many turns as
// there are ranks. The result is empty if nothing suitable was drawn.
std::vector<Transfer> Planner::draw_racers(Form form, Int offset) {
  if (!views_.identical) return {};
  const Transfer first = draw_transfer(0, form, offset, {});
  if (etypes_in(first) == 0 || first.buffer.overlaps_itself()) return {};
  const Int size = etypes_in(first) * view(0).etype_size();
  if (view(0).spans(first.offset, ranks_ * size).back().end() > scale_.largest_file()) return {};
  std::vector<Transfer> racers(ranks_, first);
  for (int rank = 0; rank < ranks_; ++rank) {
    racers[rank].rank = rank;
    racers[rank].number = ++transfers_;
  }
  return racers;
}

// The model cannot know who won a race, so rank 0 writes over what it left.
void Planner::overwrite(Transfer transfer) {
  transfer.rank = 0;
  transfer.form = {.writes = true};
  transfer.number = ++transfers_;
  admit({access_of(transfer)});
  apply(transfer);
  add_start(std::move(transfer));
}

void Planner::race_for_shared_pointer() {
  Form form = random_form();
  form = {.writes = form.writes, .position = Position::kShared};
  std::vector<Transfer> racers = draw_racers(form, shared_pointer_);
  if (racers.empty()) return;
  std::vector<Transfer> turns = racers;
  std::vector<Spans> places;
  for (Transfer& turn : turns) {
    turn.offset += turn.rank * etypes_in(turn);
    places.push_back(access_of(turn).spans);
  }

  synchronise();
  shared_pointer_ += ranks_ * etypes_in(racers[0]);

  std::vector<Bytes> records;
  for (Transfer& racer : racers) {
    fill(racer);
    if (form.writes) records.push_back(racer.buffer.pack(view(0).representation()));
    for (int turn = 0; turn < ranks_ && !form.writes; ++turn) {
      Transfer then = racer;
      then.offset = turns[turn].offset;
      racer.outcomes.push_back(outcome_of_read(then, contents_.read(places[turn])));
    }
    add_start(racer);
  }
  if (form.writes) {
    const auto sync = [](Player& player) { expect_success(MPI_File_sync(player.file)); };
    add(kAllRanks, "sync", sync);
    barrier();
    add(kAllRanks, "sync", sync);
    add(0, "find each rank's record in the file without MPI", [=](Player& player) {
      const Contents contents = player.read_file();
      std::vector<Bytes> found;
      found.reserve(places.size());
      for (const Spans& place : places) found.push_back(contents.read(place));
      if (!std::ranges::is_permutation(found, records)) throw Disagreement("a record is missing");
    });
    for (const Transfer& turn : turns) overwrite(turn);
  }
  synchronise();
}

// All ranks write or read the same bytes at once, and nobody may see a mixture of two writes.
void Planner::race_in_atomic_mode() {
  if (!can_write() || !can_read()) return;
  std::vector<Transfer> racers = draw_racers({.writes = true}, random_offset(view(0)));
  if (racers.empty()) return;
  if (!atomic_) set_atomicity();
  overwrite(racers[0]);
  synchronise();

  std::vector<Bytes> versions{contents_.read(access_of(racers[0]).spans)};
  for (Transfer& racer : racers) {
    racer.form.writes = racer.rank == 0 || !random_.one_in(3);
    fill(racer);
    if (racer.form.writes) versions.push_back(racer.buffer.pack(view(0).representation()));
  }
  const auto add_read = [&](Transfer read) {
    read.form.writes = false;
    read.number = ++transfers_;
    fill(read);
    read.outcomes.clear();
    for (const Bytes& version : versions) read.outcomes.push_back(outcome_of_read(read, version));
    add_start(std::move(read));
  };
  for (const Transfer& racer : racers) racer.form.writes ? add_start(racer) : add_read(racer);
  barrier();
  versions.erase(versions.begin());
  add_read(racers[0]);
  overwrite(racers[0]);
  synchronise();
}

}  // namespace files
