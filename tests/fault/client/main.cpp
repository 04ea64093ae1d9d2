// The recording client: the main job's load, overflowing in every step. Eight ranks do not work but
// stay parked, each in another kind of call, so that any fault finds every kind pending.
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <csignal>
#include <filesystem>
#include <thread>

#include "recorded_collectives.h"
#include "recorded_mpi.h"

namespace sluice_test {
namespace {

using Clock = std::chrono::steady_clock;

struct Options {
  std::string folder;
  long steps = 1'000'000;
  double seconds = 1e6;
  int step_ms = 50;
  int flood_mib = 96;
  double compute_seconds = 0;
  int halo_kib = 0;
  int burst_kib = 0;
  bool collectives = false;
  bool errors_are_fatal = false;
};

enum Parked {
  kInRecv,
  kInWait,
  kInTestLoop,
  kInProbe,
  kInBarrier,
  kAtSendLimit,
  kInSsend,
  kInFinalize,
  kParkedKinds
};
enum Tag { kRelease = 1, kFlood, kLeftward, kRightward, kBurst };
constexpr int kFloodBytes = 32 * 1024;
constexpr int kBurstStep = 10, kBurstMessageKib = 60;
constexpr int kAbortCode = 7, kFailedExitCode = 3;

volatile std::sig_atomic_t pending_signal = 0;

class Client {
 public:
  explicit Client(const Options& options)
      : options_(options),
        mpi_(options.folder, std::max(kLargestMessage, options.halo_kib * 1024)) {
    for (int rank = 0; rank < mpi_.size(); ++rank) {
      if (rank == mpi_.rank()) index_ = static_cast<int>(workers_.size());
      if (RoleOf(rank) == kParkedKinds) workers_.push_back(rank);
    }
    const Parked role = RoleOf(mpi_.rank());
    const bool meets = role == kInBarrier || mpi_.rank() == 0;
    MPI_Comm_split(MPI_COMM_WORLD, role == kParkedKinds ? 0 : MPI_UNDEFINED, 0, &working_);
    MPI_Comm_split(MPI_COMM_WORLD, meets ? 0 : MPI_UNDEFINED, 0, &meeting_);
    if (options.collectives) PrepareCollectives();
  }

  int Run() {
    const Parked role = RoleOf(mpi_.rank());
    try {
      role == kParkedKinds ? Work() : Park(role);
      for (auto& [role_of_partner, collectives] : collectives_) collectives.Close();
    } catch (const JobFailed&) {
      for (auto& [role_of_partner, collectives] : collectives_) collectives.CallEverything();
      mpi_.CallEverything();
      return kFailedExitCode;
    }
    try {
      mpi_.Finalize();
    } catch (const JobFailed&) {
      return kFailedExitCode;
    }
    return 0;
  }

 private:
  // The last rank of each eighth of the job is parked.
  int RankOf(Parked role) const { return (role + 1) * (mpi_.size() / kParkedKinds) - 1; }
  Parked RoleOf(int rank) const {
    int role = 0;
    while (role < kParkedKinds && RankOf(Parked(role)) != rank) ++role;
    return Parked(role);
  }
  int Worker(long index) const { return workers_[(index + workers_.size()) % workers_.size()]; }

  // The workers run the collectives together. Each parked rank, apart from the one in MPI_Finalize,
  // waits in one of them for rank 0, in place of its usual call.
  void PrepareCollectives() {
    static_assert(kInFinalize == std::size(kCollectives));
    const auto join = [&](Parked role, MPI_Comm comm) {
      if (comm == MPI_COMM_NULL) return;
      collectives_.try_emplace(role, mpi_, comm, options_.folder + "/file-" + std::to_string(role));
    };
    for (int role = 0; role < kInFinalize; ++role) {
      const bool is_member = mpi_.rank() == 0 || mpi_.rank() == RankOf(Parked(role));
      MPI_Comm pair;
      MPI_Comm_split(MPI_COMM_WORLD, is_member ? 0 : MPI_UNDEFINED, 0, &pair);
      join(Parked(role), pair);
    }
    join(kParkedKinds, working_);
  }

  void MeetInCollectives() {
    for (auto& [role, collectives] : collectives_) {
      if (role != kParkedKinds) collectives.Run(kCollectives[role]);
    }
  }

  void Park(Parked role) {
    if (options_.collectives) return MeetInCollectives();
    const int flood_count = options_.flood_mib * 1024 * 1024 / kFloodBytes;
    if (role == kInRecv) mpi_.Receive(0, kRelease, Style::kBlocking);
    if (role == kInWait) mpi_.Receive(0, kRelease, Style::kWait);
    if (role == kInTestLoop) mpi_.Receive(0, kRelease, Style::kTestLoop);
    if (role == kInProbe) mpi_.Receive(0, kRelease, Style::kProbe);
    if (role == kInBarrier) mpi_.Barrier(meeting_);
    if (role == kInSsend) mpi_.SendSynchronously(0, kRelease, 8);
    for (int i = 0; i < flood_count; ++i) {
      if (role == kAtSendLimit) mpi_.Send(RankOf(kInRecv), kFlood, kFloodBytes);
      if (role == kInRecv) mpi_.Receive(RankOf(kAtSendLimit), kFlood, Style::kBlocking);
    }
  }

  void ReleaseParked() {
    if (options_.collectives) return MeetInCollectives();
    for (Parked role : {kInRecv, kInWait, kInTestLoop, kInProbe})
      mpi_.Send(RankOf(role), kRelease, 8);
    mpi_.Receive(RankOf(kInSsend), kRelease, Style::kBlocking);
    mpi_.Barrier(meeting_);
  }

  void Work() {
    const auto start = Clock::now();
    bool done = false;
    for (step_ = 0; !done && step_ < options_.steps; ++step_) {
      if (pending_signal == SIGUSR1) std::exit(0);
      if (pending_signal == SIGUSR2) MPI_Abort(MPI_COMM_WORLD, kAbortCode);
      if (index_ == 1 && step_ == 20) Compute();
      if (options_.burst_kib > 0 && step_ == kBurstStep) Burst();
      ExchangeHalos();
      // One collector is always the same, and one moves, which calls for links not used before.
      const int collectors[] = {Worker(workers_.size() / 2), Worker(step_ * 5)};
      const bool collects = mpi_.rank() == collectors[0] || mpi_.rank() == collectors[1];
      for (int collector : collectors) SendResults(collector, !collects && index_ % 3 != 0);
      // The results are more than a collector's pool holds, so these meet a pool that is full.
      if (options_.collectives) {
        for (const Call call : kCollectives) collectives_.at(kParkedKinds).Run(call);
      }
      for (int collector : collectors) {
        if (collector == mpi_.rank()) Collect();
      }
      mpi_.FinishSends();
      done =
          index_ == 0 && (std::filesystem::exists(options_.folder + "/finish") ||
                          Clock::now() - start > std::chrono::duration<double>(options_.seconds));
      mpi_.Sum(Contribution(), done, working_);
    }
    if (index_ == 0) ReleaseParked();
  }

  void Compute() const {
    const auto end = Clock::now() + std::chrono::duration<double>(options_.compute_seconds);
    while (Clock::now() < end) continue;
  }

  // The file `hold` lets a test prepare the network first.
  void Burst() {
    while (std::filesystem::exists(options_.folder + "/hold")) {
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
    }
    const int count = static_cast<int>(workers_.size());
    for (int left = options_.burst_kib; left > 0; left -= kBurstMessageKib) {
      const int bytes = std::min(left, kBurstMessageKib) * 1024;
      for (int away = 1; away < count; ++away) mpi_.StartSend(Worker(index_ + away), kBurst, bytes);
    }
    for (int left = options_.burst_kib; left > 0; left -= kBurstMessageKib) {
      for (int away = 1; away < count; ++away) mpi_.Receive(MPI_ANY_SOURCE, kBurst, Style::kWait);
    }
  }

  void ExchangeHalos() {
    const int usual_bytes = options_.halo_kib > 0 ? options_.halo_kib * 1024 : 2000;
    const int bytes = step_ % 8 == 0 ? kLargestMessage : usual_bytes;
    mpi_.StartSend(Worker(index_ - 1), kLeftward, bytes);
    mpi_.StartSend(Worker(index_ + 1), kRightward, bytes);
    mpi_.Receive(Worker(index_ - 1), kRightward, StyleNow());
    mpi_.Receive(Worker(index_ + 1), kLeftward, StyleNow());
  }

  int ResultCount(int sender) const { return 1 + static_cast<int>(Scramble(sender, step_, 1) % 2); }

  void SendResults(int collector, bool blocking) {
    for (int i = 0; i < ResultCount(mpi_.rank()); ++i) {
      const std::uint64_t dice = Scramble(mpi_.rank(), step_, 2 + i);
      const int tag = kFirstResultTag + static_cast<int>(dice % 3);
      const int bytes = 6000 + static_cast<int>(dice % 4001);
      blocking ? mpi_.Send(collector, tag, bytes) : mpi_.StartSend(collector, tag, bytes);
    }
  }

  // Late, and then in turn as the results come, in rank order, and in reverse.
  void Collect() {
    std::this_thread::sleep_for(std::chrono::milliseconds(options_.step_ms));
    const int count = static_cast<int>(workers_.size());
    for (int turn = 0; turn < count; ++turn) {
      const int sender = workers_[step_ % 3 == 2 ? count - 1 - turn : turn];
      for (int i = 0; i < ResultCount(sender); ++i) {
        mpi_.Receive(step_ % 3 == 0 ? MPI_ANY_SOURCE : sender, kAnyResultTag, StyleNow());
      }
    }
  }

  Style StyleNow() const { return Style(Scramble(mpi_.rank(), step_, 0) % 5); }

  // Depends on every byte received. The sizes vary, so the sum's bits depend on the order of
  // adding.
  double Contribution() const {
    const std::uint64_t bits = Scramble(mpi_.received_fingerprint());
    return std::ldexp(1 + std::ldexp(static_cast<double>(bits >> 12), -52),
                      static_cast<int>(bits % 8));
  }

  const Options& options_;
  RecordedMpi mpi_;
  std::vector<int> workers_;
  int index_ = 0;  // among the workers
  long step_ = 0;
  MPI_Comm working_, meeting_;
  std::map<Parked, RecordedCollectives> collectives_;  // the workers' are at kParkedKinds
};

}  // namespace
}  // namespace sluice_test

int main(int argc, char** argv) {
  sluice_test::Options options;
  CLI::App app(
      "Runs the main job's load on 16 or more ranks, and records it. SIGUSR1 makes a "
      "working rank exit early, and SIGUSR2 makes it call MPI_Abort.");
  app.option_defaults()->always_capture_default();
  app.add_option("folder", options.folder,
                 "For the records. A file `finish` in rank 0's ends the job")
      ->required();
  app.add_option("--steps", options.steps, "End after so many steps");
  app.add_option("--seconds", options.seconds, "End after so long");
  app.add_option("--step-ms", options.step_ms, "How late the collectors are");
  app.add_option("--flood-mib", options.flood_mib, "Must exceed pool plus send limit");
  app.add_option("--compute-seconds", options.compute_seconds, "One rank computes so long, once");
  app.add_option("--halo-kib", options.halo_kib, "Large halos in every step");
  app.add_option(
      "--burst-kib", options.burst_kib,
      "After 10 steps, and once there is no file `hold`, each worker sends each so much");
  app.add_flag("--collectives", options.collectives,
               "Add the newer collectives and file calls. All ranks must see the same folder");
  app.add_flag("--errors-are-fatal", options.errors_are_fatal, "Keep MPI's default error handler");
  CLI11_PARSE(app, argc, argv);

  std::filesystem::create_directories(options.folder);
  for (int number : {SIGUSR1, SIGUSR2}) {
    std::signal(number, [](int received) { sluice_test::pending_signal = received; });
  }
  MPI_Init(&argc, &argv);
  int size = 0;
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  if (size < 16) {
    std::fputs("the recording client needs 16 ranks or more\n", stderr);
    MPI_Abort(MPI_COMM_WORLD, 2);
  }
  for (MPI_Comm comm : {MPI_COMM_WORLD, MPI_COMM_SELF}) {
    if (!options.errors_are_fatal) MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  }
  return sluice_test::Client(options).Run();
}
