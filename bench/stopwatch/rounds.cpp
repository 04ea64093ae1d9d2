#include "stopwatch/rounds.h"

#include <unistd.h>

#include <atomic>
#include <csignal>
#include <limits>

#include "common/payload.h"

namespace bench {
namespace {

constexpr int kPrefillTag = 0;
constexpr int kLandedTag = 1;
constexpr int kFirstBurstTag = 2;
constexpr int kBurstTags = 30'000;  // MPI promises tags up to 32,767
constexpr double kNever = std::numeric_limits<double>::infinity();
constexpr double kLongestWaitForPauseMs = 30'000;

std::atomic<bool> awaits_pause = false;

// The script that takes the cue may be slow, and must not find that the job is already over.
void give_cue() {
  awaits_pause = true;
  std::signal(SIGCONT, [](int) { awaits_pause = false; });
  fmt::print("cue {}\n", getpid());
  std::fflush(stdout);
}

Group ranks_on_this_machine(const Group& world) {
  MPI_Comm comm = MPI_COMM_NULL;
  MPI_Comm_split_type(world.comm, MPI_COMM_TYPE_SHARED, world.rank, MPI_INFO_NULL, &comm);
  return Group(comm);
}

Group split(const Group& group, bool is_in) {
  MPI_Comm comm = MPI_COMM_NULL;
  MPI_Comm_split(group.comm, is_in ? 0 : 1, group.rank, &comm);
  return Group(comm);
}

}  // namespace

Rounds::Rounds(const Options& options)
    : options_(options),
      world_(MPI_COMM_WORLD),
      machine_(ranks_on_this_machine(world_)),
      pair_(split(machine_, plays())),
      workers_(split(world_, plays())),
      machines_(split(world_, keeps_the_log())) {
  if (machine_.size <= kFirstWorker) {
    fmt::print(stderr, "the stopwatch needs at least three ranks on each machine\n");
    MPI_Abort(world_.comm, 2);
  }
}

void Rounds::run() {
  MachineLog log;
  std::optional<FreezeLog> freezes;
  if (keeps_the_log()) {
    log.before = measure_offset(machines_);
    freezes.emplace(2 * options_.turn_ms);
  }
  MPI_Barrier(world_.comm);
  std::optional<Volley> prefill;
  if (!plays()) {
    prefill.emplace(workers_, kPrefillTag, options_.prefill_bytes);
    prefill->fire();
    await_landing();
  }

  const double limit_ms = options_.time_limit_seconds * 1e3;
  const double stop_at = limit_ms > 0 ? now_ms() + limit_ms : kNever;
  for (int round = 0; round < options_.rounds && begin_round(round > 0 ? stop_at : kNever);
       ++round) {
    if (options_.progress && world_.rank == 0) {
      fmt::print("step {}\n", round + 1);
      std::fflush(stdout);
    }
    log.rounds.push_back(plays() ? play(round) : work(round));
    end_round();
  }

  if (is_collector()) prefill->collect();
  if (prefill) prefill->finish();
  begin_round(kNever);  // none follows, but it shows that every rally is over
  for (MachineLog::Round& round : log.rounds)
    round.first_send = -machine_.maximum(-round.first_send);
  if (!keeps_the_log()) return;
  log.freezes = freezes->finish();
  log.priority = freezes->priority();
  log.after = measure_offset(machines_);
  print_figures(machines_, world_.size, log);
}

// Each sender follows its part of the prefill with an empty message, which the collector does take.
void Rounds::await_landing() const {
  const int collector = workers_.size - 1;
  if (!is_collector()) MPI_Send(nullptr, 0, MPI_BYTE, collector, kLandedTag, workers_.comm);
  for (int sender = 0; is_collector() && sender < collector; ++sender) {
    MPI_Recv(nullptr, 0, MPI_BYTE, MPI_ANY_SOURCE, kLandedTag, workers_.comm, MPI_STATUS_IGNORE);
  }
}

// Only the workers meet. One of them then starts its machine's rally, and later waits for its end.
bool Rounds::begin_round(double stop_at) const {
  int goes_on = !plays() && workers_.maximum(now_ms() > stop_at ? 1 : 0) == 0 ? 1 : 0;
  if (machine_.rank == kFirstWorker) MPI_Send(&goes_on, 1, MPI_INT, 0, 0, machine_.comm);
  if (keeps_the_log()) {
    MPI_Recv(&goes_on, 1, MPI_INT, kFirstWorker, 0, machine_.comm, MPI_STATUS_IGNORE);
  }
  if (plays()) MPI_Bcast(&goes_on, 1, MPI_INT, 0, pair_.comm);
  return goes_on != 0;
}

void Rounds::end_round() const {
  if (keeps_the_log()) MPI_Send(nullptr, 0, MPI_BYTE, kFirstWorker, 0, machine_.comm);
  if (machine_.rank == kFirstWorker) {
    MPI_Recv(nullptr, 0, MPI_BYTE, 0, 0, machine_.comm, MPI_STATUS_IGNORE);
  }
}

MachineLog::Round Rounds::work(int round) const {
  const double burst_at = now_ms() + options_.lead_ms;
  Volley burst(workers_, kFirstBurstTag + round % kBurstTags, options_.burst_bytes);
  if (is_collector()) {
    sleep_until(burst_at + options_.late_ms);
    burst.collect();
    return {.first_send = kNever, .gaps = {}};
  }
  pass_time_until(burst_at);
  const double first_send = now_ms();
  burst.fire();
  pass_time_until(burst_at + options_.late_ms);
  burst.finish();
  return {.first_send = first_send, .gaps = {}};
}

// The pool can overflow only while the collector is away, and no rally can end during a stop.
MachineLog::Round Rounds::play(int round) const {
  const double cue_at = now_ms() + options_.lead_ms / 2;
  const double end_at = now_ms() + options_.lead_ms + options_.late_ms;
  bool owes_cue = keeps_the_log() && round < std::ssize(options_.cued_machines) &&
                  options_.cued_machines[round] == machines_.rank;
  Rally rally(pair_, options_.turn_ms);
  while (!rally.is_over()) {
    if (owes_cue && now_ms() >= cue_at) {
      give_cue();
      owes_cue = false;
    }
    const double extra_ms = owes_cue || awaits_pause ? kLongestWaitForPauseMs : 0;
    rally.take_turn(keeps_the_log() && now_ms() >= end_at + extra_ms);
  }
  awaits_pause = false;
  return {.first_send = kNever, .gaps = rally.finish()};
}

void Rounds::pass_time_until(double ms) const {
  if (options_.ranks_wait) return sleep_until(ms);
  std::uint64_t state = 1;
  while (now_ms() < ms) {
    for (int i = 0; i < 10'000; ++i) state = scramble(state);
  }
  [[maybe_unused]] const volatile std::uint64_t keep = state;
}

}  // namespace bench
