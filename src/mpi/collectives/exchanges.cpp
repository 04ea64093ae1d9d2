// The collectives in which every rank has data for every other.
#include "mpi/collectives/buffer_arguments.h"
#include "mpi/collectives/collective_call.h"
#include "mpi/collectives/one_buffer.h"

namespace sluice::mpi {
namespace {

class Allgather final : public Collective {
 public:
  template <class All>
  Allgather(const Communicator& communicator, const Even& own, const All& all)
      : all_(arguments_.blocks(all, communicator.peers().size())) {
    const bool in_place = own.address == MPI_IN_PLACE && !communicator.is_inter();
    own_ = in_place ? all_.block(communicator.rank()) : arguments_.view(own);
    if (!InputCopy::is_one_buffer(own.address, all.address)) return;
    if (communicator.is_inter() || !InputCopy::can_move(own_, all_.block(communicator.rank()))) {
      copy_.make_room_for(own_);
    }
  }

  collective::Step algorithm(collective::Operation& op) override {
    if (is_inter(op)) return collective::inter::allgather(op, copy_.of(own_), all_);
    op.stamp_with(all_.partition(), op.size());
    return collective::allgather(op, copy_.of(own_), all_);
  }
  CommonArguments common_arguments(const Communicator& communicator) const override {
    return CommonArguments::of(all_.partition(), communicator.peers().size());
  }

 private:
  BufferArguments arguments_;
  collective::Blocks all_;
  collective::View own_;
  InputCopy copy_;
};

bool begin_together(const collective::View& one, const collective::View& other) {
  return one.bytes() > 0 && other.bytes() > 0 && one.part(0, 1).is_same_as(other.part(0, 1));
}

class Alltoall final : public Collective {
 public:
  template <class Memory>
  Alltoall(const Communicator& communicator, const Memory& input, const Memory& output)
      : in_place_(input.address == MPI_IN_PLACE && !communicator.is_inter()),
        output_(arguments_.blocks(output, communicator.peers().size())) {
    if (in_place_) return;
    input_ = arguments_.blocks(input, communicator.peers().size());
    // Any block, since a rank's own is often empty. Even ones begin together if the first do.
    const int blocks = output_.is_uniform() ? 1 : communicator.peers().size();
    for (int rank = 0; rank < blocks; ++rank) {
      if (input_.partition().bytes(rank) == 0) continue;
      if (begin_together(input_.block(rank), output_.block(rank))) fail_aliased();
    }
    if (input.address != output.address) return;
    const int ranks = communicator.peers().size();
    const Overlap overlap =
        overlap_of(reaches_of(input, input_, ranks), reaches_of(output, output_, ranks));
    if (overlap == Overlap::kAtTheirStart) fail_aliased();
    if (overlap == Overlap::kPossible) copy_.make_room_for(input_, std::vector(ranks, true));
  }

  collective::Step algorithm(collective::Operation& op) override {
    if (is_inter(op)) return collective::inter::alltoall(op, copy_.of(input_), output_);
    if (output_.is_uniform()) op.stamp_with(output_.block(0).bytes());
    return collective::alltoall(op, in_place_ ? output_ : copy_.of(input_), output_);
  }
  CommonArguments common_arguments(const Communicator&) const override {
    return CommonArguments::of(output_.is_uniform() ? output_.partition().bytes(0) : 0);
  }
  bool needs_much_scratch(int ranks) const override {
    return in_place_ || (output_.is_uniform() && output_.block(0).bytes() > kLittleData / ranks);
  }

 private:
  BufferArguments arguments_;
  bool in_place_;
  collective::Blocks input_;
  collective::Blocks output_;
  InputBlocksCopy copy_;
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
