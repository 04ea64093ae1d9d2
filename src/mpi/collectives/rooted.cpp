// Barrier, and the collectives that move data to or from a root.
#include <bit>

#include "mpi/collectives/buffer_arguments.h"
#include "mpi/collectives/collective_call.h"
#include "mpi/collectives/joint_call.h"

namespace sluice::mpi {
namespace {

class Barrier final : public Collective {
 public:
  explicit Barrier(const Communicator&) {}
  collective::Step algorithm(collective::Operation& op) override { return collective::barrier(op); }
};

// A program passes a barrier before it trusts what it has saved. So after a broadcast or scatter
// the barrier is an allreduce of the communicator's ledger, and does not leave that to the end.
void pass_barrier(const char* name, Communicator& communicator) {
  CollectiveState& state = communicator.collectives;
  if (communicator.is_inter() || !(state.has_unchecked_roots || state.has_persistent_roots)) {
    Barrier barrier(communicator);
    return run_to_end(name, communicator, barrier);
  }
  struct Sums {
    CallBalance ledger;
    std::uint64_t unfinished;
  };
  std::array<std::uint64_t, sizeof(Sums) / sizeof(std::uint64_t)> words{};
  {
    const Call call(name);
    words = std::bit_cast<decltype(words)>(Sums{state.ledger, state.unfinished.size()});
  }
  JointCall(name, communicator, "communicator").add_up(words);
  const auto [ledger, unfinished] = std::bit_cast<Sums>(words);
  state.has_unchecked_roots = ledger.calls != 0 || unfinished != 0;
  if (ledger.shows_disagreement()) {
    fail(MPI_ERR_OTHER,
         "the ranks disagreed about the root, the lengths or the function of an earlier "
         "collective, so some may have wrong data");
  }
}

class Broadcast final : public Collective {
 public:
  static constexpr bool kSpreadsFromRoot = true;

  Broadcast(const Communicator& communicator, const Even& data, int root)
      : root_(checked_root(communicator, root)) {
    if (root != MPI_PROC_NULL) data_ = arguments_.view(data);
  }

  collective::Step algorithm(collective::Operation& op) override {
    stamp_with_root(op, root_);
    if (data_.bytes() > 0 && root_ == (is_inter(op) ? MPI_ROOT : op.self())) op.claim_root();
    if (is_inter(op)) return collective::inter::broadcast(op, data_, root_);
    op.stamp_with(data_.bytes());
    return collective::broadcast(op, data_, root_);
  }
  CommonArguments common_arguments(const Communicator&) const override {
    return CommonArguments::of(data_.bytes(), root_);
  }

 private:
  BufferArguments arguments_;
  int root_;
  collective::View data_;
};

// Gather and scatter have the same arguments: each rank's own block, and all blocks at the root.
class RootedBlocks : public Collective {
 public:
  template <class All>
  RootedBlocks(const Communicator& communicator, const Even& own, const All& all, int root,
               bool gathers)
      : root_(checked_root(communicator, root)), uniform_(std::is_same_v<All, Even>) {
    const bool at_root = is_root(communicator, root);
    if (at_root) all_ = arguments_.blocks(all, communicator.peers().size());
    if (!has_own_block(root)) return;
    if (at_root && own.address == MPI_IN_PLACE) {
      own_ = all_.block(root);
      return;
    }
    own_ = arguments_.view(own);
    shares_buffer_ = at_root && own.address == all.address && !own_.is_same_as(all_.block(root));
    if (at_root && InputCopy::is_one_buffer(own.address, all.address) &&
        !InputCopy::can_move(own_, all_.block(root))) {
      copy_.make_room_for(gathers ? own_ : all_.block(root));
    }
  }

  CommonArguments common_arguments(const Communicator& communicator) const override {
    if (!uniform_) return {root_};
    const bool at_root = is_root(communicator, root_);
    return CommonArguments::of(at_root ? all_.partition().bytes(0) : own_.bytes(), root_);
  }
  // Blocks of one size may be bundled on their way.
  bool needs_much_scratch(int ranks) const override {
    return uniform_ && own_.bytes() > kLittleData / ranks;
  }

 protected:
  void stamp(collective::Operation& op) const {
    if (uniform_) op.stamp_with((op.self() == root_ ? all_.block(root_) : own_).bytes());
  }

  BufferArguments arguments_;
  int root_;
  bool uniform_;
  bool shares_buffer_ = false;  // so the root's own data may lie in the block of another rank
  collective::Blocks all_;
  collective::View own_;
  InputCopy copy_;  // of the root's own data
};

// At the root. Its data must have left the buffer's beginning before another rank's arrives there.
collective::Step gather_in_one_buffer(collective::Operation& op, collective::View own,
                                      const collective::Blocks& all, bool uniform) {
  const collective::View block = all.block(op.self());
  op.copy_own(own, block, !uniform);
  co_await collective::gather(op, block, all, op.self(), uniform);
}

// At the root. Its data may go to the buffer's beginning only when what lies there has been sent.
collective::Step scatter_in_one_buffer(collective::Operation& op, const collective::Blocks& all,
                                       collective::View own, bool uniform, InputCopy& copy) {
  const collective::View block = all.block(op.self());
  co_await collective::scatter(op, all, block, op.self(), uniform);
  op.copy_own(copy.of(block), own, !uniform);
}

class Gather final : public RootedBlocks {
 public:
  Gather(const Communicator& communicator, const Even& own, const auto& all, int root)
      : RootedBlocks(communicator, own, all, root, /*gathers=*/true) {}
  collective::Step algorithm(collective::Operation& op) override {
    stamp_with_root(op, root_);
    if (is_inter(op)) return collective::inter::gather(op, own_, all_, root_, uniform_);
    stamp(op);
    return shares_buffer_ ? gather_in_one_buffer(op, copy_.of(own_), all_, uniform_)
                          : collective::gather(op, own_, all_, root_, uniform_);
  }
};

class Scatter final : public RootedBlocks {
 public:
  static constexpr bool kSpreadsFromRoot = true;

  Scatter(const Communicator& communicator, const Even& own, const auto& all, int root)
      : RootedBlocks(communicator, own, all, root, /*gathers=*/false) {}
  collective::Step algorithm(collective::Operation& op) override {
    stamp_with_root(op, root_);
    const bool is_root = root_ == (is_inter(op) ? MPI_ROOT : op.self());
    if (is_root && (!uniform_ || all_.block(0).bytes() > 0)) op.claim_root();
    if (is_inter(op)) return collective::inter::scatter(op, all_, own_, root_, uniform_);
    stamp(op);
    return shares_buffer_ ? scatter_in_one_buffer(op, all_, own_, uniform_, copy_)
                          : collective::scatter(op, all_, own_, root_, uniform_);
  }
};

}  // namespace

SLUICE_MPI(Barrier)(MPI_Comm comm) {
  return enter(__func__, comm, [&](const char* name) {
    Communicator& communicator = Communicator::of_collective(name, comm);
    record_call(name, communicator, CallKind::kOperation,
                [&] { pass_barrier(name, communicator); });
  });
}

SLUICE_MPI(Ibarrier)(MPI_Comm comm, MPI_Request* request) {
  return nonblocking<Barrier>(__func__, comm, request);
}

SLUICE_MPI(Barrier_init)(MPI_Comm comm, MPI_Info info, MPI_Request* request) {
  return persistent<Barrier>(__func__, comm, info, request);
}

SLUICE_COLLECTIVE(Bcast, Ibcast, Broadcast,
                  (void* buffer, Count count, MPI_Datatype datatype, int root),
                  Even{buffer, count, datatype}, root)

SLUICE_COLLECTIVE(Gather, Igather, Gather,
                  (const void* sendbuf, Count sendcount, MPI_Datatype sendtype, void* recvbuf,
                   Count recvcount, MPI_Datatype recvtype, int root),
                  Even{sendbuf, sendcount, sendtype}, Even{recvbuf, recvcount, recvtype}, root)

SLUICE_COLLECTIVE(Gatherv, Igatherv, Gather,
                  (const void* sendbuf, Count sendcount, MPI_Datatype sendtype, void* recvbuf,
                   const Count recvcounts[], const Displacement rdispls[], MPI_Datatype recvtype,
                   int root),
                  Even{sendbuf, sendcount, sendtype},
                  Uneven{recvbuf, recvcounts, rdispls, recvtype}, root)

SLUICE_COLLECTIVE(Scatter, Iscatter, Scatter,
                  (const void* sendbuf, Count sendcount, MPI_Datatype sendtype, void* recvbuf,
                   Count recvcount, MPI_Datatype recvtype, int root),
                  Even{recvbuf, recvcount, recvtype}, Even{sendbuf, sendcount, sendtype}, root)

SLUICE_COLLECTIVE(Scatterv, Iscatterv, Scatter,
                  (const void* sendbuf, const Count sendcounts[], const Displacement sdispls[],
                   MPI_Datatype sendtype, void* recvbuf, Count recvcount, MPI_Datatype recvtype,
                   int root),
                  Even{recvbuf, recvcount, recvtype},
                  Uneven{sendbuf, sendcounts, sdispls, sendtype}, root)

}  // namespace sluice::mpi
