// An MPI_Op applied to a datatype.
#pragma once

#include <optional>

#include "mpi/objects/datatype/datatype.h"
#include "mpi/reductions/kernels.h"
#include "mpi/reductions/user_operator.h"
#include "protocol/rank/collective/memory/block_pool.h"
#include "protocol/rank/collective/reducing/reduction.h"

namespace sluice::mpi {

// A predefined operation also works on a derived datatype that is made of one predefined type.
class TypedReduction final : public collective::Reduction {
 public:
  // Fails unless the operation is defined on the type. The pool is used only by combine().
  TypedReduction(MPI_Op op, Datatype& type, collective::BlockPool& pool);

  const Datatype& type() const { return *type_; }
  // None for a predefined operation.
  const std::optional<UserFunction>& user_function() const { return user_function_; }

  void combine(const std::byte* left, const std::byte* right, std::byte* out,
               std::size_t bytes) override;
  bool may_change_left() const override { return kernel_ == nullptr; }

 private:
  void combine_into_left(std::byte* left, const std::byte* right, std::size_t bytes);
  void combine_unpacked(const std::byte* left, const std::byte* right, std::byte* out,
                        std::size_t bytes);
  void call_user(const std::byte* in, std::byte* in_out, std::size_t bytes) const;

  Ref<Datatype> type_;
  collective::BlockPool& pool_;
  Kernel kernel_ = nullptr;
  std::optional<UserFunction> user_function_;
};

}  // namespace sluice::mpi
