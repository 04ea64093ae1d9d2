// A step is a halo exchange, a burst at a late collector, a reduction and a broadcast. The
// collector, its way of receiving, the sizes and the reduction change from step to step.
#include <signal.h>
#include <sys/time.h>
#include <unistd.h>

#include <algorithm>
#include <cfenv>
#include <cstdlib>

#include "lane.h"
#include "programs.h"
#include "record.h"
#include "sums.h"

namespace audit {
namespace {

constexpr int kTags = 3;
constexpr int kRounds = 2;
constexpr int kBurst = kTags * kRounds;
constexpr int kBurstSizes[] = {kSmallestMessage, 101,       4 * kKiB,     9001, 16 * kKiB, 30011,
                               48 * kKiB,        64 * kKiB, 64 * kKiB + 1};
constexpr int kLargestInBurst = 64 * kKiB + 1;
constexpr int kLargestHalo = 300007;
constexpr double kCollectorLateSeconds = 0.015;
constexpr double kLongerThanAnyLimitSeconds = 13;
constexpr int kQuirkStep = 20;

enum Collecting {
  kAny,
  kBackwards,
  kPostedByTag,
  kProbing,
  kMatching,
  kPolling,
  kMixed,
  kCancelling,
  kWays
};

void exchange_halos(Lane& lane, int step) {
  for (const int distance : {1, world.size - 1}) {
    lane.post({(world.rank + world.size - distance) % world.size, distance});
    lane.send((world.rank + distance) % world.size, distance, step % 5 ? 8 * kKiB : kLargestHalo,
              Mode::kNonblocking);
  }
  lane.wait_for_all();
}

void send_burst(Lane& lane, int step, int collector, Collecting way) {
  // A blocking send is only legal where the collector takes each sender's messages in their order.
  const bool in_order = way == kAny || way == kMatching || way == kCancelling;
  for (int i = 0; i < kBurst; ++i) {
    const uint64_t dice = scramble(step, world.rank, i);
    Mode mode = dice / 16 % 8 == 0 ? Mode::kSynchronous : Mode::kNonblocking;
    if (in_order && world.rank != collector && dice / 128 % 4) mode = Mode::kBlocking;
    lane.send(collector, i % kTags, kBurstSizes[dice % std::size(kBurstSizes)], mode);
  }
}

void collect_by_polling(Lane& lane) {
  for (int left = world.size * kBurst; left > 0;) {
    const int before = left;
    for (int source = 0; source < world.size; ++source) {
      left -= lane.poll_and_receive({source, kTags - 1 - source % 2}).has_value();
    }
    left -= lane.poll_and_receive({.tag = 2}).has_value();
    // The earliest messages are wanted last, so the pool stays full of them.
    if (left <= world.size * kRounds * 2) left -= lane.poll_and_receive({.tag = 1}).has_value();
    if (left <= world.size * kRounds) left -= lane.poll_and_receive({}).has_value();
    if (left == before) sleep_for(0.0001);
  }
}

void collect(Lane& lane, Collecting way) {
  const int all = world.size * kBurst;
  if (way == kPolling) return collect_by_polling(lane);
  for (int i = 0; i < all;) {
    const int source = world.size - 1 - i % world.size;
    const int falling_tag = kTags - 1 - i * kTags / all;
    if (way == kAny) lane.receive({});
    if (way == kBackwards) lane.receive({source, falling_tag});
    if (way == kPostedByTag) lane.post({.tag = falling_tag});
    if (way == kProbing) lane.probe_and_receive({.tag = falling_tag});
    if (way == kMatching) lane.match_and_receive({.source = source});
    if (way == kMixed) {
      const Pattern ever_wider[] = {{source, 2}, {.tag = 1}, {.source = source}, {}};
      lane.post(ever_wider[std::min(i / world.size, 3)]);
    }
    if (way == kCancelling && !lane.post_and_cancel({.tag = i % kTags})) lane.receive({});
    ++i;
  }
}

// A reduction is under way while the collector's pool is full.
void burst_and_reduce(Lane& lane, int step, int collector) {
  const auto way = static_cast<Collecting>(step % kWays);
  const std::vector<double> mine = operands(MPI_COMM_WORLD, step, 64 * kPeriod);
  std::vector<double> sums(mine.size());
  MPI_Request reduction;
  CHECKED(MPI_Iallreduce, mine.data(), sums.data(), mine.size(), MPI_DOUBLE, MPI_SUM,
          MPI_COMM_WORLD, &reduction);
  send_burst(lane, step, collector, way);
  if (world.rank == collector) {
    sleep_for(kCollectorLateSeconds);
    collect(lane, way);
  }
  lane.wait_for_all();
  CHECKED(MPI_Wait, &reduction, MPI_STATUS_IGNORE);
  record_sums(step, world.size, sums, sums.size());
}

void compute_for(double seconds) {
  for (const double end = now() + seconds; now() < end;) continue;
}

void reduce_with_slow_operation() {
  const auto slow = [](void*, void*, int*, MPI_Datatype*) {
    if (raise_flag("slow")) sleep_for(kLongerThanAnyLimitSeconds);
  };
  MPI_Op operation;
  int in = 0;
  int out = 0;
  CHECKED(MPI_Op_create, slow, 0, &operation);
  CHECKED(MPI_Allreduce, &in, &out, 1, MPI_INT, operation, MPI_COMM_WORLD);
  CHECKED(MPI_Op_free, &operation);
}

void interrupt_often() {
  struct sigaction action = {};
  action.sa_handler = [](int) {};
  sigaction(SIGALRM, &action, nullptr);
  const itimerval every_millisecond = {{0, 1000}, {0, 1000}};
  setitimer(ITIMER_REAL, &every_millisecond, nullptr);
}

// The program's rounding mode must not reach a predefined reduction.
int odd_rounding() { return world.rank % 2 ? FE_UPWARD : FE_TOWARDZERO; }

volatile sig_atomic_t was_terminated = 0;

void catch_termination() {
  struct sigaction action = {};
  action.sa_handler = [](int) { was_terminated = 1; };
  action.sa_flags = SA_RESTART;
  sigaction(SIGTERM, &action, nullptr);
}

void crash(const std::string& how) {
  record("crash %.4f", now());
  if (how == "exit") std::exit(0);
  if (how == "abort") MPI_Abort(MPI_COMM_SELF, 7);
  // The child holds all of the rank's descriptors and mappings open.
  if (how == "orphan" && fork() == 0) {
    sleep_for(100);
    _exit(0);
  }
  raise(SIGKILL);
}

void show_quirk(const std::string& quirk) {
  if (quirk == "slow-operation") reduce_with_slow_operation();
  if (quirk == "signals") interrupt_often();
  if (world.rank != world.size / 2) return;
  if (quirk == "compute") compute_for(kLongerThanAnyLimitSeconds);
  if (quirk == "signals" && std::system("true") != 0) std::abort();
  if (quirk == "exit" || quirk == "abort" || quirk == "orphan") crash(quirk);
}

// Once the flag "halt" is up, all ranks wait here for the flag "overflow". Then each sends rank 0
// more than its pool holds, and rank 0 wants the last of them first. So a script knows for certain
// that a recovery will begin, and when. Returns whether this has happened.
bool overflow_on_cue(Lane& lane) {
  int is_asked = flag_is_up("halt");
  CHECKED(MPI_Allreduce, MPI_IN_PLACE, &is_asked, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  if (!is_asked) return false;
  raise_flag("halted-" + std::to_string(world.rank));
  await_flag("overflow", 60);
  for (int tag = 0; tag < kBurst; ++tag) lane.send(0, tag, 64 * kKiB, Mode::kNonblocking);
  for (int i = world.size * kBurst - 1; world.rank == 0 && i >= 0; --i) {
    lane.receive({.tag = i / world.size});
  }
  lane.wait_for_all();
  CHECKED(MPI_Barrier, MPI_COMM_WORLD);  // or those wildcards could match the next burst
  return true;
}

}  // namespace

void run_load(double seconds, const std::string& quirk, const Sideline& sideline) {
  Lane halos("halo", kLargestHalo);
  Lane bursts("burst", kLargestInBurst);
  MPI_Comm shuffled;
  CHECKED(MPI_Comm_split, MPI_COMM_WORLD, world.rank % 3 == 1, scramble(world.rank) % 1000,
          &shuffled);
  if (quirk == "rounding") std::fesetround(odd_rounding());
  if (quirk == "checkpoint" || quirk == "outstay") catch_termination();
  const double end = now() + seconds;
  bool awaits_cue = quirk == "overflow-on-cue";
  for (int step = 1, stop = 0; !stop; ++step) {
    record_step(step);
    if (step % 4 == 1) record_descriptors();
    if (step == kQuirkStep) show_quirk(quirk);
    const int collector = scramble(step) % world.size;
    exchange_halos(halos, step);
    if (sideline) sideline(step);
    if (awaits_cue) awaits_cue = !overflow_on_cue(bursts);
    burst_and_reduce(bursts, step, collector);
    reduce(step % 2 ? shuffled : MPI_COMM_WORLD, step);
    bursts.broadcast(collector, step % 6 ? 1000 : kLargestHalo);
    await_helpers();
    stop = world.rank == 0 && step > kQuirkStep && (now() > end || flag_is_up("stop"));
    stop = stop || flag_is_up("time-is-up");
    CHECKED(MPI_Allreduce, MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    if (stop && quirk == "deadlock") {
      record("stuck");
      halos.receive({(world.rank + 1) % world.size, 0});
    }
    if (quirk == "checkpoint") {  // the job ends only once every rank has had the signal
      stop = was_terminated;
      CHECKED(MPI_Allreduce, MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
    }
  }
  if (quirk == "rounding") {
    record_fact("input", "rounding_mode", std::fegetround(), odd_rounding(), odd_rounding());
  }
}

}  // namespace audit
