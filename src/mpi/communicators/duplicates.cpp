// Duplicating a communicator, with and without waiting for its other members.
#include "mpi/collectives/collective_call.h"
#include "mpi/communicators/communicators.h"
#include "mpi/objects/communicator/context_ids.h"
#include "mpi/objects/info.h"
#include "mpi/reductions/typed_reduction.h"

namespace sluice::mpi {
namespace {

// It runs the attributes' copy functions, so hold no Call around it.
Ref<Communicator> copy_of(const Communicator& original, ContextId context) {
  Ref<Communicator> copy = Communicator::create(
      original.group(), runtime().rank(), context, original.error_handler.get(),
      original.is_inter() ? original.peers() : Ref<Group>());
  copy->topology = original.topology;
  original.attributes.copy_to(original.handle(), copy->attributes);
  return copy;
}

int duplicate(const char* function, MPI_Comm comm, MPI_Info info, MPI_Comm* result) {
  return create_communicator(function, comm, result, [&](const char* name, Communicator& parent) {
    Info::check(info);
    return copy_of(parent, agree_on_context(name, parent));
  });
}

collective::Step vote_until_agreed(collective::Operation& op, Agreement& agreement,
                                   collective::Reduction& larger, Communicator& copy) {
  while (!agreement.is_reached()) {
    Vote vote = agreement.vote();
    const collective::View both_fields(reinterpret_cast<std::byte*>(&vote), sizeof vote);
    co_await collective::allreduce(op, both_fields, both_fields, larger);
    agreement.hear(vote);
  }
  copy.set_context(agreement.context().value_or(kPendingContext));
}

// The agreement is one of the parent's nonblocking collectives, so it goes on in the background.
class ContextForCopy final : public Collective {
 public:
  explicit ContextForCopy(Communicator& copy) : copy_(copy) {}

  collective::Step algorithm(collective::Operation& op) override {
    return vote_until_agreed(op, agreement_, larger_, *copy_);
  }
  void check_result() const override { agreement_.checked_context(); }

 private:
  Ref<Communicator> copy_;
  Agreement agreement_{Agreement::Manner::kNonblocking};
  TypedReduction larger_{MPI_MAX, Datatype::from(MPI_UINT64_T), collective_pool()};
};

// As the standard asks, the copy has the attributes that the parent has at the time of the call.
int start_duplicate(const char* function, MPI_Comm comm, MPI_Info info, MPI_Comm* result,
                    MPI_Request* request) {
  return create_communicator(function, comm, result, [&](const char* name, Communicator& parent) {
    Info::check(info);
    required(request, "request") = MPI_REQUEST_NULL;
    Ref<Communicator> copy = copy_of(parent, kPendingContext);
    *request = run_as_request(name, parent, std::make_unique<ContextForCopy>(*copy));
    return copy;
  });
}

}  // namespace

SLUICE_MPI(Comm_dup)(MPI_Comm comm, MPI_Comm* newcomm) {
  return duplicate(__func__, comm, MPI_INFO_NULL, newcomm);
}

SLUICE_MPI(Comm_dup_with_info)(MPI_Comm comm, MPI_Info info, MPI_Comm* newcomm) {
  return duplicate(__func__, comm, info, newcomm);
}

SLUICE_MPI(Comm_idup)(MPI_Comm comm, MPI_Comm* newcomm, MPI_Request* request) {
  return start_duplicate(__func__, comm, MPI_INFO_NULL, newcomm, request);
}

SLUICE_MPI(Comm_idup_with_info)
(MPI_Comm comm, MPI_Info info, MPI_Comm* newcomm, MPI_Request* request) {
  return start_duplicate(__func__, comm, info, newcomm, request);
}

}  // namespace sluice::mpi
