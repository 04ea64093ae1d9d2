// What a rank has written for a checkpoint, and whether a restore could give it back.
#pragma once

#include "checkpoint/store/piece.h"

namespace sluice::checkpoint {

// The program would do the same at its next checkpoint.
struct Mistake : std::runtime_error {
  using std::runtime_error::runtime_error;
};

struct Draft {
  std::vector<Entry> entries;
  std::uint64_t room_taken = 0;  // since it was begun; an older file has only been moved there
};

// Throws if the files cannot be saved, or may be incomplete. It rewrites links that would hold only
// while the folder stays where it is.
Draft inspect_draft(const Piece& piece, std::filesystem::file_time_type begun_at);

// In bytes, for this user.
std::uint64_t room_on_disk(const Path& folder);
// Many programs would not notice that their writes have failed. So a disk that their files have
// filled fails the commit, even if it has room again.
void refuse_filled_disk(const Path& folder, std::uint64_t room_before, std::uint64_t room_taken);

}  // namespace sluice::checkpoint
