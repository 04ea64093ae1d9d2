#include "mpi/collectives/collective_call.h"

#include "mpi/objects/request/request_task.h"
#include "mpi/reductions/float_environment.h"

namespace sluice::mpi {
namespace {

collective::Team& team_of(Communicator& communicator) {
  std::optional<collective::Team>& team = communicator.collectives.team;
  if (!team) {
    const Group& group = communicator.everyone();
    const int self = group.rank_of(runtime().rank());
    team.emplace(
        runtime().shape(), group.size(), [&group](int rank) { return group.world_rank(rank); },
        self, communicator.collective_context(),
        collective::Tuning{.ranks_spin = runtime().ranks_spin()});
    if (communicator.is_inter()) {
      const bool is_first = self == communicator.rank();
      team->divide(runtime().shape(), is_first ? communicator.size() : communicator.peers().size());
    }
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

// Holds the floating-point modes of the thread that started a collective, for a user's operation.
// The program may change its modes afterwards, or another of its threads may advance the
// collective.
class StartersModes {
 public:
  explicit StartersModes(const Collective& what) {
    if (what.calls_the_program()) modes_ = current_float_modes();
  }
  void advance(collective::Operation& operation) const {
    std::optional<FloatEnvironment> environment;
    if (modes_) environment.emplace(*modes_);
    operation.advance();
  }

 private:
  std::optional<femode_t> modes_;
};

class PendingCollective final : public RequestTask {
 public:
  PendingCollective(Endpoint& endpoint, Communicator& communicator,
                    std::unique_ptr<Collective> what)
      : communicator_(communicator),
        what_(std::move(what)),
        operation_(team_of(communicator), endpoint, collective_pool(), this),
        modes_(*what_) {
    communicator.collectives.unfinished.push_back(turn_);
  }
  ~PendingCollective() override { communicator_->collectives.unfinished.exclude(turn_); }

  void advance() override {
    if (!started_) {
      if (!has_its_turn()) return;
      operation_.start(what_->algorithm(operation_));
      started_ = true;
    }
    if (!operation_.is_ready()) return;
    modes_.advance(operation_);
    if (operation_.done()) pass_turn_on();
  }
  bool calls_the_program() const override { return what_->calls_the_program(); }
  bool done() const override { return started_ && operation_.done(); }
  void check_result() const override {
    report(operation_.mismatch());
    what_->check_result();
  }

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
  StartersModes modes_;
  bool started_ = false;
};

// Ranks may start their persistent collectives in different orders. So each has a tag of its own,
// chosen when it is made. It cannot wait for those that this rank started earlier, as a nonblocking
// collective does; scratch_queue.h bounds its memory instead.
class PersistentCollective final : public RequestTask {
 public:
  PersistentCollective(Communicator& communicator, std::unique_ptr<Collective> what)
      : communicator_(communicator), what_(std::move(what)), modes_(*what_) {
    const auto first = team_of(communicator).reserve_series();
    if (!first) fail(MPI_ERR_OTHER, "the communicator has made too many persistent collectives");
    next_ = *first;
    // The ranks of an intercommunicator do not all know how much data there is.
    is_queued_ = communicator.is_inter() || what_->needs_much_scratch(communicator.size());
  }

  void prepare_next_run(Call& call) override {
    modes_ = StartersModes(*what_);
    operation_.emplace(team_of(*communicator_), next_, call.endpoint(), collective_pool(), this);
    ++next_.number;
    stage_ = is_queued_ ? Stage::kQueueing : Stage::kRunning;
    operation_->start(is_queued_ ? ScratchQueue::draw(*operation_, queue(), ticket_)
                                 : what_->algorithm(*operation_));
  }
  void advance() override {
    if (stage_ == Stage::kQueueing) {
      operation_->advance();
      if (!operation_->done() || !queue().may_run(ticket_, *this)) return;
      stage_ = Stage::kRunning;
      operation_->start(what_->algorithm(*operation_));
    }
    if (!operation_->is_ready()) return;
    modes_.advance(*operation_);
    if (!operation_->done()) return;
    stage_ = Stage::kIdle;
    if (is_queued_) queue().finish_turn();
  }
  bool calls_the_program() const override { return what_->calls_the_program(); }
  bool done() const override { return stage_ == Stage::kIdle; }
  void check_result() const override { report(operation_->mismatch()); }

 private:
  enum class Stage : std::uint8_t { kIdle, kQueueing, kRunning };

  ScratchQueue& queue() const { return communicator_->collectives.scratch_queue; }

  Ref<Communicator> communicator_;
  std::unique_ptr<Collective> what_;
  StartersModes modes_;
  collective::Serial next_;
  bool is_queued_;
  Stage stage_ = Stage::kIdle;
  ScratchQueue::Ticket ticket_ = 0;
  std::optional<collective::Operation> operation_;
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

MPI_Request keep_as_persistent_request(const char* name, Communicator& communicator,
                                       std::unique_ptr<Collective> what) {
  Call call(name);
  return keep_request_task(call, communicator,
                           std::make_unique<PersistentCollective>(communicator, std::move(what)));
}

}  // namespace sluice::mpi
