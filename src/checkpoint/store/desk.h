// A page of memory that a machine's launcher shares with its ranks, through all attempts.
//
// The launcher posts there what the checkpoints need to know. The library notes its ledger, which
// so outlives the disk, and whether the local copies may be removed at the end.
#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "base/desk_variable.h"
#include "checkpoint/rules/ledger.h"

namespace sluice::checkpoint {

inline constexpr const char* kLaunchVariable = "SLUICE_LAUNCH";  // COMMAND'S DIGEST:RUN

struct Desk {
  enum class Work : std::uint8_t { kUnfinished, kRunning, kFinished };
  static constexpr std::uint64_t kThisLayout = 0x33'4b53'4544'4c53;

  // The launcher writes these.
  std::uint64_t layout = kThisLayout;
  std::int32_t position = 0;
  std::int32_t attempt = -1;
  std::int32_t seated_since = 0;
  std::atomic<std::int32_t> spares_left = 0;
  bool is_local_node = false;
  std::atomic<Time> deadline = kNever;
  std::atomic<bool> is_leaving = false;
  std::atomic<bool> is_drained = false;  // and so its notice is no part of a stop
  std::atomic<bool> is_stopping = false;
  std::atomic<bool> is_ending = false;  // no attempt will follow
  std::atomic<std::uint32_t> sigusr1s = 0;
  std::atomic<std::uint32_t> sigusr2s = 0;

  std::atomic<bool> has_rank_had_sigterm = false;  // any rank writes this, in the latest attempt

  // The machine's first rank writes these, and may be killed at any point.
  std::atomic<bool> shares_every_commit = false;  // so no local copy is ever the only one
  std::atomic<std::uint64_t> job = 0;
  std::atomic<Work> work = Work::kUnfinished;
  std::array<char, 2048> shelf{};   // its path; valid unless the work is unfinished
  std::array<char, 2048> shared{};  // the job's shelf in that folder, if it has one
  bool marks_shared = false;        // as finished; one machine does
  Stamp last_shared;                // the ranks have waited for its copy there
  bool has_strays = false;  // machines that have left the job may still have its checkpoints
  std::atomic<std::uint32_t> notes = 0;
  std::array<Ledger, 2> ledgers{};

  void note(const Ledger& ledger) {
    ledgers[(notes + 1) % 2] = ledger;
    ++notes;
  }
  std::optional<Ledger> ledger() const {
    return notes == 0 ? std::nullopt : std::optional(ledgers[notes % 2]);
  }

  // For a job that has ended with exit code 0. Even that one may have been told to stop early.
  void remove_copies_if_finished() const;
  // For a job that is stopped while no ranks could copy its newest commit to the shared folder. The
  // second copies this machine's pieces, and throws if that fails or takes until `deadline`.
  bool has_commit_to_share() const;
  void share_commit(Time deadline) const;
  // For a machine that is drained, and so will never hear how the job ends.
  void mark_shelf_as_left() const;
};

}  // namespace sluice::checkpoint
