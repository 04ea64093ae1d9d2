// What all collective entry points share. Each collective is a class that checks the arguments and
// names its algorithm; the blocking, nonblocking and persistent calls differ only in how they run
// it.
#pragma once

#include "mpi/collectives/call_ledger.h"
#include "mpi/collectives/spare_memory.h"
#include "mpi/entry.h"
#include "mpi/gpu/handover.h"
#include "mpi/objects/communicator/communicator.h"
#include "mpi/objects/info.h"
#include "protocol/rank/collective/collectives.h"
#include "protocol/rank/collective/inter.h"

// Defines all six forms of a collective: `name`, `nonblocking_name` and name_init, each with its
// large-count form. `parameters` are those that come before the communicator, written with the
// types of SLUICE_MPI_AND_C. What follows them is passed to Kind's constructor, after the
// communicator.
#define SLUICE_COLLECTIVE(name, nonblocking_name, Kind, parameters, ...)                \
  SLUICE_MPI_AND_C(name, (SLUICE_UNWRAP parameters, MPI_Comm comm),                     \
                   { return blocking<Kind>(__func__, comm, __VA_ARGS__); })             \
  SLUICE_MPI_AND_C(nonblocking_name,                                                    \
                   (SLUICE_UNWRAP parameters, MPI_Comm comm, MPI_Request * request),    \
                   { return nonblocking<Kind>(__func__, comm, request, __VA_ARGS__); }) \
  SLUICE_MPI_AND_C(                                                                     \
      name##_init,                                                                      \
      (SLUICE_UNWRAP parameters, MPI_Comm comm, MPI_Info info, MPI_Request * request),  \
      { return persistent<Kind>(__func__, comm, info, request, __VA_ARGS__); })
#define SLUICE_UNWRAP(...) __VA_ARGS__

namespace sluice::mpi {

class Collective {
 public:
  // Whether ranks that name different roots could all succeed.
  static constexpr bool kSpreadsFromRoot = false;

  virtual ~Collective() = default;
  // A persistent collective calls this once for each time that it is started.
  virtual collective::Step algorithm(collective::Operation& op) = 0;
  virtual CommonArguments common_arguments(const Communicator&) const { return {}; }
  virtual bool calls_the_program() const { return false; }
  // Called when a nonblocking call's request completes. It may fail(), which an algorithm may not.
  virtual void check_result() const {}
  // Whether its algorithm may need more than a little scratch space. All ranks must agree.
  virtual bool needs_much_scratch(int /*ranks*/) const { return false; }

 protected:
  // An algorithm's scratch space is at most a few times the size of all its data.
  static constexpr std::uint64_t kLittleData = 32 * kKiB;
};

// For all of this process's collectives. The runtime's lock guards it.
collective::BlockPool& collective_pool();

void run_to_end(const char* name, Communicator& communicator, Collective& what);
MPI_Request run_as_request(const char* name, Communicator& communicator,
                           std::unique_ptr<Collective> what);
MPI_Request keep_as_persistent_request(const char* name, Communicator& communicator,
                                       std::unique_ptr<Collective> what);

// Every call that is collective over a communicator checks its arguments, and begins, in `body`.
template <class Body>
void record_call(const char* name, Communicator& communicator, CallKind kind, const Body& body) {
  CallHistory& history = communicator.collectives.history;
  history.on_call(name, kind);
  // A constructor allocates after the ranks have agreed, when it is too late to start again.
  if (kind == CallKind::kConstructor) give_up_spare_memory();
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    try {
      body();
      return keep_spare_memory();
    } catch (const std::exception& error) {
      const bool lacks_memory = is_lack_of_memory(error);
      const bool may_start_again =
          is_first_attempt && kind != CallKind::kConstructor && history.has_open_call();
      if (lacks_memory && may_start_again && give_up_spare_memory()) continue;
      if (lacks_memory) history.on_no_memory(name, kind);
      if (history.has_open_call()) book_refusal(name, communicator);
      keep_spare_memory();
      throw;
    }
  }
}

template <class Kind, class... Arguments>
int blocking(const char* pmpi_name, MPI_Comm comm, Arguments... arguments) {
  return enter(pmpi_name, comm, [&](const char* name) {
    Communicator& communicator = Communicator::of_collective(name, comm);
    if (Kind::kSpreadsFromRoot) communicator.collectives.has_unchecked_roots = true;
    record_call(name, communicator, CallKind::kOperation, [&] {
      Kind what(communicator, arguments...);
      run_to_end(name, communicator, what);
    });
  });
}

template <class Kind, class... Arguments>
int nonblocking(const char* pmpi_name, MPI_Comm comm, MPI_Request* request,
                Arguments... arguments) {
  return enter(pmpi_name, comm, [&](const char* name) {
    Communicator& communicator = Communicator::of_collective(name, comm);
    if (Kind::kSpreadsFromRoot) communicator.collectives.has_unchecked_roots = true;
    record_call(name, communicator, CallKind::kOperation, [&] {
      MPI_Request& handle = required(request, "request");
      handle =
          run_as_request(name, communicator, std::make_unique<Kind>(communicator, arguments...));
    });
  });
}

template <class Kind, class... Arguments>
int persistent(const char* pmpi_name, MPI_Comm comm, MPI_Info hints, MPI_Request* request,
               Arguments... arguments) {
  return enter(pmpi_name, comm, [&](const char* name) {
    Communicator& communicator = Communicator::of_collective(name, comm);
    if (Kind::kSpreadsFromRoot) communicator.collectives.has_persistent_roots = true;
    record_call(name, communicator, CallKind::kSeries, [&] {
      Info::check(hints);
      MPI_Request& handle = required(request, "request");
      gpu::create_persistent_request(&handle, [&] {
        handle = keep_as_persistent_request(name, communicator,
                                            std::make_unique<Kind>(communicator, arguments...));
      });
    });
  });
}

inline int checked_root(const Communicator& communicator, int root) {
  static_assert(MPI_ROOT == collective::inter::kSelfIsRoot &&
                MPI_PROC_NULL == collective::inter::kRootIsBeside);
  if (communicator.is_inter() && (root == MPI_ROOT || root == MPI_PROC_NULL)) return root;
  communicator.checked_world_rank(root, MPI_ERR_ROOT);
  return root;
}

inline bool is_root(const Communicator& communicator, int root) {
  return root == (communicator.is_inter() ? MPI_ROOT : communicator.rank());
}

// Whether this rank has a block of its own in a rooted collective. In an intercommunicator, the
// ranks of the root's group have none.
inline bool has_own_block(int root) { return root >= 0; }

inline bool is_inter(const collective::Operation& op) { return op.team().is_divided(); }

// Ranks that name different roots can still be neighbours in both trees, and would then pass on the
// data of one call as that of another. The ranks beside an intercommunicator's root move no data.
inline void stamp_with_root(collective::Operation& op, int root) {
  if (root == MPI_PROC_NULL) return;
  op.stamp_with(root == MPI_ROOT ? op.self() - op.team().own_side().first : root);
}

// Only for a mistake that every rank can see in its own arguments. Where just the root can, or just
// the ranks that have data, a refusal would leave the others alone in the call. Such collectives
// work in place instead.
[[noreturn]] inline void fail_aliased() {
  fail(MPI_ERR_BUFFER, "the send and receive buffers are the same; use MPI_IN_PLACE");
}

}  // namespace sluice::mpi
