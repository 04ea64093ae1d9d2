#include "mpi/windows/access.h"

#include <thread>

#include "mpi/objects/request/request_task.h"
#include "os/spin.h"

namespace sluice::mpi {
namespace {

using onesided::Operation;
using onesided::Verdict;

struct AccessRequest final : RequestTask {
  bool is_collective() const override { return false; }
  // A task may become done only in advance(), or it could be freed while it is still queued.
  void advance() override { is_done = completion.loans == 0; }
  bool done() const override { return is_done; }
  void check_result() const override {
    if (completion.verdict == Verdict::kRefused) MemoryWindow::fail_unattached();
  }

  onesided::Completion completion;
  bool is_done = false;
};

// The program may free its datatypes as soon as the call has returned.
std::shared_ptr<const void> keep_layouts(const WindowAccess& access) {
  const OwnSide& lent = access.action.fetches ? access.result : access.operand;
  return lent.buffer.layout ? std::make_shared<Ref<const Datatype>>(*lent.type) : nullptr;
}

// Only the target knows what it has attached. If it refused one command of several, the others
// would still take effect, so it is asked first.
void check_with_target(Call& call, MemoryWindow& window, Operation operation) {
  if (WindowService::of(call).origin.is_one_command(operation)) return;
  operation.action = {};
  if (ask(call, window.account, operation) == Verdict::kRefused) MemoryWindow::fail_unattached();
}

}  // namespace

void send_to_server(const char* name, MemoryWindow& window, const WindowAccess& access,
                    std::uint64_t place, MPI_Request* request) {
  const Datatype& type = access.target.type;
  const TypeScattering scattering(type);
  const bool is_one_run =
      type.is_contiguous() || (access.target.count == 1 && type.shape().map.is_dense());
  const RankId target = window.world_rank(access.target.rank);
  Operation operation{.target = target,
                      .action = access.action,
                      .is_atomic = access.is_atomic,
                      .is_local = is_on_this_machine(target),
                      .start = is_one_run ? place + type.true_lower_bound() : place,
                      .bytes = access.bytes,
                      .scattering = is_one_run ? nullptr : &scattering,
                      .operand = access.operand.buffer,
                      .result = access.result.buffer,
                      .layouts = keep_layouts(access)};
  Call call(name);
  if (window.flavor == MPI_WIN_FLAVOR_DYNAMIC) check_with_target(call, window, operation);
  if (!request) {
    issue(call, window.account, operation);
    return call.allow_batch();
  }

  // The request comes first, since that may find no memory. It must not seem done meanwhile.
  auto owned = std::make_unique<AccessRequest>();
  AccessRequest& task = *owned;
  task.completion = {.listener = &task, .loans = 1};
  *request = start_request_task(call, *window.ranks, std::move(owned));
  operation.completion = &task.completion;
  issue(call, window.account, operation);
  if (--task.completion.loans == 0) return task.wake();
  WindowService::of(call).origin.send_all(window.account, operation.target);
}

void await_server(const char* name, MemoryWindow& window, int rank) {
  Call call(name);
  await(call, window.account, window.world_rank(rank), onesided::Origin::Milestone::kDone);
}

MPI_Request finished_request(const char* name, MemoryWindow& window) {
  Call call(name);
  return start_request_task(call, *window.ranks, std::make_unique<AccessRequest>());
}

// The rank that is updating may have lost its core, or be paused, or have died.
void wait_to_update(PartControl& control) {
  constexpr int kSpins = 200;
  constexpr int kYields = 2000;
  std::atomic<bool>& is_taken = control.is_being_updated;
  for (int tries = 0; is_taken || is_taken.exchange(true); check_job()) {
    if (tries == kSpins + kYields) {
      std::this_thread::sleep_for(std::chrono::microseconds(100));
    } else {
      ++tries < kSpins ? os::pause_in_spin() : std::this_thread::yield();
    }
  }
}

}  // namespace sluice::mpi
