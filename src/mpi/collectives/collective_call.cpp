#include "mpi/collectives/collective_call.h"

#include "mpi/objects/request/request_task.h"
#include "mpi/reductions/float_environment.h"

namespace sluice::mpi {
namespace {

collective::Team& team_of(Communicator& communicator) {
  std::optional<collective::Team>& team = communicator.collectives.team;
  if (!team) {
    const Group& group = communicator.group();
    team.emplace(
        runtime().shape(), group.size(), [&group](int rank) { return group.world_rank(rank); },
        communicator.rank(), communicator.collective_context(),
        collective::Tuning{.ranks_spin = runtime().ranks_spin()});
  }
  return *team;
}

void report(collective::Mismatch mismatch) {
  if (mismatch == collective::Mismatch::kTooLong) {
    fail(MPI_ERR_TRUNCATE, "another rank sent more data than this rank's arguments allow for");
  }
  if (mismatch == collective::Mismatch::kTooShort) {
    fail(MPI_ERR_OTHER, "the ranks' arguments disagree about the amount of data");
  }
}

class PendingCollective final : public RequestTask {
 public:
  PendingCollective(Endpoint& endpoint, Communicator& communicator,
                    std::unique_ptr<Collective> what)
      : communicator_(communicator),
        what_(std::move(what)),
        operation_(team_of(communicator), endpoint, collective_pool(), this) {
    communicator.collectives.unfinished.push_back(turn_);
    if (what_->calls_the_program()) starters_modes_ = current_float_modes();
  }
  ~PendingCollective() override { communicator_->collectives.unfinished.exclude(turn_); }

  void advance() override {
    if (!started_) {
      if (!has_its_turn()) return;
      operation_.start(what_->algorithm(operation_));
      started_ = true;
    }
    if (!operation_.is_ready()) return;
    // The program may have changed its modes since, or this may be another of its threads.
    std::optional<FloatEnvironment> environment;
    if (starters_modes_) environment.emplace(*starters_modes_);
    operation_.advance();
    if (operation_.done()) pass_turn_on();
  }
  bool calls_the_program() const override { return what_->calls_the_program(); }
  bool done() const override { return started_ && operation_.done(); }
  void check_result() const override { report(operation_.mismatch()); }

 private:
  static constexpr int kRunningAtOnce = 4;

  // Only a communicator's oldest few run, so that the rest hold no scratch space. That cannot
  // deadlock: all ranks start them in the same order, and the oldest always runs.
  bool has_its_turn() const {
    const CollectiveState::Turn* turn = &turn_;
    for (int older = 0; turn && older < kRunningAtOnce; ++older) turn = turn->hook.previous;
    return turn == nullptr;
  }

  void pass_turn_on() {
    auto& unfinished = communicator_->collectives.unfinished;
    unfinished.erase(turn_);
    const CollectiveState::Turn* next = unfinished.front();
    for (int older = 1; next && older < kRunningAtOnce; ++older) next = next->hook.next;
    if (next) next->task.wake();
  }

  Ref<Communicator> communicator_;
  std::unique_ptr<Collective> what_;
  collective::Operation operation_;
  CollectiveState::Turn turn_{*this};
  std::optional<femode_t> starters_modes_;  // for a user's operation
  bool started_ = false;
};

}  // namespace

collective::BlockPool& collective_pool() {
  // Never destroyed, since a program's exit handlers may still call MPI.
  static auto* const pool = new collective::BlockPool;
  return *pool;
}

void run_to_end(const char* name, Communicator& communicator, Collective& what) {
  Call call(name);
  collective::Operation operation(team_of(communicator), call.endpoint(), collective_pool());
  operation.start(what.algorithm(operation));
  for (operation.advance(); !operation.done(); operation.advance()) {
    call.wait([&] { return operation.is_ready(); }, [&] { return operation.receives_missing(); });
  }
  report(operation.mismatch());
}

MPI_Request run_as_request(const char* name, Communicator& communicator,
                           std::unique_ptr<Collective> what) {
  Call call(name);
  return start_request_task(
      call, communicator,
      std::make_unique<PendingCollective>(call.endpoint(), communicator, std::move(what)));
}

}  // namespace sluice::mpi
