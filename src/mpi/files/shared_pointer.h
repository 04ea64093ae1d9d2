// The file pointer that all ranks of a file share.
//
// A rank must be able to move it while the others compute. So the etypes by which single ranks have
// advanced it are counted in a hidden file beside the real one, under a lock. What collective calls
// do to the pointer is kept apart, in a number that every rank knows, and those calls learn the
// count by adding up what each rank has added. A program that uses only them therefore needs
// neither the hidden file nor locks.
//
// A count is started once, even if its hidden file is removed: see count_witness.h. Where that
// cannot be relied on, the open makes the hidden file, and no later call.
//
// If the hidden file is altered all the same, two accesses can get the same place. The count then
// falls short of what the ranks have added, which every collective function here and check() take
// for an error.
//
// The survivors of a failed job can go on using the count, once each has had the job-fatal error.
// They must not differ on whether a collective move was made. So a move takes two agreements: one
// on where to, and one that all know that. A rank that the failure stops in the first proposes to
// stay, since nobody can have moved. One that it stops in the second proposes to move, since others
// may have. The first proposal to reach the hidden file holds for all.
#pragma once

#include "mpi/files/count_witness.h"
#include "mpi/files/transfer/collective_file_call.h"
#include "mpi/files/transfer/hidden_files.h"

namespace sluice::mpi {

// How a call has moved a file pointer, for taking that back if the call fails.
struct PointerMove {
  MPI_Offset from = 0;
  MPI_Offset etypes = 0;
  std::uint64_t version = 0;  // of the pointer, afterwards
};

class SharedPointer {
 public:
  SharedPointer(DiskFile& file, const Communicator& ranks, const HiddenFiles& hidden,
                MPI_Offset position);
  ~SharedPointer() { remove_what_the_open_made(); }

  // Unless the first rank's survey succeeds, and all ranks surely have its file, the open must do
  // without the witness.
  CountWitness& witness() { return witness_; }
  void do_without_witness(CollectiveFileCall& call);

  // They hold on one machine only, so the ranks must also take turns by a name. All must call it.
  void distrust_locks() { are_locks_shared_ = false; }

  PointerMove advance(const char* call, MPI_Offset etypes);
  // False if a collective call has moved the pointer since.
  bool still_counts(const char* call, const PointerMove& move);
  // False if the pointer has moved since. If it fails, it has taken nothing back.
  bool take_back(const char* call, const PointerMove& move);
  // Without the other ranks, so it sees only what they have written to the same hidden file.
  void check(const char* call);

  // Collective, and each begins with an agreement.
  struct OrderedMove {
    PointerMove of_all;
    MPI_Offset own_position;
  };
  OrderedMove advance_in_rank_order(CollectiveFileCall& call, MPI_Offset etypes);
  MPI_Offset position(CollectiveFileCall& call);
  // The first rank says where to, given where it is. It returns on all survivors of a failure
  // or on none, except those that cannot use the hidden file.
  void move(CollectiveFileCall& call, FunctionRef<MPI_Offset(MPI_Offset)> destination);

  // Once no rank uses the pointer any more.
  void remove_hidden_file();
  // At any time, since no rank would make it anew. It leaves the file to a failed job's survivors.
  void remove_what_the_open_made();

 private:
  // On a move that the job's failure has interrupted.
  struct Verdict {
    enum Kind : std::uint64_t { kNone, kStay, kMove };
    std::uint64_t position_less_count = 0;
    Kind kind = kNone;  // last, so that a write which is cut short gives none
  };

  // These need the mutex.
  void make_move(CollectiveFileCall& call, FunctionRef<std::uint64_t()> agree_where_to);
  Verdict::Kind settle_move(const char* call);
  bool settle_before_return(const char* call);
  void prepare_for_use(const char* call);
  std::uint64_t verdicts_offset() const { return (1 + ranks_) * sizeof(std::uint64_t); }
  void open_counts(const char* call);
  void open_what_the_open_made();
  void with_count(const char* call, FunctionRef<void(std::uint64_t)> work);
  void add_to_count(std::uint64_t count, MPI_Offset etypes);
  std::uint64_t agree_on_count(CollectiveFileCall& call);
  bool may_be_cached() const { return ranks_ > 1 && !counts_.identity().is_of_known_kind(); }
  [[noreturn]] void fail_as_lost() const;
  [[noreturn]] void fail_as_split() const;

  // Keeps other threads out from when a collective call reads the pointer until it has moved it.
  // Such a call takes it only once all ranks have come, since one may be waiting for that thread.
  std::mutex mutex_;
  CountWitness witness_;
  // If the open was to make the hidden file, MPI_SUCCESS or the class of its error.
  std::optional<int> outcome_at_open_;
  bool has_made_it_at_open_ = false;
  bool has_count_ = false;  // `counts_` is open, and is the one that the others use
  DiskFile counts_;         // the count, what each rank has added to it, and a Verdict
  std::string turn_path_;
  bool are_locks_shared_ = true;
  std::size_t rank_;
  std::size_t ranks_;
  std::uint64_t added_here_ = 0;
  std::uint64_t last_count_written_ = 0;
  std::uint64_t position_less_count_;  // the pointer minus the count, modulo 2^64
  std::uint64_t collective_moves_ = 0;
  std::optional<Verdict> proposal_;  // until the move is settled
  bool is_forfeited_ = false;
};

}  // namespace sluice::mpi
