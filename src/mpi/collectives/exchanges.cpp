// The collectives in which every rank has data for every other.
#include "mpi/collectives/buffer_arguments.h"
#include "mpi/collectives/collective_call.h"

namespace sluice::mpi {
namespace {

class Allgather final : public Collective {
 public:
  template <class All>
  Allgather(const Communicator& communicator, const Even& own, const All& all)
      : all_(arguments_.blocks(all, communicator.size())), own_(all_.block(communicator.rank())) {
    if (own.address == MPI_IN_PLACE) return;
    own_ = arguments_.view(own);
    check_apart(own_, all_.block(communicator.rank()));
  }

  collective::Step algorithm(collective::Operation& op) override {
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
      : in_place_(input.address == MPI_IN_PLACE),
        output_(arguments_.blocks(output, communicator.size())) {
    if (in_place_) return;
    input_ = arguments_.blocks(input, communicator.size());
    check_apart(input_.block(communicator.rank()), output_.block(communicator.rank()));
  }

  collective::Step algorithm(collective::Operation& op) override {
    return collective::alltoall(op, in_place_ ? output_ : input_, output_);
  }

 private:
  BufferArguments arguments_;
  bool in_place_;
  collective::Blocks input_;
  collective::Blocks output_;
};

}  // namespace

SLUICE_MPI(Allgather)
(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf, int recvcount,
 MPI_Datatype recvtype, MPI_Comm comm) {
  return blocking<Allgather>(__func__, comm, Even{sendbuf, sendcount, sendtype},
                             Even{recvbuf, recvcount, recvtype});
}

SLUICE_MPI(Iallgather)
(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf, int recvcount,
 MPI_Datatype recvtype, MPI_Comm comm, MPI_Request* request) {
  return nonblocking<Allgather>(__func__, comm, request, Even{sendbuf, sendcount, sendtype},
                                Even{recvbuf, recvcount, recvtype});
}

SLUICE_MPI(Allgatherv)
(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf, const int recvcounts[],
 const int displs[], MPI_Datatype recvtype, MPI_Comm comm) {
  return blocking<Allgather>(__func__, comm, Even{sendbuf, sendcount, sendtype},
                             Uneven{recvbuf, recvcounts, displs, recvtype});
}

SLUICE_MPI(Iallgatherv)
(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf, const int recvcounts[],
 const int displs[], MPI_Datatype recvtype, MPI_Comm comm, MPI_Request* request) {
  return nonblocking<Allgather>(__func__, comm, request, Even{sendbuf, sendcount, sendtype},
                                Uneven{recvbuf, recvcounts, displs, recvtype});
}

SLUICE_MPI(Alltoall)
(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf, int recvcount,
 MPI_Datatype recvtype, MPI_Comm comm) {
  return blocking<Alltoall>(__func__, comm, Even{sendbuf, sendcount, sendtype},
                            Even{recvbuf, recvcount, recvtype});
}

SLUICE_MPI(Ialltoall)
(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf, int recvcount,
 MPI_Datatype recvtype, MPI_Comm comm, MPI_Request* request) {
  return nonblocking<Alltoall>(__func__, comm, request, Even{sendbuf, sendcount, sendtype},
                               Even{recvbuf, recvcount, recvtype});
}

SLUICE_MPI(Alltoallv)
(const void* sendbuf, const int sendcounts[], const int sdispls[], MPI_Datatype sendtype,
 void* recvbuf, const int recvcounts[], const int rdispls[], MPI_Datatype recvtype, MPI_Comm comm) {
  return blocking<Alltoall>(__func__, comm, Uneven{sendbuf, sendcounts, sdispls, sendtype},
                            Uneven{recvbuf, recvcounts, rdispls, recvtype});
}

SLUICE_MPI(Ialltoallv)
(const void* sendbuf, const int sendcounts[], const int sdispls[], MPI_Datatype sendtype,
 void* recvbuf, const int recvcounts[], const int rdispls[], MPI_Datatype recvtype, MPI_Comm comm,
 MPI_Request* request) {
  return nonblocking<Alltoall>(__func__, comm, request,
                               Uneven{sendbuf, sendcounts, sdispls, sendtype},
                               Uneven{recvbuf, recvcounts, rdispls, recvtype});
}

SLUICE_MPI(Alltoallw)
(const void* sendbuf, const int sendcounts[], const int sdispls[], const MPI_Datatype sendtypes[],
 void* recvbuf, const int recvcounts[], const int rdispls[], const MPI_Datatype recvtypes[],
 MPI_Comm comm) {
  return blocking<Alltoall>(__func__, comm, Mixed{sendbuf, sendcounts, sdispls, sendtypes},
                            Mixed{recvbuf, recvcounts, rdispls, recvtypes});
}

SLUICE_MPI(Ialltoallw)
(const void* sendbuf, const int sendcounts[], const int sdispls[], const MPI_Datatype sendtypes[],
 void* recvbuf, const int recvcounts[], const int rdispls[], const MPI_Datatype recvtypes[],
 MPI_Comm comm, MPI_Request* request) {
  return nonblocking<Alltoall>(__func__, comm, request,
                               Mixed{sendbuf, sendcounts, sdispls, sendtypes},
                               Mixed{recvbuf, recvcounts, rdispls, recvtypes});
}

}  // namespace sluice::mpi
