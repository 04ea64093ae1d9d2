// Making and freeing windows, and the memory in them.
#include "mpi/communicators/communicators.h"
#include "mpi/gpu/driver.h"
#include "mpi/windows/memory_window.h"

namespace sluice::mpi {
namespace {

struct Wish {
  int flavor;
  MPI_Aint bytes = 0;
  MPI_Aint unit = 1;
  // The program's memory; or, if the window allocates, the variable that is to get its address.
  void* address = nullptr;

  bool allocates() const {
    return flavor == MPI_WIN_FLAVOR_ALLOCATE || flavor == MPI_WIN_FLAVOR_SHARED;
  }
};

void check(const Wish& wish, const Group& group) {
  if (wish.allocates()) {
    required(static_cast<void**>(wish.address), "address");
  } else if (wish.bytes > 0 && !wish.address) {
    fail(MPI_ERR_ARG, "the base of {} bytes is a null pointer", wish.bytes);
  } else {
    gpu::refuse_device_memory(wish.address, wish.bytes, "a window");
  }
  if (wish.flavor == MPI_WIN_FLAVOR_SHARED &&
      !std::ranges::all_of(group.members(), is_on_this_machine)) {
    fail(MPI_ERR_RMA_SHARED,
         "the ranks are on several machines; split them with MPI_Comm_split_type");
  }
}

void provide_memory(JointCall& joint, MemoryWindow& window, const Wish& wish,
                    std::size_t alignment) {
  if (!wish.allocates()) {
    window.own_part().base = static_cast<std::byte*>(wish.address);
    window.own_part().control = &window.own_control;
    return;
  }
  using enum PartMemory::Spacing;
  const Tally wishes =
      joint.agree({.most = alignment,
                   .sum = wish.flavor == MPI_WIN_FLAVOR_SHARED && !window.hints.allows_gaps()});
  window.memory.allocate(joint, window.parts, wishes.sum > 0 ? kNone : kWholePages, wishes.most);
  window.is_all_mapped = std::ranges::all_of(window.parts, &Part::control);
}

// No member leaves before all have done this, so no batch can come before its window.
void open_to_origins(JointCall& joint, MemoryWindow& window) {
  joint.attempt([&] {
    Call call(joint.name());
    const Part& own = window.own_part();
    window.regions = &WindowService::of(call).server.open(
        window.account.window, reinterpret_cast<std::uintptr_t>(own.base), own.control->lock);
    if (own.bytes > 0) SLUICE_CHECK(window.regions->add(0, own.bytes));
  });
  try {
    joint.agree();
  } catch (const Error&) {
    Call call(joint.name());
    if (window.regions) WindowService::of(call).server.close(window.account.window);
    throw;
  }
}

void take_part_in_creation(const char* name, Communicator& parent, MPI_Info info, const Wish& wish,
                           MPI_Win* result) {
  Ref<Communicator> ranks;
  record_constructor(name, parent,
                     [&] { ranks = derive_communicator(name, parent, parent.group()); });

  JointCall joint(name, *ranks, "window");
  joint.attempt([&] {
    required(result, "window") = MPI_WIN_NULL;
    check(wish, ranks->group());
  });
  std::vector<Part> parts = gather_parts(joint, wish.bytes, wish.unit);
  Ref<MemoryWindow> window;
  std::size_t alignment = 1;
  joint.attempt([&] {
    if (wish.allocates()) alignment = Info::least_alignment(info);
    window = MemoryWindow::create(*ranks, wish.flavor, std::move(parts));
    window->hints.update(info);
  });
  joint.agree_that_all_gave(wish.flavor, "kinds of window");
  provide_memory(joint, *window, wish, alignment);
  open_to_origins(joint, *window);

  ranks->error_handler.set(ErrorHandler::from(MPI_ERRORS_ARE_FATAL));
  if (wish.allocates()) *static_cast<void**>(wish.address) = window->own_part().base;
  *result = ranks->window = window->give_to_program();
}

int create_window(const char* function, MPI_Comm comm, MPI_Info info, const Wish& wish,
                  MPI_Win* result) {
  return enter(function, comm, [&](const char* name) {
    const Ref<Communicator> parent = Communicator::of_collective(name, comm);
    parent->check_intra();
    const auto take_part = [&] { take_part_in_creation(name, *parent, info, wish, result); };
    if (parent->size() == 1) return take_part();
    // There is no agreement before the window has its communicator, nor after it has its handle.
    JointCall(name, *parent, "window").run_or_fail_job(take_part);
  });
}

onesided::Regions& attachable_regions(const MemoryWindow& window) {
  if (window.flavor != MPI_WIN_FLAVOR_DYNAMIC)
    fail(MPI_ERR_RMA_FLAVOR, "the window is not dynamic");
  return *window.regions;
}

// MPI_PROC_NULL stands for the first part that is not empty.
const Part& queried_part(MemoryWindow& window, int rank) {
  if (rank != MPI_PROC_NULL) {
    window.check_rank(rank);
    return window.parts[rank];
  }
  const auto first = std::ranges::find_if(
      window.parts, [](const Part& part) { return part.control && part.bytes > 0; });
  return first == window.parts.end() ? window.own_part() : *first;
}

}  // namespace

SLUICE_MPI_AND_C(
    Win_create,
    (void* base, MPI_Aint size, Displacement unit, MPI_Info info, MPI_Comm comm, MPI_Win* win), {
      return create_window(__func__, comm, info, {MPI_WIN_FLAVOR_CREATE, size, unit, base}, win);
    })

SLUICE_MPI_AND_C(Win_allocate,
                 (MPI_Aint size, Displacement unit, MPI_Info info, MPI_Comm comm, void* address,
                  MPI_Win* win),
                 {
                   return create_window(__func__, comm, info,
                                        {MPI_WIN_FLAVOR_ALLOCATE, size, unit, address}, win);
                 })

SLUICE_MPI_AND_C(
    Win_allocate_shared,
    (MPI_Aint size, Displacement unit, MPI_Info info, MPI_Comm comm, void* address, MPI_Win* win), {
      return create_window(__func__, comm, info, {MPI_WIN_FLAVOR_SHARED, size, unit, address}, win);
    })

SLUICE_MPI(Win_create_dynamic)(MPI_Info info, MPI_Comm comm, MPI_Win* win) {
  return create_window(__func__, comm, info, {MPI_WIN_FLAVOR_DYNAMIC}, win);
}

SLUICE_MPI(Win_free)(MPI_Win* win) {
  return enter_window(
      __func__, win ? *win : MPI_WIN_NULL, [&](const char* name, MemoryWindow& window) {
        check_job();
        if (window.epochs.is_accessing() || window.epochs.has_posted) {
          fail(MPI_ERR_RMA_SYNC, "an epoch is still open");
        }
        const onesided::WindowId id = window.account.window;
        window.attributes.clear(*win);
        {
          Call call(name);
          await(call, window.account, kAnySource, onesided::Origin::Milestone::kDone);
        }
        JointCall(name, *window.ranks, "window").barrier();
        {
          Call call(name);
          onesided::Server& server = WindowService::of(call).server;
          call.wait([&] { return !server.is_using(id); });
          server.close(id);
        }
        window.take_from_program(*win, MPI_ERR_WIN);
      });
}

SLUICE_MPI(Win_attach)(MPI_Win win, void* base, MPI_Aint size) {
  return enter_window(__func__, win, [&](const char* name, MemoryWindow& window) {
    if (size < 0) fail(MPI_ERR_SIZE, "size {} is negative", size);
    gpu::refuse_device_memory(base, size, "a window");
    const Call call(name);
    if (!attachable_regions(window).add(reinterpret_cast<std::uintptr_t>(base), size)) {
      fail(MPI_ERR_RMA_ATTACH, "the memory overlaps some that is attached already");
    }
  });
}

SLUICE_MPI(Win_detach)(MPI_Win win, const void* base) {
  return enter_window(__func__, win, [&](const char* name, MemoryWindow& window) {
    Call call(name);
    if (!attachable_regions(window).remove(reinterpret_cast<std::uintptr_t>(base))) {
      fail(MPI_ERR_RMA_ATTACH, "no memory is attached at {}", base);
    }
    // The program may free it next.
    const onesided::Server& server = WindowService::of(call).server;
    call.wait([&] { return !server.is_using_detached_memory(window.account.window); });
  });
}

SLUICE_MPI_AND_C(Win_shared_query,
                 (MPI_Win win, int rank, MPI_Aint* size, Displacement* unit, void* address), {
                   return enter_window(__func__, win, [&](const char*, MemoryWindow& window) {
                     const Part& part = queried_part(window, rank);
                     required(size, "size") = part.control ? static_cast<MPI_Aint>(part.bytes) : 0;
                     store_or_undefined(required(unit, "unit"), part.unit);
                     required(static_cast<void**>(address), "address") = part.base;
                   });
                 })

}  // namespace sluice::mpi
