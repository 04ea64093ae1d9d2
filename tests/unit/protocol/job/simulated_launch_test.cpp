// Whole jobs with a front and under `--join`, under generated faults and under chosen ones.
#include <gtest/gtest.h>

#include <cstdlib>
#include <memory>

#include "simulated_front.h"
#include "simulated_peers.h"

namespace sluice::simulated {
namespace {

using Kind = Fault::Kind;
using Bug = Scenario::PlantedBug;

std::unique_ptr<Hosts> launch(const Scenario& job) {
  if (job.mode == Mode::kFront) return std::make_unique<Front>(job);
  return std::make_unique<Peers>(job);
}

unsigned number_in(const char* variable, unsigned otherwise) {
  const char* const text = std::getenv(variable);
  return text ? std::stoul(text) : otherwise;
}

std::string describe(const Scenario& job, const Hosts& hosts) {
  std::string text = fmt::format(
      "seed {}: {} machines, {} spares, {} restarts, grace {}, work {}, checkpoint {}, "
      "time limit {}, {} attempts, exit code {}",
      job.seed - job.requeues, job.machines, job.spares, job.restarts, in_seconds(job.grace),
      in_seconds(job.work), in_seconds(job.checkpoint.value_or(Duration{})),
      in_seconds(job.time_limit.value_or(Duration{})), hosts.attempts(),
      hosts.exit_code().value_or(-1));
  for (const Fault& fault : job.faults) {
    text += fmt::format("\n  at {}, kind {} strikes {} from keeper {} on, for {}",
                        in_seconds(fault.at), static_cast<int>(fault.kind), fault.victims,
                        fault.first, in_seconds(fault.length));
  }
  for (const std::string& line : hosts.lines()) text += "\n  sluice: " + line;
  return text;
}

// Returns the first broken promise, with its story.
std::string run_with_requeues(Scenario job) {
  for (int launches = 0; launches < 3; ++launches, job = job.requeued()) {
    const std::unique_ptr<Hosts> hosts = launch(job);
    if (const std::string broken = hosts->run(); !broken.empty())
      return fmt::format("{}, in launch {} with {}", broken, launches, describe(job, *hosts));
    if (hosts->has_succeeded()) break;
  }
  return "";
}

class SimulatedLaunch : public testing::TestWithParam<Mode> {
 protected:
  static std::unique_ptr<Hosts> outlive(Scenario job) {
    job.mode = GetParam();
    std::unique_ptr<Hosts> hosts = launch(job);
    EXPECT_EQ(hosts->run(), "") << describe(job, *hosts);
    EXPECT_TRUE(hosts->has_succeeded());
    return hosts;
  }

  using Draw = Scenario (*)(Mode, unsigned);

  static bool is_noticed(Bug bug, const std::string& complaint, Draw draw = Scenario::draw) {
    for (unsigned seed = 0; seed < 20'000; ++seed) {
      Scenario job = draw(GetParam(), seed);
      job.bug = bug;
      if (launch(job)->run().starts_with(complaint)) return true;
    }
    return false;
  }

  static Scenario with_copies(Scenario job) {
    job.mode = GetParam();
    job.checkpoint = Hosts::kStep;
    job.checkpoints = std::make_shared<Checkpoints>(job.keepers(), job.machines, 1, 8);
    return job;
  }

  // LAUNCH_SEEDS asks for more, from LAUNCH_FIRST_SEED on.
  static void run_seeds(Draw draw) {
    const unsigned first = number_in("LAUNCH_FIRST_SEED", 0);
    const unsigned seeds = number_in("LAUNCH_SEEDS", GetParam() == Mode::kFront ? 3000 : 2000);
    unsigned saved = 0;
    for (unsigned seed = first; seed < first + seeds; ++seed) {
      const Scenario job = draw(GetParam(), seed);
      const std::unique_ptr<Hosts> hosts = launch(job);
      EXPECT_EQ(hosts->run(), "") << describe(job, *hosts);
      saved += hosts->has_succeeded() && hosts->attempts() > 1;
    }
    EXPECT_GE(saved, seeds / 10);
  }
};

TEST_P(SimulatedLaunch, KeepsItsPromisesUnderGeneratedFaults) { run_seeds(Scenario::draw); }

TEST_P(SimulatedLaunch, KeepsItsPromisesWithSignalsDrainsAndATimeLimit) {
  run_seeds(Scenario::draw_with_user);
}

TEST_P(SimulatedLaunch, NoticesALostSignalAndACheckpointThatPassesForTheEnd) {
  EXPECT_TRUE(is_noticed(Bug::kOwedSignalsDropped, "a signal was lost", Scenario::draw_with_user));
  EXPECT_TRUE(is_noticed(Bug::kAccountsOfStopsDropped, "exit code 0", Scenario::draw_with_user));
}

TEST_P(SimulatedLaunch, NeitherSendsAwayNorPassesOverTheOnlyCopyOfACheckpoint) {
  const unsigned first = number_in("LAUNCH_FIRST_SEED", 0);
  for (unsigned seed = first; seed < first + number_in("LAUNCH_SEEDS", 1000); ++seed)
    EXPECT_EQ(run_with_requeues(Scenario::draw_with_copies(GetParam(), seed)), "") << seed;
}

TEST_P(SimulatedLaunch, NoticesKeepersThatDoNotTellOfTheirCopies) {
  for (const auto& [bug, complaint] : {std::pair(Bug::kCopiesNotReported, "a drain took"),
                                       {Bug::kCopiesNotReported, "a whole copy was passed over"},
                                       {Bug::kPiecesNotListed, "a drain took"},
                                       {Bug::kSparesDoNotLook, "a whole copy was passed over"}}) {
    unsigned seed = 0;
    for (; seed < 20'000; ++seed) {
      Scenario job = Scenario::draw_with_copies(GetParam(), seed);
      job.bug = bug;
      if (run_with_requeues(job).starts_with(complaint)) break;
    }
    EXPECT_LT(seed, 20'000U) << complaint;
  }
}

TEST(SimulatedJoin, AnOrderToLeaveThatAFaultHasHeldUpIsWeighedAgain) {
  for (const unsigned seed : {4'757, 18'931})
    EXPECT_EQ(Peers(Scenario::draw_with_copies(Mode::kJoin, seed)).run(), "");
  for (Duration at = seconds(5); at < seconds(7); at += Hosts::kStep) {
    Peers hosts({.mode = Mode::kJoin,
                 .spares = 2,
                 .checkpoint = Hosts::kStep,
                 .faults = {{Kind::kDrain, seconds(5), 3}, {Kind::kDeaf, at, 3, 1, seconds(6)}}});
    EXPECT_EQ(hosts.run(), "");
    EXPECT_NE(hosts.last_roster()[3], 3);
  }
}

TEST(SimulatedJoin, TwoControllersDoNotEachSendAwayOneOfTwoHolders) {
  const Scenario job = Scenario::draw_with_copies(Mode::kJoin, 15'582);
  EXPECT_EQ(Peers(job).run(), "");
  EXPECT_EQ(Peers(job.requeued()).run(), "");
}

TEST(SimulatedJoin, AChangeOfControllerDoesNotLetBothHoldersOfAPieceGo) {
  for (const unsigned seed : {15'581, 693'883, 734'084, 738'455})
    EXPECT_EQ(run_with_requeues(Scenario::draw_with_copies(Mode::kJoin, seed)), "");
}

TEST(SimulatedJoin, ASpareThatIsOneCommitAheadGetsASeatForTheOneBefore) {
  for (const unsigned seed : {648'813, 941'871})
    EXPECT_EQ(run_with_requeues(Scenario::draw_with_copies(Mode::kJoin, seed)), "");
}

// It would wake, and restart the job with a machine whose command is run again.
TEST(SimulatedJoin, AStopIsNotGrantedIfAMachineNeverHearsOfIt) {
  for (const unsigned seed : {172'386, 342'880, 520'199})
    EXPECT_EQ(run_with_requeues(Scenario::draw_with_copies(Mode::kJoin, seed)), "");
  for (const KeeperId asker : {0, 2, 8}) {
    for (const Kind kind : {Kind::kFrozen, Kind::kCut}) {
      Peers hosts({.mode = Mode::kJoin,
                   .faults = {{kind, seconds(5), 1}, {Kind::kStop, seconds(6), asker}}});
      EXPECT_EQ(hosts.run(), "");
      EXPECT_FALSE(hosts.has_granted_a_stop());
    }
  }
}

TEST(SimulatedJoin, AStopBetweenAttemptsIsGrantedIfTheLostMachineIsKnownToBeGone) {
  for (const KeeperId asker : {1, 2, 8}) {
    for (Duration at = seconds(6); at < seconds(40); at += seconds(1)) {
      Peers hosts({.mode = Mode::kJoin,
                   .faults = {{Kind::kKilled, seconds(5), 0}, {Kind::kStop, at, asker}}});
      EXPECT_EQ(hosts.run(), "");
      EXPECT_TRUE(hosts.has_granted_a_stop()) << asker << " at " << in_seconds(at);
    }
  }
}

TEST(SimulatedJoin, NobodyGivesUpWhileOneControllerFollowsAnother) {
  for (const unsigned seed : {404'657, 890'765})
    EXPECT_EQ(run_with_requeues(Scenario::draw_with_copies(Mode::kJoin, seed)), "");
}

TEST(SimulatedJoin, AHolderThatIsBackFromAShutdownBeforeItsAttemptFailsGetsASeat) {
  EXPECT_EQ(Peers(Scenario::draw_with_copies(Mode::kJoin, 160'721)).run(), "");
}

TEST(CopyMap, KeepsTheCheckpointBeforeACommitThatWasCutShort) {
  const Copies::Name older{1, 2, 1};
  const CopyMap copies({{1, older, 2, {1}}, {2, older, 2, {0}}, {2, {2, 3, 1}, 2, {0}}});
  EXPECT_FALSE(copies.can_do_without({0}, {false, true, true}));
  EXPECT_TRUE(copies.can_do_without({1}, {true, false, true}));
}

TEST_P(SimulatedLaunch, BothHoldersOfAPieceCanBeDrainedAtAnyInterval) {
  for (const Duration loading : {seconds(0), seconds(8)}) {
    for (Duration gap{}; gap < loading + seconds(7); gap += Hosts::kStep) {
      Scenario job{.machines = 4, .spares = 2, .work = seconds(40), .loading = loading};
      job.faults = {{Kind::kDrain, seconds(15), 0}, {Kind::kDrain, seconds(15) + gap, 2}};
      const auto hosts = outlive(with_copies(job));
      EXPECT_EQ(hosts->last_roster(), (std::vector{4, 1, 5, 3}));
    }
  }
}

TEST_P(SimulatedLaunch, HostsThatAreDrainedTogetherCostOneRestart) {
  Scenario job{.machines = 12, .spares = 6, .work = seconds(20)};
  for (const KeeperId id : {1, 2, 3, 8, 9}) job.faults.push_back({Kind::kDrain, seconds(5), id});
  EXPECT_EQ(outlive(with_copies(job))->attempts(), 2);
}

TEST_P(SimulatedLaunch, WaitsForOneOfTwoHoldersThatAreCutOff) {
  for (Duration length = seconds(25); length < seconds(70); length += seconds(4)) {
    Scenario job{.machines = 4, .spares = 2, .work = seconds(20)};
    job.faults = {{Kind::kCut, seconds(9), 1, 1, length}, {Kind::kCut, seconds(9), 3}};
    EXPECT_EQ(std::ranges::count(outlive(with_copies(job))->last_roster(), 1), 1);
  }
}

TEST_P(SimulatedLaunch, MachinesThatLeaveOneAfterAnotherUseUpNoRestart) {
  for (const Kind kind : {Kind::kDrain, Kind::kShutdown}) {
    for (Duration gap{}; gap < seconds(8); gap += Hosts::kStep) {
      for (const std::optional<Duration> checkpoint : {std::optional<Duration>(), {Hosts::kStep}}) {
        Scenario job{.machines = 16, .spares = 6, .work = seconds(30), .checkpoint = checkpoint};
        for (const KeeperId id : {0, 9, 1, 4, 15, 2})
          job.faults.push_back({kind, seconds(5) + gap * job.faults.size(), id});
        outlive(job);
      }
    }
  }
}

TEST_P(SimulatedLaunch, ADrainOrAnEvictionCostsLittleMoreThanTheCheckpoint) {
  for (const Kind kind : {Kind::kDrain, Kind::kShutdown}) {
    for (const KeeperId id : {0, 5}) {
      const auto hosts = outlive({.checkpoint = Hosts::kStep, .faults = {{kind, seconds(5), id}}});
      EXPECT_EQ(hosts->last_roster()[id], 8);
      EXPECT_LE(hosts->time_lost(), seconds(3));
    }
  }
}

TEST_P(SimulatedLaunch, ADrainLeavesTheLastSpareToAMachineThatIsSilent) {
  for (Duration at = seconds(5); at < seconds(30); at += Hosts::kStep) {
    for (const KeeperId lost : {0, 1}) {
      const auto hosts = outlive(
          {.restarts = 2, .faults = {{Kind::kPowerLoss, seconds(5), lost}, {Kind::kDrain, at, 2}}});
      EXPECT_EQ(hosts->last_roster()[2], 2);
    }
  }
}

TEST_P(SimulatedLaunch, ADrainThatMeetsAMachinesHiccupIsGrantedAfterIt) {
  const auto hosts = outlive({.faults = {{Kind::kCut, seconds(5), 1, 1, seconds(2)},
                                         {Kind::kDrain, seconds(6) + 2 * Hosts::kStep, 2}}});
  EXPECT_EQ(hosts->last_roster()[2], 8);
}

TEST_P(SimulatedLaunch, AFaultDuringADrainCostsNoMoreThanAtAnotherTime) {
  for (const KeeperId drained : {0, 5}) {
    for (Duration at = seconds(5); at < seconds(7) + 2 * Hosts::kStep; at += Hosts::kStep) {
      Scenario job{.spares = 2, .restarts = 2, .checkpoint = seconds(2)};
      job.faults = {{Kind::kDrain, seconds(5), drained}, {Kind::kCut, at, drained, 1, seconds(8)}};
      EXPECT_LT(outlive(job)->time_lost(), seconds(15));
      job.faults[1] = {Kind::kPowerLoss, at, 3};
      EXPECT_LT(outlive(job)->time_lost(), seconds(30));
    }
  }
}

// The restart is then planned with a machine that will never take its seat.
TEST(SimulatedJoin, ALossJustBeforeAPlanCostsOneLease) {
  for (const KeeperId lost : {0, 3}) {
    for (Duration at = seconds(8); at <= seconds(9); at += Hosts::kStep) {
      Peers hosts({.mode = Mode::kJoin,
                   .spares = 2,
                   .restarts = 2,
                   .checkpoint = seconds(2),
                   .faults = {{Kind::kDrain, seconds(5), 5}, {Kind::kPowerLoss, at, lost}}});
      EXPECT_EQ(hosts.run(), "");
      EXPECT_TRUE(hosts.has_succeeded());
      EXPECT_LT(hosts.time_lost(), at - seconds(5) + seconds(28));
    }
  }
}

TEST_P(SimulatedLaunch, AStopIsGrantedOnlyIfItEndsTheJob) {
  for (const KeeperId id : {0, 3, 9}) {
    for (Duration at = seconds(5); at < seconds(10); at += Hosts::kStep) {
      for (const Duration length : {Duration(seconds(7)), Fault::kForGood}) {
        const Scenario job{
            .mode = GetParam(),
            .spares = 2,
            .faults = {{Kind::kCut, seconds(5), id, 1, length}, {Kind::kStop, at, id}}};
        const std::unique_ptr<Hosts> hosts = launch(job);
        EXPECT_EQ(hosts->run(), "") << describe(job, *hosts);
        EXPECT_EQ(hosts->has_granted_a_stop(), length != Fault::kForGood) << describe(job, *hosts);
      }
    }
  }
}

TEST_P(SimulatedLaunch, DoesNotWaitForRanksThatAreProvenDead) {
  for (const KeeperId id : {0, 5}) {
    const auto hosts = outlive({.faults = {{Kind::kKilled, seconds(5), id, 1, seconds(1)}}});
    EXPECT_LT(hosts->time_lost(), seconds(10));
  }
}

TEST(SimulatedFront, NoticesAProofOfDeathThatIsFalse) {
  Scenario job{.machines = 2,
               .grace = seconds(20),
               .ranks_leave_at_once = false,
               .faults = {{Kind::kKeeperKilled, seconds(5), 1, 1, seconds(1)}},
               .bug = Bug::kProofNotAwaited};
  while (job.seed < 100 && Front(job).run() != "two attempts ran at once") ++job.seed;
  EXPECT_LT(job.seed, 100U);
}

TEST_P(SimulatedLaunch, WaitsForARackThatReboots) {
  const auto hosts = outlive({.faults = {{Kind::kPowerLoss, seconds(5), 4, 4, seconds(45)}}});
  EXPECT_LT(hosts->time_lost(), seconds(75));
}

TEST_P(SimulatedLaunch, AControllersPauseDuringASurveyCostsNoSeat) {
  const Kind pause = GetParam() == Mode::kFront ? Kind::kFrontPaused : Kind::kFrozen;
  for (Duration at = seconds(24); at < seconds(32); at += Hosts::kStep) {
    for (unsigned seed = 0; seed < 4; ++seed) {
      const auto hosts =
          outlive({.machines = 3,
                   .spares = 2,
                   .faults = {{Kind::kDataCard, seconds(5), 1}, {pause, at, 0, 1, seconds(6)}},
                   .seed = seed});
      EXPECT_EQ(hosts->last_roster(), (std::vector{0, 3, 2}));
    }
  }
}

TEST(SimulatedFront, AnAccuserWhoseTargetsAreAllCutOffKeepsItsSeat) {
  EXPECT_EQ(Front(Scenario::draw(Mode::kFront, 134'702)).run(), "");
}

TEST(SimulatedFront, TwoSignalsWithinTwoSecondsAreTwoRequests) {
  EXPECT_EQ(Front(Scenario::draw_with_user(Mode::kFront, 151'531)).run(), "");
}

TEST(SimulatedFront, ASignalThatCrossesTheOrdersToBeginIsNotLost) {
  for (const unsigned seed : {184'033, 264'187})
    EXPECT_EQ(Front(Scenario::draw_with_user(Mode::kFront, seed)).run(), "");
}

TEST(SimulatedFront, AJobOfOneMachineSeatsNoSpareThatCannotHear) {
  for (const unsigned seed : {27'299, 53'135})
    EXPECT_EQ(Front(Scenario::draw(Mode::kFront, seed)).run(), "");
}

TEST_P(SimulatedLaunch, NoticesALeaseThatIsNotKeptTo) {
  EXPECT_TRUE(is_noticed(Bug::kLeaseIgnored, "two attempts"));
  EXPECT_TRUE(is_noticed(Bug::kGraceOutlastsLease, "two attempts"));
}

// The pulses that a cut has held up get through in a moment between it and the next one.
TEST(SimulatedFront, NoticesALeaseThatIsRenewedByHeldUpPulses) {
  int noticed = 0;
  for (unsigned seed = 0; seed < 10; ++seed) {
    Scenario job{.machines = 2,
                 .grace = seconds(120),
                 .ranks_leave_at_once = false,
                 .faults = {{Kind::kMute, seconds(5), 1, 1, seconds(21)},
                            {Kind::kMute, seconds(26) + Hosts::kStep, 1}},
                 .seed = seed};
    EXPECT_EQ(Front(job).run(), "");
    job.bug = Bug::kLeaseAlwaysRenewed;
    noticed += Front(job).run() == "two attempts ran at once";
  }
  EXPECT_GT(noticed, 0);
}

TEST_P(SimulatedLaunch, NoticesARestartThatIgnoresTheEvidence) {
  EXPECT_TRUE(is_noticed(Bug::kKnocksAlwaysAnswered, "a job failed with a spare"));
}

TEST_P(SimulatedLaunch, OutlivesItsFirstRackInOneRestart) {
  for (const Kind kind :
       {Kind::kPowerLoss, Kind::kFrozen, Kind::kKilled, Kind::kDataSwitch, Kind::kDataCard}) {
    const auto hosts = outlive(
        {.machines = 64, .spares = 16, .work = seconds(10), .faults = {{kind, seconds(5), 0, 16}}});
    EXPECT_EQ(hosts->attempts(), 2);
    EXPECT_LT(hosts->time_lost(), seconds(27));
  }
}

TEST_P(SimulatedLaunch, ASpareInTheRackThatHasLostItsSwitchGetsNoSeat) {
  const auto hosts = outlive({.spares = 4, .faults = {{Kind::kDataSwitch, seconds(5), 6, 4}}});
  EXPECT_EQ(hosts->last_roster(), (std::vector{0, 1, 2, 3, 4, 5, 10, 11}));
}

TEST_P(SimulatedLaunch, OneEndOfABrokenPathIsReplaced) {
  const auto hosts = outlive({.faults = {{Kind::kPath, seconds(5), 3}}});
  EXPECT_EQ(hosts->attempts(), 2);
}

TEST_P(SimulatedLaunch, AShortCutAfterThreeLossesIsOnlyADelay) {
  for (Duration at = seconds(70); at < seconds(110); at += seconds(2)) {
    const auto hosts = outlive(
        {.spares = 3,
         .restarts = 3,
         .faults = {{Kind::kPowerLoss, seconds(5), 1, 3}, {Kind::kCut, at, 6, 1, seconds(7)}}});
    EXPECT_EQ(hosts->attempts(), 2);
  }
}

TEST_P(SimulatedLaunch, AShortFaultOfACardAsTheRestartIsDueCostsNoSeat) {
  for (Duration at = seconds(25); at < seconds(65); at += seconds(1)) {
    const auto hosts = outlive(
        {.spares = 3,
         .faults = {{Kind::kPowerLoss, seconds(5), 1}, {Kind::kDataCard, at, 6, 1, seconds(9)}}});
    EXPECT_EQ(hosts->last_roster()[6], 6);
  }
}

TEST_P(SimulatedLaunch, SaysOnceThatASpareIsLost) {
  const auto hosts = outlive({.spares = 2, .faults = {{Kind::kPowerLoss, seconds(5), 9}}});
  EXPECT_EQ(hosts->lines(),
            std::vector<std::string>{"a spare (host9) is lost; the job has 1 left"});
}

TEST(SimulatedJoin, AFaultThatHealsDuringTheSurveyCostsNoSoundMachineItsSeat) {
  for (const unsigned seed : {89'642, 144'048})
    EXPECT_EQ(Peers(Scenario::draw(Mode::kJoin, seed)).run(), "");
}

TEST(SimulatedJoin, ASignalThatCrossesAPlanOnItsWayToASpareIsNotLost) {
  EXPECT_EQ(Peers(Scenario::draw_with_user(Mode::kJoin, 27'807)).run(), "");
}

TEST(SimulatedJoin, AKeeperThatIsBackAfterACutTakesNoOldStandingForASuccessors) {
  EXPECT_EQ(Peers(Scenario::draw(Mode::kJoin, 21'258)).run(), "");
}

TEST(SimulatedFront, AsksForNoRerunWhileAnEarlierKeepersRanksMayRun) {
  for (unsigned seed = 0; seed < 10; ++seed) {
    EXPECT_EQ(Front({.machines = 3,
                     .spares = 0,
                     .grace = seconds(120),
                     .ranks_leave_at_once = false,
                     .faults = {{Kind::kPowerLoss, seconds(5), 0},
                                {Kind::kKeeperKilled, seconds(17), 1, 1, seconds(1)}},
                     .seed = seed})
                  .run(),
              "");
  }
}

TEST(SimulatedFront, AShutdownInTheLastAttemptDoesNotCutShortTheWaitForAFrozenHost) {
  EXPECT_EQ(Front({.faults = {{Kind::kRankKilled, seconds(5), 0},
                              {Kind::kFrozen, seconds(30), 0},
                              {Kind::kShutdown, seconds(30), 1}}})
                .run(),
            "");
}

INSTANTIATE_TEST_SUITE_P(, SimulatedLaunch, testing::Values(Mode::kFront, Mode::kJoin),
                         [](const auto& each) {
                           return each.param == Mode::kFront ? "Front" : "Join";
                         });

}  // namespace
}  // namespace sluice::simulated
