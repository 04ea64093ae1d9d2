#include "mpi/reductions/typed_reduction.h"

#include <algorithm>
#include <cstdlib>

namespace sluice::mpi {
namespace {

// How much memory a batch of unpacked elements may span, unless one element needs more.
constexpr std::size_t kBatchBytes = 128 * kKiB;
// Only a type made of absolute addresses, some on the stack and some not, is wider than this.
constexpr MPI_Aint kWidestElement = MPI_Aint{1} << 36;
// A type that begins further from its address than this is taken to be made of absolute addresses.
constexpr MPI_Aint kLongestUnnamedStart = 64 * kKiB;

// The bytes of an element that a user's operation may touch, counted from its address. One that
// assigns whole structs touches all of the extent, and not only the members that the type names.
struct Reach {
  explicit Reach(const Datatype& type) {
    const MPI_Aint upper_bound = type.lower_bound() + type.extent();
    first = std::min({type.true_lower_bound(), type.lower_bound(), upper_bound});
    end = std::max({type.true_lower_bound() + type.true_extent(), type.lower_bound(), upper_bound});
    // A struct whose first members are left out begins before its type does.
    if (0 < first && first <= kLongestUnnamedStart) first = 0;
  }
  MPI_Aint bytes() const { return end - first; }

  MPI_Aint first;
  MPI_Aint end;
};

// Room for elements laid out as the program has them.
class UnpackedArray {
 public:
  UnpackedArray(collective::BlockPool& pool, const Datatype& type, std::size_t count)
      : type_(type),
        storage_(pool, Reach(type).bytes() + (count - 1) * std::abs(type.extent()) + kAlignment) {
    const MPI_Aint last = static_cast<MPI_Aint>(count - 1) * type.extent();
    const MPI_Aint lowest = Reach(type).first + std::min<MPI_Aint>(last, 0);
    const std::uintptr_t origin = reinterpret_cast<std::uintptr_t>(storage_.data()) - lowest;
    origin_ = reinterpret_cast<std::byte*>((origin + kAlignment - 1) / kAlignment * kAlignment);
  }

  std::byte* origin() const { return origin_; }
  Buffer first(std::size_t bytes) const {
    return type_.buffer(origin_, static_cast<MPI_Count>(bytes / type_.size()));
  }

 private:
  static constexpr std::size_t kAlignment = collective::BlockPool::kAlignment;

  const Datatype& type_;
  collective::Scratch storage_;
  std::byte* origin_;
};

// The smallest part of the data that the operation can be applied to.
std::size_t grain_of(MPI_Op op, const Datatype& type) {
  const bool splits = !type.is_predefined() && UserOperator::is_predefined_operator(op) &&
                      type.element() != MPI_DATATYPE_NULL;
  return std::max<std::size_t>(splits ? Datatype::from(type.element()).size() : type.size(), 1);
}

}  // namespace

TypedReduction::TypedReduction(MPI_Op op, Datatype& type, collective::BlockPool& pool)
    : Reduction(grain_of(op, type)), type_(type), pool_(pool) {
  if (!UserOperator::is_predefined_operator(op)) {
    user_function_ = UserOperator::from(op).function;
    if (Reach(type).bytes() > kWidestElement) {
      fail(MPI_ERR_TYPE, "one element spans {} bytes, too many to unpack for a user's operation",
           Reach(type).bytes());
    }
    return;
  }
  kernel_ = find_kernel(op, type.element());
  if (!kernel_) fail(MPI_ERR_OP, "the operation is not defined on this datatype");
}

void TypedReduction::combine(const std::byte* left, const std::byte* right, std::byte* out,
                             std::size_t bytes) {
  if (kernel_) return kernel_(left, right, out, bytes);
  if (bytes == 0) return;
  // A user's function leaves its result in place of the right operand.
  if (!type_->is_contiguous() || type_->true_lower_bound() != 0 || type_->lower_bound() != 0) {
    return combine_unpacked(left, right, out, bytes);
  }
  if (out == left) return combine_into_left(out, right, bytes);
  if (out != right) std::memcpy(out, right, bytes);
  call_user(left, out, bytes);
}

// One array in place of two, so it can be twice as long.
void TypedReduction::combine_into_left(std::byte* left, const std::byte* right, std::size_t bytes) {
  const std::size_t batch = std::min(whole_elements(2 * kBatchBytes), bytes);
  const collective::Scratch in_out(pool_, batch);
  for (std::size_t offset = 0; offset < bytes; offset += batch) {
    const std::size_t length = std::min(batch, bytes - offset);
    std::memcpy(in_out.data(), right + offset, length);
    call_user(left + offset, in_out.data(), length);
    std::memcpy(left + offset, in_out.data(), length);
  }
}

void TypedReduction::combine_unpacked(const std::byte* left, const std::byte* right, std::byte* out,
                                      std::size_t bytes) {
  const std::size_t stride = std::max<std::size_t>(std::abs(type_->extent()), element_bytes());
  const std::size_t batch =
      std::clamp<std::size_t>(kBatchBytes / stride, 1, bytes / element_bytes());
  const UnpackedArray in(pool_, *type_, batch);
  const UnpackedArray in_out(pool_, *type_, batch);
  for (std::size_t offset = 0; offset < bytes; offset += batch * element_bytes()) {
    const std::size_t length = std::min(batch * element_bytes(), bytes - offset);
    in.first(length).write(0, {left + offset, length});
    in_out.first(length).write(0, {right + offset, length});
    call_user(in.origin(), in_out.origin(), length);
    in_out.first(length).read(0, {out + offset, length});
  }
}

void TypedReduction::call_user(const std::byte* in, std::byte* in_out, std::size_t bytes) const {
  (*user_function_)(in, in_out, static_cast<MPI_Count>(bytes / element_bytes()), *type_);
}

}  // namespace sluice::mpi
