// A folder with one job's ledgers and checkpoints: a machine's own, or the shared one.
#pragma once

#include "base/function_ref.h"
#include "checkpoint/store/piece.h"

namespace sluice::checkpoint {

// The ranks of a machine split some work by this.
struct Share {
  int index = 0;
  int of = 1;
};

// What a mark's number is, and what the mark says of its lineage.
enum class MarkKind : std::uint8_t {
  kFinished,  // the epoch in which its job did its work; what a lost machine brings back is old
  kLeft,      // the run that went on after this machine was drained, and may have finished
  kOutput,    // the key of a file that the job changed after its last commit
  kFresh,     // of no lineage: the `fresh_since` of a job that has finished
  kLaunch,    // a batch job's id and turn, in which it has started this job afresh
  kEnded,     // the epoch in which, under another launcher, all ranks got to the end unsignalled
  kStrays,    // the same epoch, if hosts that it did not have may have checkpoints too
  kSeat,      // of no lineage: drawn by the attempt that has this shelf
};

class Shelf {
 public:
  struct Ledgers {
    std::vector<Ledger> readable;
    bool has_damage = false;
  };

  explicit Shelf(Path path, Sync sync = Sync::kNo) : path_(std::move(path)), sync_(sync) {}

  const Path& path() const { return path_; }
  Piece piece(const Stamp& stamp, RankId rank, Form form) const;
  // Where a holder keeps an old copy's file, to write the next one into it.
  Path used_file(std::uint64_t epoch, RankId rank) const;

  // A full disk fails a write, but full memory gets a process killed. This throws instead.
  void expect_memory_for(std::uint64_t bytes, int ranks) const;

  // Until this process ends. False if another has it.
  bool lock();
  bool is_locked() const;  // only ask of a shelf that this process has not locked

  Ledgers ledgers() const;
  std::vector<Stamp> stamps() const;
  std::vector<PieceName> whole_pieces(const Stamp& stamp) const;

  // Only the first needs room, so a full disk is found before anybody has published.
  void draft(const Ledger& ledger) const;
  void publish(const Ledger& ledger) const;  // and removes the ledgers that this one outdates

  void put(MarkKind kind, const Mark& mark) const;
  bool has(MarkKind kind, const Mark& mark) const;
  std::vector<Mark> marks(MarkKind kind) const;
  void remove_marks(MarkKind kind, FunctionRef<bool(const Mark&)> may_go) const;
  // In format 1 a job under another launcher was marked as finished before its ranks had exited.
  bool awaits_an_exit() const;

  void remove_checkpoints(FunctionRef<bool(const Stamp&)> may_go) const;
  // The checkpoints and ledgers for which may_go(lineage, epoch) holds.
  void remove_lineages(FunctionRef<bool(std::uint64_t, std::uint64_t)> may_go) const;
  // In a job's folder, as its ledgers go. Other hosts may still have what the user has discarded.
  void remember_fresh_start(std::uint64_t since) const;
  // For a job that has finished. The shelf goes too, unless it has another lineage's checkpoint.
  void remove_finished(std::uint64_t lineage) const;
  // Removes that share of a checkpoint's pieces, but keeps the copies' files as used ones.
  void recycle(const Stamp& stamp, std::uint64_t epoch, Share share) const;
  void remove_used_files(Share share) const;
  // A job that is killed meanwhile leaves nothing that looks like a part of a checkpoint.
  void remove() const;

 private:
  Path path_;
  Sync sync_;
  os::FileDescriptor lock_;
};

// These bits of a job's id depend only on its program and its working directory.
inline constexpr std::uint64_t kKinBits = 0xffffULL << 48;

std::uint64_t number_of_name(std::string_view name_of_job);
Path folder_of(const Path& parent, std::uint64_t job);
// The same, made if need be, and safe although other users may write in `parent`.
Path private_folder(const Path& parent, std::uint64_t job);
// Those of jobs that run the same program, have checkpoints, and have ended without finishing.
std::vector<Path> folders_of_kin(const Path& parent, std::uint64_t job);
// This user's folder for that job from a site or container where the user had another id, or empty.
Path folder_under_another_id(const Path& parent, std::uint64_t job);
// Machines that share a host each have their own shelf in that.
Path shelf_of_machine(const Path& jobs_folder, std::int32_t position);
std::vector<Path> shelves_beside(const Path& shelf);

}  // namespace sluice::checkpoint
