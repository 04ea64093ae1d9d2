// One rank's one-sided operations, and the model that checks them.
#pragma once

#include "engine/random.h"
#include "engine/routine.h"
#include "protocol/rank/onesided/origin.h"
#include "protocol/rank/onesided/server.h"

namespace sluice::sim {

struct World;
class Rank;

// Set by --windows. It is off otherwise so that it changes no other seed's job.
inline bool wants_windows = false;

// Up to six ranks have a window. Each part has a stripe for every origin, of which that origin
// keeps an exact copy, and a counter that they all raise with a get and a put under the exclusive
// lock.
class Windows {
 public:
  // Null for a rank that takes no part.
  static std::unique_ptr<Windows> open(World& world, Rank& rank, RankId self);
  Windows(World& world, Rank& rank, std::vector<RankId> members, std::size_t own);

  bool advance();
  Routine run_epoch();
  // The first member computes meanwhile, and so has only its progress thread.
  Routine run_last_epochs();

 private:
  using Cell = std::uint32_t;
  struct Call;

  Routine lock(RankId target, onesided::LockKind kind);
  Routine unlock(RankId target, onesided::LockKind kind);
  Routine raise_counter(std::size_t member);
  Call& choose_call(std::list<Call>& calls, std::size_t member, std::size_t first, std::size_t room,
                    bool is_atomic);
  Routine issue(onesided::Operation operation);
  Routine await(RankId target, onesided::Origin::Milestone milestone);
  Windows* of(RankId member) const;

  World& world_;
  Rank& rank_;
  const std::vector<RankId> members_;
  const std::size_t own_;
  Random random_;
  const onesided::Limits limits_;
  const std::size_t stripe_cells_;
  onesided::Origin origin_;
  onesided::Server server_;
  onesided::Account account_;
  onesided::LockWord lock_;
  std::vector<Cell> part_;   // the stripes by origin, and then the counter
  std::vector<Cell> model_;  // this rank's stripes by target
  Cell times_raised_ = 0;
  bool has_finished_ = false;
};

}  // namespace sluice::sim
