// The collectives that combine data.
#include "mpi/collectives/collective_call.h"
#include "mpi/reductions/typed_reduction.h"

namespace sluice::mpi {
namespace {

struct Operands {
  const void* input;
  void* output;
  MPI_Datatype type;
  MPI_Op op;
};

class Reducing : public Collective {
 public:
  bool calls_the_program() const override { return reduction_.user_function().has_value(); }

 protected:
  explicit Reducing(const Operands& operands)
      : reduction_(operands.op, Datatype::committed(operands.type), collective_pool()) {}

  void use_input(const void* address, MPI_Count count) {
    input_ = reduction_.type().buffer(address, count);
  }
  void use_both(const Operands& operands, MPI_Count input_count, MPI_Count output_count) {
    use_input(operands.input == MPI_IN_PLACE ? operands.output : operands.input, input_count);
    output_ = reduction_.type().buffer(operands.output, output_count);
    if (operands.input == operands.output && output_.bytes() > 0) fail_aliased();
  }

  TypedReduction reduction_;
  collective::View input_;
  collective::View output_;
};

class Reduce final : public Reducing {
 public:
  Reduce(const Communicator& communicator, const Operands& operands, int count, int root)
      : Reducing(operands), root_(checked_root(communicator, root)) {
    if (communicator.rank() == root) {
      use_both(operands, count, count);
    } else {
      use_input(operands.input, count);
    }
  }
  collective::Step algorithm(collective::Operation& op) override {
    return collective::reduce(op, input_, output_, reduction_, root_);
  }

 private:
  int root_;
};

class Allreduce final : public Reducing {
 public:
  Allreduce(const Communicator&, const Operands& operands, int count) : Reducing(operands) {
    use_both(operands, count, count);
  }
  collective::Step algorithm(collective::Operation& op) override {
    return collective::allreduce(op, input_, output_, reduction_);
  }
};

class ReduceScatter final : public Reducing {
 public:
  ReduceScatter(const Communicator& communicator, const Operands& operands, int count)
      : Reducing(operands), shares_(count * reduction_.type().size()) {
    check_count(count);
    use_both(operands, MPI_Count{count} * communicator.size(), count);
  }
  ReduceScatter(const Communicator& communicator, const Operands& operands, const int* counts)
      : Reducing(operands) {
    std::vector<std::uint64_t> offsets{0};
    MPI_Count total = 0;
    for (const int count : required_array(counts, communicator.size(), "recvcounts")) {
      check_count(count);
      total += count;
      offsets.push_back(total * reduction_.type().size());
    }
    shares_ = collective::Partition(std::move(offsets));
    use_both(operands, total, counts[communicator.rank()]);
  }
  collective::Step algorithm(collective::Operation& op) override {
    return collective::reduce_scatter(op, input_, output_, shares_, reduction_);
  }

 private:
  collective::Partition shares_;
};

class Scan final : public Reducing {
 public:
  Scan(const Communicator&, const Operands& operands, int count) : Reducing(operands) {
    use_both(operands, count, count);
  }
  collective::Step algorithm(collective::Operation& op) override {
    return collective::scan(op, input_, output_, reduction_);
  }
};

class ExclusiveScan final : public Reducing {
 public:
  ExclusiveScan(const Communicator& communicator, const Operands& operands, int count)
      : Reducing(operands) {
    // Rank 0 gets no result, and so needs no buffer for one.
    use_both(operands, count, communicator.rank() == 0 && !operands.output ? 0 : count);
  }
  collective::Step algorithm(collective::Operation& op) override {
    return collective::exclusive_scan(op, input_, output_, reduction_);
  }
};

}  // namespace

SLUICE_MPI(Reduce)
(const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype, MPI_Op op, int root,
 MPI_Comm comm) {
  return blocking<Reduce>(__func__, comm, Operands{sendbuf, recvbuf, datatype, op}, count, root);
}

SLUICE_MPI(Ireduce)
(const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype, MPI_Op op, int root,
 MPI_Comm comm, MPI_Request* request) {
  return nonblocking<Reduce>(__func__, comm, request, Operands{sendbuf, recvbuf, datatype, op},
                             count, root);
}

SLUICE_MPI(Allreduce)
(const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype, MPI_Op op, MPI_Comm comm) {
  return blocking<Allreduce>(__func__, comm, Operands{sendbuf, recvbuf, datatype, op}, count);
}

SLUICE_MPI(Iallreduce)
(const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype, MPI_Op op, MPI_Comm comm,
 MPI_Request* request) {
  return nonblocking<Allreduce>(__func__, comm, request, Operands{sendbuf, recvbuf, datatype, op},
                                count);
}

SLUICE_MPI(Reduce_scatter)
(const void* sendbuf, void* recvbuf, const int recvcounts[], MPI_Datatype datatype, MPI_Op op,
 MPI_Comm comm) {
  return blocking<ReduceScatter>(__func__, comm, Operands{sendbuf, recvbuf, datatype, op},
                                 recvcounts);
}

SLUICE_MPI(Ireduce_scatter)
(const void* sendbuf, void* recvbuf, const int recvcounts[], MPI_Datatype datatype, MPI_Op op,
 MPI_Comm comm, MPI_Request* request) {
  return nonblocking<ReduceScatter>(__func__, comm, request,
                                    Operands{sendbuf, recvbuf, datatype, op}, recvcounts);
}

SLUICE_MPI(Reduce_scatter_block)
(const void* sendbuf, void* recvbuf, int recvcount, MPI_Datatype datatype, MPI_Op op,
 MPI_Comm comm) {
  return blocking<ReduceScatter>(__func__, comm, Operands{sendbuf, recvbuf, datatype, op},
                                 recvcount);
}

SLUICE_MPI(Ireduce_scatter_block)
(const void* sendbuf, void* recvbuf, int recvcount, MPI_Datatype datatype, MPI_Op op, MPI_Comm comm,
 MPI_Request* request) {
  return nonblocking<ReduceScatter>(__func__, comm, request,
                                    Operands{sendbuf, recvbuf, datatype, op}, recvcount);
}

SLUICE_MPI(Scan)
(const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype, MPI_Op op, MPI_Comm comm) {
  return blocking<Scan>(__func__, comm, Operands{sendbuf, recvbuf, datatype, op}, count);
}

SLUICE_MPI(Iscan)
(const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype, MPI_Op op, MPI_Comm comm,
 MPI_Request* request) {
  return nonblocking<Scan>(__func__, comm, request, Operands{sendbuf, recvbuf, datatype, op},
                           count);
}

SLUICE_MPI(Exscan)
(const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype, MPI_Op op, MPI_Comm comm) {
  return blocking<ExclusiveScan>(__func__, comm, Operands{sendbuf, recvbuf, datatype, op}, count);
}

SLUICE_MPI(Iexscan)
(const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype, MPI_Op op, MPI_Comm comm,
 MPI_Request* request) {
  return nonblocking<ExclusiveScan>(__func__, comm, request,
                                    Operands{sendbuf, recvbuf, datatype, op}, count);
}

}  // namespace sluice::mpi
