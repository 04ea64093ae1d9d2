// The collectives in which every rank has data for every other.
#include "mpi/collectives/buffer_arguments.h"
#include "mpi/collectives/collective_call.h"

namespace sluice::mpi {
namespace {

class Allgather final : public Collective {
 public:
  template <class All>
  Allgather(const Communicator& communicator, const Even& own, const All& all)
      : all_(arguments_.blocks(all, communicator.peers().size())) {
    const bool in_place = own.address == MPI_IN_PLACE && !communicator.is_inter();
    own_ = in_place ? all_.block(communicator.rank()) : arguments_.view(own);
  }

  collective::Step algorithm(collective::Operation& op) override {
    if (is_inter(op)) return collective::inter::allgather(op, own_, all_);
    for (int rank = 0; rank < (all_.is_uniform() ? 1 : op.size()); ++rank) {
      op.stamp_with(all_.block(rank).bytes());
    }
    return collective::allgather(op, own_, all_);
  }

 private:
  BufferArguments arguments_;
  collective::Blocks all_;
  collective::View own_;
};

class Alltoall final : public Collective {
 public:
  template <class Memory>
  Alltoall(const Communicator& communicator, const Memory& input, const Memory& output)
      : in_place_(input.address == MPI_IN_PLACE && !communicator.is_inter()),
        output_(arguments_.blocks(output, communicator.peers().size())) {
    if (in_place_) return;
    input_ = arguments_.blocks(input, communicator.peers().size());
    if (communicator.is_inter()) return;
    // Any block, since a rank's own is often empty. Even ones begin together if the first do.
    const int blocks = output_.is_uniform() ? 1 : communicator.size();
    for (int rank = 0; rank < blocks; ++rank) {
      const collective::View block = input_.block(rank);
      if (block.bytes() > 0 && block.is_same_as(output_.block(rank))) fail_aliased();
    }
  }

  collective::Step algorithm(collective::Operation& op) override {
    if (is_inter(op)) return collective::inter::alltoall(op, input_, output_);
    if (output_.is_uniform()) op.stamp_with(output_.block(0).bytes());
    return collective::alltoall(op, in_place_ ? output_ : input_, output_);
  }
  bool needs_much_scratch(int ranks) const override {
    return in_place_ || (output_.is_uniform() && output_.block(0).bytes() > kLittleData / ranks);
  }

 private:
  BufferArguments arguments_;
  bool in_place_;
  collective::Blocks input_;
  collective::Blocks output_;
};

}  // namespace

SLUICE_COLLECTIVE(Allgather, Iallgather, Allgather,
                  (const void* sendbuf, Count sendcount, MPI_Datatype sendtype, void* recvbuf,
                   Count recvcount, MPI_Datatype recvtype),
                  Even{sendbuf, sendcount, sendtype}, Even{recvbuf, recvcount, recvtype})

SLUICE_COLLECTIVE(Allgatherv, Iallgatherv, Allgather,
                  (const void* sendbuf, Count sendcount, MPI_Datatype sendtype, void* recvbuf,
                   const Count recvcounts[], const Displacement rdispls[], MPI_Datatype recvtype),
                  Even{sendbuf, sendcount, sendtype},
                  Uneven{recvbuf, recvcounts, rdispls, recvtype})

SLUICE_COLLECTIVE(Alltoall, Ialltoall, Alltoall,
                  (const void* sendbuf, Count sendcount, MPI_Datatype sendtype, void* recvbuf,
                   Count recvcount, MPI_Datatype recvtype),
                  Even{sendbuf, sendcount, sendtype}, Even{recvbuf, recvcount, recvtype})

SLUICE_COLLECTIVE(Alltoallv, Ialltoallv, Alltoall,
                  (const void* sendbuf, const Count sendcounts[], const Displacement sdispls[],
                   MPI_Datatype sendtype, void* recvbuf, const Count recvcounts[],
                   const Displacement rdispls[], MPI_Datatype recvtype),
                  Uneven{sendbuf, sendcounts, sdispls, sendtype},
                  Uneven{recvbuf, recvcounts, rdispls, recvtype})

SLUICE_COLLECTIVE(Alltoallw, Ialltoallw, Alltoall,
                  (const void* sendbuf, const Count sendcounts[], const Displacement sdispls[],
                   const MPI_Datatype sendtypes[], void* recvbuf, const Count recvcounts[],
                   const Displacement rdispls[], const MPI_Datatype recvtypes[]),
                  Mixed{sendbuf, sendcounts, sdispls, sendtypes},
                  Mixed{recvbuf, recvcounts, rdispls, recvtypes})

}  // namespace sluice::mpi
