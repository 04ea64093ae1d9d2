// Where the pieces of a job's newest checkpoint are, and what that means for drains and seats.
//
// Each keeper reports what it finds on its own disk. So nothing here depends on how the checkpoint
// library places its copies. See journal/controller-knows-the-copies.md.
#pragma once

#include <vector>

#include "protocol/job/roster.h"

namespace sluice {

// What one machine has of the newest checkpoint that it knows of.
struct Copies {
  // As the library's Stamp.
  struct Name {
    std::uint64_t epoch = 0;
    std::uint64_t number = 0;  // 0 before the first commit
    std::uint64_t lineage = 0;

    auto operator<=>(const Name&) const = default;
  };

  // The machines of one attempt commit together, and so may report at different commits.
  bool are_of(const Copies& other) const {
    return epoch != 0 && (epoch == other.epoch || name == other.name);
  }
  bool operator==(const Copies&) const = default;

  std::uint64_t epoch = 0;  // of its latest restore; 0 if it knows of none
  Name name;
  RankId ranks = 0;            // that have written it; 0 if every commit is in the shared folder
  std::vector<RankId> pieces;  // the ranks whose files are whole here, in order
};

// All vectors but the roster are by keeper.
class CopyMap {
 public:
  explicit CopyMap(std::vector<Copies> reports);

  // Whether the ranks have restored, and depend on local copies.
  bool is_in_use() const { return latest_.ranks != 0; }
  bool holds_any(KeeperId keeper) const;
  // Whether one that stays has each piece that those who leave have.
  bool can_do_without(const std::vector<KeeperId>& leavers, const std::vector<bool>& stays) const;

  // Whether these keepers have all of the newest checkpoint, if there is one.
  bool is_whole_on(const std::vector<bool>& is_there) const;
  // Changes as few seats as it takes for the roster to have the newest checkpoint that the fit
  // keepers have whole. Keepers that had no seat in `before` lose theirs first.
  void seat_holders(std::vector<KeeperId>& roster, const std::vector<KeeperId>& before,
                    const std::vector<bool>& is_fit) const;

 private:
  std::vector<int> count_copies(const Copies& wanted, const std::vector<bool>& is_there) const;
  void seat_all_with_pieces(std::vector<KeeperId>& roster, const std::vector<bool>& is_fit) const;
  bool is_whole_on(const Copies& wanted, const std::vector<bool>& is_there) const;

  const std::vector<Copies> reports_;
  Copies latest_;                    // of the latest restore
  std::vector<Copies> checkpoints_;  // of its lineage, the newest first
};

}  // namespace sluice
