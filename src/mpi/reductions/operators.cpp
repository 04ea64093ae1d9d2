// Making reduction operations, and applying one without any communication.
#include "mpi/entry.h"
#include "mpi/reductions/typed_reduction.h"

namespace sluice::mpi {
namespace {

void reduce_packed(TypedReduction& reduction, const Buffer& in, const Buffer& in_out) {
  if (!in.layout && !in_out.layout) {
    return reduction.combine(in.base, in_out.base, in_out.base, in.bytes);
  }
  const std::size_t segment = std::min(in.bytes, reduction.whole_elements(64 * kKiB));
  std::vector<std::byte> left(segment);
  std::vector<std::byte> right(segment);
  for (std::uint64_t offset = 0; offset < in.bytes; offset += segment) {
    const std::size_t bytes = std::min(segment, in.bytes - offset);
    in.read(offset, {left.data(), bytes});
    in_out.read(offset, {right.data(), bytes});
    reduction.combine(left.data(), right.data(), right.data(), bytes);
    in_out.write(offset, {right.data(), bytes});
  }
}

int create_operator(const char* function, auto* user_fn, int commute, MPI_Op* op) {
  return enter(function, [&] {
    if (!user_fn) fail(MPI_ERR_ARG, "the function argument is a null pointer");
    MPI_Op& handle = required(op, "op");
    handle = UserOperator::create(UserFunction{user_fn}, commute != 0)->give_to_program();
  });
}

}  // namespace

SLUICE_MPI(Op_create)(MPI_User_function* user_fn, int commute, MPI_Op* op) {
  return create_operator(__func__, user_fn, commute, op);
}

SLUICE_MPI(Op_create_c)(MPI_User_function_c* user_fn, int commute, MPI_Op* op) {
  return create_operator(__func__, user_fn, commute, op);
}

SLUICE_MPI(Op_free)(MPI_Op* op) {
  return enter(__func__,
               [&] { UserOperator::from(required(op, "op")).take_from_program(*op, MPI_ERR_OP); });
}

SLUICE_MPI(Op_commutative)(MPI_Op op, int* commute) {
  return enter(__func__, [&] {
    required(commute, "commute") = UserOperator::is_predefined_operator(op)
                                       ? op != MPI_REPLACE && op != MPI_NO_OP
                                       : UserOperator::from(op).is_commutative;
  });
}

SLUICE_MPI_AND_C(Reduce_local,
                 (const void* inbuf, void* inoutbuf, Count count, MPI_Datatype datatype, MPI_Op op),
                 {
                   return enter(__func__, [&] {
                     collective::BlockPool unused;
                     TypedReduction reduction(op, Datatype::committed(datatype), unused);
                     const Buffer in = reduction.type().buffer(inbuf, count);
                     const Buffer in_out = reduction.type().buffer(inoutbuf, count);
                     if (in.bytes == 0) return;
                     if (inbuf == inoutbuf) fail(MPI_ERR_BUFFER, "the two buffers are the same");
                     if (!reduction.user_function() || gpu::is_staged(in) ||
                         gpu::is_staged(in_out)) {
                       return reduce_packed(reduction, in, in_out);
                     }
                     (*reduction.user_function())(inbuf, inoutbuf, count, reduction.type());
                   });
                 })

}  // namespace sluice::mpi
