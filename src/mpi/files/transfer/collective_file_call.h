// A collective file call, as one of its ranks makes it.
#pragma once

#include "mpi/collectives/joint_call.h"
#include "mpi/objects/process.h"

namespace sluice::mpi {

class CollectiveFileCall : public JointCall {
 public:
  // `ranks` is the file's own communicator.
  CollectiveFileCall(const char* name, Communicator& ranks) : JointCall(name, ranks, "file") {}
};

}  // namespace sluice::mpi
