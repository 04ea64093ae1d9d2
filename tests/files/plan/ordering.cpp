#include "files/plan/planner.h"

namespace files {

// All ranks complete a collective at the same point in the sequence, each in an order of its own.
// So none waits for a rank that is blocked in something else.
void Planner::complete(bool everything) {
  if (everything || random_.one_in(2)) end_split();
  std::vector<Pending> chosen, left;
  for (const Pending& pending : pending_)
    (everything || !random_.one_in(3) ? chosen : left).push_back(pending);
  pending_ = left;
  for (int rank = 0; rank < ranks_; ++rank) {
    std::vector<int> numbers;
    for (const Pending& pending : chosen) {
      if (pending.rank == rank || pending.rank == kAllRanks) numbers.push_back(pending.number);
    }
    if (numbers.empty()) continue;
    random_.shuffle(numbers);
    static constexpr const char* kNames[] = {"wait",    "test",    "waitall",
                                             "testall", "waitany", "waitsome"};
    const Int how = random_.below(std::size(kNames));
    std::string text = kNames[how];
    for (int number : numbers) text += " #" + std::to_string(number);
    add(rank, text,
        [=](Player& player) { player.complete(numbers, static_cast<Completion>(how)); });
  }
  for (const Pending& pending : chosen) accesses_.complete(pending.number);
}

void Planner::end_split() {
  if (!split_) return;
  add(kAllRanks, "end #" + std::to_string(*split_),
      [number = *split_](Player& player) { player.complete({number}, Completion::kWait); });
  accesses_.complete(*split_);
  split_.reset();
}

void Planner::barrier() {
  add(kAllRanks, "barrier", [](Player&) { expect_success(MPI_Barrier(MPI_COMM_WORLD)); });
  shared_pointer_user_.reset();
}

// Orders all accesses so far before all later ones, with no more than the standard asks for.
void Planner::synchronise() {
  if (!atomic_) return synchronise_and_check();
  complete(true);
  barrier();
  accesses_.synchronise(contents_.size());
}

void Planner::synchronise_and_check() {
  complete(true);
  const auto sync = [&] {
    // Some libraries refuse to sync a read-only file, in which nothing can conflict.
    if (!can_write()) return;
    add(kAllRanks, "sync", [](Player& player) { expect_success(MPI_File_sync(player.file)); });
  };
  sync();
  barrier();
  if (random_.one_in(scale_.large ? 4 : 2)) {
    check_file();
    barrier();
  }
  sync();
  accesses_.synchronise(contents_.size());
}

// Rank 0 does it, since that is the one that goes on to delete the file.
void Planner::check_file() {
  add(0, "read the file without MPI",
      [bytes = contents_.bytes()](Player& player) { player.check_file(bytes); });
}

// Records the accesses of one call, after a synchronisation if they need one.
void Planner::admit(const std::vector<Access>& accesses) {
  if (std::ranges::any_of(accesses,
                          [&](const Access& access) { return accesses_.conflict_with(access); })) {
    synchronise();
  }
  for (const Access& access : accesses) accesses_.add(access);
}

// `rank` is kAllRanks for a collective call, which orders later uses by itself.
void Planner::use_shared_pointer(int rank) {
  end_split();
  if (shared_pointer_user_ && *shared_pointer_user_ != rank) barrier();
  if (rank != kAllRanks) shared_pointer_user_ = rank;
}

}  // namespace files
