// A collective file call, as one of its ranks makes it.
#pragma once

#include "mpi/collectives/joint_call.h"
#include "mpi/objects/process.h"

namespace sluice::mpi {

class CollectiveFileCall : public JointCall {
 public:
  // `ranks` is the file's own communicator.
  CollectiveFileCall(const char* name, Communicator& ranks) : JointCall(name, ranks, "file") {}

  // For work without which this rank cannot reach the next agreement. If it finds no memory, the
  // job fails, since the others would take this rank's next call for the rest of this one.
  void run_or_fail_job(FunctionRef<void()> work) const {
    try {
      work();
    } catch (const std::bad_alloc&) {
      const Call call(name());
      runtime().fail("ran out of memory in the middle of a collective file call");
      fail_job();
    }
  }
};

}  // namespace sluice::mpi
