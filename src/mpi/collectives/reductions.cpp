// The collectives that combine data.
#include "mpi/collectives/buffer_arguments.h"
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

// In an intercommunicator, the arguments of the ranks beside the root mean nothing.
constexpr Operands kNoOperands{nullptr, nullptr, MPI_BYTE, MPI_BOR};

class Reducing : public Collective {
 public:
  CommonArguments common_arguments(const Communicator&) const override {
    return CommonArguments::of(input_.bytes());
  }
  bool calls_the_program() const override { return reduction_.user_function().has_value(); }
  bool needs_much_scratch(int /*ranks*/) const override { return input_.bytes() > kLittleData; }

 protected:
  Reducing(const Communicator& communicator, const Operands& operands)
      : reduction_(operands.op, Datatype::committed(operands.type), collective_pool()),
        allows_in_place_(!communicator.is_inter()) {}

  void use_input(const void* address, MPI_Count count) {
    input_ = reduction_.type().buffer(address, count);
  }
  void use_both(const Operands& operands, MPI_Count input_count, MPI_Count output_count) {
    const bool in_place = allows_in_place_ && operands.input == MPI_IN_PLACE;
    use_input(in_place ? operands.output : operands.input, input_count);
    output_ = reduction_.type().buffer(operands.output, output_count);
  }
  // For where either every rank has a result or none has.
  void use_both_apart(const Operands& operands, MPI_Count input_count, MPI_Count output_count) {
    use_both(operands, input_count, output_count);
    if (operands.input == operands.output && output_.bytes() > 0) fail_aliased();
  }

  TypedReduction reduction_;
  bool allows_in_place_;
  collective::View input_;
  collective::View output_;
};

class Reduce final : public Reducing {
 public:
  Reduce(const Communicator& communicator, const Operands& operands, MPI_Count count, int root)
      : Reducing(communicator, root == MPI_PROC_NULL ? kNoOperands : operands),
        root_(checked_root(communicator, root)) {
    if (root == MPI_PROC_NULL) return;
    if (root == MPI_ROOT) {
      output_ = reduction_.type().buffer(operands.output, count);
    } else if (is_root(communicator, root)) {
      use_both(operands, count, count);
    } else {
      // Only the root may work in place, but it would not know that the others had been refused.
      const bool in_place = allows_in_place_ && operands.input == MPI_IN_PLACE;
      use_input(in_place ? operands.output : operands.input, count);
    }
  }
  collective::Step algorithm(collective::Operation& op) override {
    stamp_with_root(op, root_);
    if (is_inter(op)) return collective::inter::reduce(op, input_, output_, reduction_, root_);
    return collective::reduce(op, input_, output_, reduction_, root_);
  }
  CommonArguments common_arguments(const Communicator&) const override {
    return CommonArguments::of((root_ == MPI_ROOT ? output_ : input_).bytes(), root_);
  }

 private:
  int root_;
};

class Allreduce final : public Reducing {
 public:
  Allreduce(const Communicator& communicator, const Operands& operands, MPI_Count count)
      : Reducing(communicator, operands) {
    use_both_apart(operands, count, count);
  }
  collective::Step algorithm(collective::Operation& op) override {
    if (is_inter(op)) return collective::inter::allreduce(op, input_, output_, reduction_);
    op.stamp_with(input_.bytes());
    return collective::allreduce(op, input_, output_, reduction_);
  }
};

class ReduceScatter final : public Reducing {
 public:
  ReduceScatter(const Communicator& communicator, const Operands& operands, MPI_Count count)
      : Reducing(communicator, operands), shares_(count * reduction_.type().size()) {
    use_both_apart(operands, total_count(count, communicator.size()), count);
  }
  ReduceScatter(const Communicator& communicator, const Operands& operands, IntegerArray counts)
      : Reducing(communicator, operands) {
    std::vector<std::uint64_t> offsets{0};
    MPI_Count total = 0;
    counts.checked(communicator.size(), "recvcounts");
    for (int rank = 0; rank < communicator.size(); ++rank) {
      check_count(counts[rank]);
      if (__builtin_add_overflow(total, counts[rank], &total)) {
        fail(MPI_ERR_COUNT, "the sum of the counts is too large");
      }
      offsets.push_back(total * reduction_.type().size());
    }
    shares_ = collective::Partition(std::move(offsets));
    use_both(operands, total, counts[communicator.rank()]);
  }
  collective::Step algorithm(collective::Operation& op) override {
    if (is_inter(op))
      return collective::inter::reduce_scatter(op, input_, output_, shares_, reduction_);
    op.stamp_with(shares_, op.size());
    return collective::reduce_scatter(op, input_, output_, shares_, reduction_);
  }
  CommonArguments common_arguments(const Communicator& communicator) const override {
    return CommonArguments::of(shares_, communicator.size());
  }

 private:
  collective::Partition shares_;
};

class Scan final : public Reducing {
 public:
  Scan(const Communicator& communicator, const Operands& operands, MPI_Count count)
      : Reducing(communicator, operands) {
    communicator.check_intra();
    use_both_apart(operands, count, count);
  }
  collective::Step algorithm(collective::Operation& op) override {
    return collective::scan(op, input_, output_, reduction_);
  }
};

class ExclusiveScan final : public Reducing {
 public:
  ExclusiveScan(const Communicator& communicator, const Operands& operands, MPI_Count count)
      : Reducing(communicator, operands) {
    communicator.check_intra();
    // Rank 0 gets no result, and so needs no buffer for one.
    use_both_apart(operands, count, communicator.rank() == 0 && !operands.output ? 0 : count);
  }
  collective::Step algorithm(collective::Operation& op) override {
    return collective::exclusive_scan(op, input_, output_, reduction_);
  }
};

}  // namespace

SLUICE_COLLECTIVE(Reduce, Ireduce, Reduce,
                  (const void* sendbuf, void* recvbuf, Count count, MPI_Datatype datatype,
                   MPI_Op op, int root),
                  Operands{sendbuf, recvbuf, datatype, op}, count, root)

SLUICE_COLLECTIVE(Allreduce, Iallreduce, Allreduce,
                  (const void* sendbuf, void* recvbuf, Count count, MPI_Datatype datatype,
                   MPI_Op op),
                  Operands{sendbuf, recvbuf, datatype, op}, count)

SLUICE_COLLECTIVE(Reduce_scatter, Ireduce_scatter, ReduceScatter,
                  (const void* sendbuf, void* recvbuf, const Count counts[], MPI_Datatype datatype,
                   MPI_Op op),
                  Operands{sendbuf, recvbuf, datatype, op}, IntegerArray(counts))

SLUICE_COLLECTIVE(Reduce_scatter_block, Ireduce_scatter_block, ReduceScatter,
                  (const void* sendbuf, void* recvbuf, Count count, MPI_Datatype datatype,
                   MPI_Op op),
                  Operands{sendbuf, recvbuf, datatype, op}, count)

SLUICE_COLLECTIVE(Scan, Iscan, Scan,
                  (const void* sendbuf, void* recvbuf, Count count, MPI_Datatype datatype,
                   MPI_Op op),
                  Operands{sendbuf, recvbuf, datatype, op}, count)

SLUICE_COLLECTIVE(Exscan, Iexscan, ExclusiveScan,
                  (const void* sendbuf, void* recvbuf, Count count, MPI_Datatype datatype,
                   MPI_Op op),
                  Operands{sendbuf, recvbuf, datatype, op}, count)

}  // namespace sluice::mpi
