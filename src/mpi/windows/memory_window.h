// What an MPI_Win stands for. docs/windows.md describes the design.
#pragma once

#include "mpi/entry.h"
#include "mpi/windows/epochs.h"
#include "mpi/windows/hints.h"
#include "mpi/windows/parts.h"
#include "mpi/windows/service.h"

namespace sluice::mpi {

struct MemoryWindow : Object<MemoryWindow, MPI_WIN_NULL> {
  MemoryWindow(Communicator& own, int how_made, std::vector<Part> all)
      : ranks(own), flavor(how_made), parts(std::move(all)), epochs(own.size()) {
    account.window = own.context();
  }

  static MemoryWindow& from(MPI_Win handle) {
    MemoryWindow* found = find_created(handle);
    if (!found) fail(MPI_ERR_WIN, "{:#x} is not a window", static_cast<unsigned>(handle));
    return *found;
  }

  void check_rank(int rank) const {
    if (static_cast<unsigned>(rank) >= parts.size()) {
      fail(MPI_ERR_RANK, "rank {} is not in a window of {} ranks", rank, parts.size());
    }
  }
  RankId world_rank(int rank) const { return ranks->group().world_rank(rank); }
  Part& own_part() { return parts[ranks->rank()]; }
  // Fails, once, if a target has refused an operation.
  void report_refusal() {
    if (account.has_refusal && account.has_refusal.exchange(false)) fail_unattached();
  }
  [[noreturn]] static void fail_unattached() {
    fail(MPI_ERR_RMA_RANGE, "an access was not within the memory that its target has attached");
  }

  // A communicator of its own, which has the error handler and the name.
  const Ref<Communicator> ranks;
  int flavor;
  std::vector<Part> parts;
  // All parts are then mapped by all members, so accumulates need no server either.
  bool is_all_mapped = false;
  onesided::Account account;
  Epochs epochs;
  std::atomic<unsigned> polls = 0;  // see keep_moving()

  PartMemory memory;
  PartControl own_control;               // unless `memory` has it
  onesided::Regions* regions = nullptr;  // the server's
  WindowHints hints;
  Attributes attributes;
};

// Like enter(), for a body that takes the function's name and the window.
template <class Body>
[[gnu::always_inline]] inline int enter_window(const char* pmpi_name, MPI_Win handle,
                                               const Body& body) {
  MPI_Comm comm = MPI_COMM_WORLD;
  return enter(pmpi_name, comm, [&](const char* name) {
    MemoryWindow& window = MemoryWindow::from(handle);
    comm = window.ranks->handle();
    body(name, window);
  });
}

inline void check_assertion(int assertion, int allowed) {
  if ((assertion & ~allowed) != 0)
    fail(MPI_ERR_ASSERT, "{} is not an assertion for this call", assertion);
}

// For an access whose permit does not let it go ahead. It takes a lock that is due, or fails.
void obtain_permit(MemoryWindow& window, int rank);

}  // namespace sluice::mpi
