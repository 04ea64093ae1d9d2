// What a rank says to its agent about connections to other ranks.
//
// A descriptor cannot pass through shared memory, so for this each rank calls a local socket of its
// agent, whose name is in MachineFacts. The agent answers with RankConnection values, each with its
// socket attached. When the line closes, the agent lets go of all that rank's connections.
#pragma once

#include "protocol/common/rank_connections.h"

namespace sluice::shm {

struct LineRequest {
  enum class Kind : std::uint32_t {
    kIntroduce,  // this is rank `rank`; always the first
    kDial,       // connect it to rank `rank`
    kRelease,    // it has closed `connection`
  };

  Kind kind = Kind::kIntroduce;
  RankId rank = 0;
  ConnectionId connection = 0;
};

}  // namespace sluice::shm
