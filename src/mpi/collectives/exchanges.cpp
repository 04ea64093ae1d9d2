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
    if (communicator.is_inter()) {
      own_ = arguments_.view(own);
    } else if (own.address == MPI_IN_PLACE) {
      own_ = all_.block(communicator.rank());
    } else {
      own_ = arguments_.view(own);
      check_apart(own_, all_.block(communicator.rank()));
    }
  }

  collective::Step algorithm(collective::Operation& op) override {
    if (is_inter(op)) return collective::inter::allgather(op, own_, all_);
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
    check_apart(input_.block(communicator.rank()), output_.block(communicator.rank()));
  }

  collective::Step algorithm(collective::Operation& op) override {
    if (is_inter(op)) return collective::inter::alltoall(op, input_, output_);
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
