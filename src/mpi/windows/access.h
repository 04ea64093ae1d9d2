// From the arguments of a put, a get or an accumulate to its effect. What a mapped target needs is
// inline, because such a call is otherwise little more than a copy.
#pragma once

#include "mpi/objects/datatype/datatype.h"
#include "mpi/windows/memory_window.h"

namespace sluice::mpi {

// A buffer at the origin.
struct OwnSide {
  OwnSide() = default;
  OwnSide(const void* address, MPI_Count count, MPI_Datatype handle)
      : type(&Datatype::of_message(handle, count)), buffer(type->buffer(address, count)) {}

  const Datatype* type = nullptr;
  Buffer buffer;
};

struct TargetSide {
  TargetSide(int target, MPI_Aint at, MPI_Count items, MPI_Datatype handle)
      : rank(target),
        displacement(at),
        count(items),
        type(Datatype::of_message(handle, items)),
        bytes(total_count(items, static_cast<MPI_Count>(type.size()))) {}

  int rank;
  MPI_Aint displacement;
  MPI_Count count;
  const Datatype& type;
  std::uint64_t bytes;
};

class TypeScattering final : public onesided::Scattering {
 public:
  explicit TypeScattering(const Datatype& type) : type_(type) {}

  void visit_runs(std::uint64_t base, std::uint64_t offset, std::uint64_t bytes,
                  FunctionRef<bool(const Runs&)> visit) const override {
    type_.array_map().visit_runs(base, offset, bytes, visit);
  }

 private:
  const Datatype& type_;
};

struct WindowAccess {
  TargetSide target;
  onesided::Action action;
  std::uint64_t bytes;  // that it reaches, of the target's
  OwnSide operand = {};
  OwnSide result = {};
  bool is_atomic = false;
  onesided::Kernel kernel = nullptr;
};

// Checks the range, and returns where the target's buffer has its address in the part.
[[gnu::always_inline]] inline std::uint64_t place_of(const MemoryWindow& window,
                                                     const TargetSide& target) {
  if (window.flavor == MPI_WIN_FLAVOR_DYNAMIC) return target.displacement;  // its server checks
  __extension__ using Wide = __int128;
  const Part& part = window.parts[target.rank];
  const Wide place = Wide{target.displacement} * part.unit;
  const Wide last_item = Wide{target.count - 1} * target.type.extent();
  const Wide first = place + target.type.true_lower_bound();
  if (first + std::min<Wide>(last_item, 0) < 0 ||
      first + std::max<Wide>(last_item, 0) + target.type.true_extent() > part.bytes) [[unlikely]] {
    fail(target.displacement < 0 ? MPI_ERR_DISP : MPI_ERR_RMA_RANGE,
         "an access of {} bytes at displacement {} is not within the {} bytes of rank {}",
         target.bytes, target.displacement, part.bytes, target.rank);
  }
  return static_cast<std::uint64_t>(place);
}

// Has the target's server do it. With a request, it makes that too.
void send_to_server(const char* name, MemoryWindow& window, const WindowAccess& access,
                    std::uint64_t place, MPI_Request* request);
// Waits until all that this rank has sent to that server has taken effect.
void await_server(const char* name, MemoryWindow& window, int rank);
MPI_Request finished_request(const char* name, MemoryWindow& window);
void wait_to_update(PartControl& control);

[[gnu::always_inline]] inline void perform_here(const WindowAccess& access, const Part& part,
                                                std::uint64_t place) {
  Buffer target = access.target.type.buffer(part.base + place, access.target.count);
  target.bytes = access.bytes;
  std::atomic<bool>& is_being_updated = part.control->is_being_updated;
  if (access.is_atomic && is_being_updated.exchange(true, std::memory_order_acquire)) {
    wait_to_update(*part.control);
  }
  perform(access.action, access.kernel, target, TypeScattering(access.target.type),
          access.operand.buffer, access.result.buffer);
  if (access.is_atomic) is_being_updated.store(false, std::memory_order_release);
}

// The request is null in the calls that have none.
[[gnu::always_inline]] inline void carry_out(const char* name, MemoryWindow& window,
                                             const WindowAccess& access, MPI_Request* request) {
  check_job();
  const int rank = access.target.rank;
  if (rank != MPI_PROC_NULL) {
    window.check_rank(rank);
    const Permit permit = window.epochs.permits[rank];
    if (permit < Permit::kSharedLock && !(permit == Permit::kNone && window.epochs.has_fenced)) {
      obtain_permit(window, rank);
    }
  }
  if (rank != MPI_PROC_NULL && access.bytes > 0) {
    const std::uint64_t place = place_of(window, access.target);
    const Part& part = window.parts[rank];
    // Accumulates are atomic only if all go the same way.
    if (access.is_atomic ? !window.is_all_mapped : !part.base) {
      return send_to_server(name, window, WindowAccess(access), place, request);
    }
    // A copy must not overtake this rank's accumulates.
    if (window.account.batches > 0) await_server(name, window, rank);
    // The request comes first, so that a call without memory for it has changed nothing.
    if (request) *request = finished_request(name, window);
    return perform_here(access, part, place);
  }
  if (request) *request = finished_request(name, window);
}

}  // namespace sluice::mpi
