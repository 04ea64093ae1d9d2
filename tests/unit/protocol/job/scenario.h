// A job and the faults that strike it, for the simulator of launches.
#pragma once

#include <memory>
#include <random>
#include <vector>

#include "protocol/job/roster.h"
#include "simulated_checkpoints.h"

namespace sluice::simulated {

using std::chrono::seconds;

enum class Mode : std::uint8_t { kFront, kJoin };

struct Fault {
  enum class Kind : std::uint8_t {
    // These last for `length`.
    kFrozen,
    kCut,
    kDeaf,  // this and the next concern only the launcher's network
    kMute,
    kDataCard,
    kDataSwitch,   // the victims still reach each other
    kPath,         // between the first victim and the next keeper
    kFrontPaused,  // nothing under --join
    // After these the hosts come back, with an empty disk unless `spares_disk`.
    kPowerLoss,
    kKilled,  // every process, while the kernel refuses calls
    kKeeperKilled,
    kShutdown,
    // These take no time.
    kRankKilled,
    kAbort,
    // These come from the user, at the first victim's host or at the front.
    kDrain,
    kStop,
    kUserSignal,  // to the front, or to every keeper
  };
  static constexpr Duration kForGood = std::chrono::hours(100);

  bool is_short() const { return kind < Kind::kPowerLoss && length < seconds(10); }
  bool strikes(KeeperId id) const { return id >= first && id < first + victims; }

  Kind kind = Kind::kFrozen;
  Duration at{};  // after the first attempt has begun to work
  KeeperId first = 0;
  std::int32_t victims = 1;
  Duration length = kForGood;
  bool spares_disk = false;
};

struct Scenario {
  enum class PlantedBug : std::uint8_t {
    kNone,
    kLeaseAlwaysRenewed,
    kLeaseIgnored,
    kGraceOutlastsLease,
    kKnocksAlwaysAnswered,
    kProofNotAwaited,
    kOwedSignalsDropped,
    kAccountsOfStopsDropped,
    kCopiesNotReported,
    kPiecesNotListed,
    kSparesDoNotLook,
  };

  static Scenario draw(Mode mode, unsigned seed) {
    std::mt19937 random(seed);
    const auto below = [&random](int end) { return static_cast<int>(random() % end); };
    Scenario job{.mode = mode, .seed = seed};
    const bool is_join = mode == Mode::kJoin;
    job.machines = 1 + is_join + below(below(8) == 0 ? 16 : 5);
    job.spares = below(is_join ? job.machines : job.machines + 3);
    job.restarts = is_join + below(5);
    job.grace = seconds(below(3) != 0 ? 10 : is_join ? 60 : 120);
    job.ranks_leave_at_once = false;
    job.late_verdicts = seconds(below(4) == 0 ? below(10) : 0);
    job.work = seconds(5 + below(150));
    Duration at{};
    for (int count = below(2) == 0 ? 1 : below(7); count > 0; --count) {
      Fault& fault = job.faults.emplace_back();
      fault.kind = static_cast<Fault::Kind>(below(static_cast<int>(Fault::Kind::kAbort) + 1));
      fault.at = at += std::chrono::milliseconds(below(50'000));
      fault.first = below(3) == 0 ? 0 : below(job.keepers());
      if (below(4) == 0)
        fault.victims += below(std::min(job.spares + 1, job.keepers() - fault.first));
      if (const int span = below(3); span > 0)
        fault.length =
            std::chrono::milliseconds(span == 1 ? below(9'500) : 12'000 + below(100'000));
    }
    return job;
  }

  // The same job and faults, with a user who has wishes and a program that may write a checkpoint.
  static Scenario draw_with_user(Mode mode, unsigned seed) {
    Scenario job = draw(mode, seed);
    std::mt19937 random(~seed);
    const auto below = [&random](int end) { return static_cast<int>(random() % end); };
    if (below(3) > 0) job.checkpoint = std::chrono::milliseconds(250 + below(4000));
    if (below(4) == 0) job.time_limit = seconds(10 + below(200));
    const Duration first_fault = job.faults.empty() ? Duration{} : job.faults[0].at;
    for (int count = below(4); count > 0; --count) {
      constexpr Fault::Kind kKinds[] = {Fault::Kind::kDrain,      Fault::Kind::kDrain,
                                        Fault::Kind::kShutdown,   Fault::Kind::kUserSignal,
                                        Fault::Kind::kUserSignal, Fault::Kind::kStop};
      const Duration at = first_fault + std::chrono::milliseconds(below(40'000) - 5'000);
      job.faults.push_back({kKinds[below(6)], std::max(at, Duration{}), below(job.keepers())});
    }
    std::ranges::stable_sort(job.faults, {}, &Fault::at);
    return job;
  }

  // A job with the checkpoint library, whose drains and losses wait for no repair.
  static Scenario draw_with_copies(Mode mode, unsigned seed) {
    std::mt19937 random(seed ^ 0x5a5a'5a5a);
    const auto below = [&random](int end) { return static_cast<int>(random() % end); };
    Scenario job{.mode = mode, .machines = 2 + below(below(4) == 0 ? 11 : 5), .seed = seed};
    job.spares = 1 + below(mode == Mode::kJoin ? job.machines - 1 : job.machines + 2);
    job.restarts = 1 + below(5);
    job.work = seconds(30 + below(60));
    job.loading = std::chrono::milliseconds(below(2) * below(10'000));
    if (below(8) > 0) job.checkpoint = std::chrono::milliseconds(1 + below(2000));
    job.checkpoints =
        std::make_shared<Checkpoints>(job.keepers(), job.machines, 1 + below(2), below(30));
    job.draw_faults_of_copies(random);
    return job;
  }

  // It finds the disks as this one has left them.
  Scenario requeued() const {
    Scenario job = *this;
    ++job.requeues;
    std::mt19937 random(++job.seed * 7919);
    job.draw_faults_of_copies(random);
    return job;
  }

  void draw_faults_of_copies(std::mt19937& random) {
    using enum Fault::Kind;
    constexpr Fault::Kind kKinds[] = {kDrain,  kDrain,  kDrain,     kDrain,        kDrain,
                                      kDrain,  kStop,   kShutdown,  kCut,          kCut,
                                      kFrozen, kKilled, kPowerLoss, kKeeperKilled, kRankKilled};
    const auto below = [&random](int end) { return static_cast<int>(random() % end); };
    faults.clear();
    Duration at = seconds(below(15));
    for (int count = 1 + below(7); count > 0; --count) {
      at += std::chrono::milliseconds(below(std::array{700, 6'000, 35'000}[below(3)]));
      Fault& fault = faults.emplace_back(Fault{kKinds[below(15)], at, below(keepers())});
      if (fault.kind == kCut && below(2) == 0) fault.victims += below(keepers() - fault.first);
      if (below(4) > 0) fault.length = std::chrono::milliseconds(below(70'000));
      fault.spares_disk = below(2) == 0;
    }
  }

  std::int32_t keepers() const { return machines + spares; }

  Mode mode = Mode::kFront;
  std::int32_t machines = 8;
  std::int32_t spares = 1;
  std::int32_t restarts = 1;
  Duration grace = seconds(10);
  bool ranks_leave_at_once = true;  // after their error; or else some use half or all of the grace
  Duration late_verdicts{};         // an agent may take up to 30 s
  Duration work = seconds(100);     // which each attempt does from the start
  std::optional<Duration> checkpoint;  // after SIGTERM, and it then exits with 0; or else it dies
  std::optional<Duration> time_limit;
  Duration loading{};                        // before each attempt's restore
  std::shared_ptr<Checkpoints> checkpoints;  // null for a job without the library
  unsigned requeues = 0;                     // each has added 1 to the seed
  std::vector<Fault> faults;
  unsigned seed = 0;
  PlantedBug bug = PlantedBug::kNone;
};

}  // namespace sluice::simulated
