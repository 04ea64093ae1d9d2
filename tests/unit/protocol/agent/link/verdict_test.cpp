// The deadline for a silence, and what is made of one that ends before it.
#include <gtest/gtest.h>

#include <cstring>

#include "cold_network.h"
#include "fake_network.h"
#include "protocol/agent/link/health/ping.h"

namespace sluice::testing {
namespace {

using namespace std::chrono_literals;

// Machine 0 is the root, 1 its child, and 17 a leaf below 1.
constexpr std::pair<NodeId, NodeId> kNeighbours[] = {{0, 1}, {1, 0}, {1, 17}, {17, 1}};

TEST(LinkVerdict, ShortCutsOfTwoNeighboursDoNotAddUp) {
  for (const auto& [first, second] : kNeighbours) {
    for (const Duration lag : {2s, 5s, 9s}) {
      RunningJob job;
      job.hosts[first].cut_until = job.now + 9500ms;
      job.run(lag);
      job.hosts[second].cut_until = job.now + 9500ms;
      job.run(40s);
      EXPECT_EQ(job.count_failed(), 0u) << first << ", " << second << ", " << in_seconds(lag);
    }
  }
}

// Machines 17 to 32 are all the children of machine 1, so that one sees just one long silence. Only
// machine 2 sees a short one.
TEST(LinkVerdict, ShortCutsOfTwoRacksDoNotAddUp) {
  constexpr std::pair<NodeId, NodeId> kTop{0, 16}, kBelow{17, 32};
  for (const auto& [first, second] : {std::pair(kTop, kBelow), std::pair(kBelow, kTop)}) {
    for (const Duration lag : {2s, 5s, 9s}) {
      RunningJob job(36);
      job.cut_rack(first.first, first.second, 9500ms);
      job.run(lag);
      job.cut_rack(second.first, second.second, 9500ms);
      job.run(40s);
      EXPECT_EQ(job.count_failed(), 0u) << first.first << ", " << in_seconds(lag);
    }
  }
}

TEST(LinkVerdict, ShortCutsOfTwoRacksDoNotAddUpForALinkThatBeginsToWaitInTheFirst) {
  FakeNetwork network;
  LinkConfig config = FakeNetwork::config_of(0);
  config.nodes = 5;
  network.restart(config);
  network.open_both(LinkWatch::kWhileInUse);
  network.run(1s);
  network.a->is_cut = network.b->is_cut = true;
  network.run(3s);
  network.a->send(100);
  network.run(6500ms);
  network.a->links.note_outage(9500ms, network.now);
  network.run(7s);
  network.a->is_cut = network.b->is_cut = false;
  network.run(10s);
  EXPECT_FALSE(network.lost_anything());
}

TEST(LinkVerdict, AWitnessThatPausesStillTellsOfACutButNotOfItsPause) {
  for (const bool is_cut : {false, true}) {
    FakeNetwork network;
    network.open_both(LinkWatch::kAlways);
    network.run(1s);
    network.a->is_cut = network.b->is_cut = is_cut;
    network.run(3s);
    network.a->is_paused = true;
    network.run(3s);
    network.a->is_paused = false;
    network.run(3s);
    network.a->is_cut = network.b->is_cut = false;
    network.run(2s);
    EXPECT_EQ(network.a->records.outages.size(), is_cut ? 1u : 0u);
  }
}

// The other machines would leave such an outage out of their own silences, and survive the cut.
TEST(LinkVerdict, OldBytesThatEndALongCutDoNotMakeAShortOneOfIt) {
  for (const Duration length : {9500ms, 11500ms}) {
    FakeNetwork network;
    network.passes_datagrams = false;
    network.delay = 10ms;
    network.window = 512;
    network.open_both(LinkWatch::kAlways);
    network.run(1s);
    network.b->send(60'000);
    network.run(800ms);  // the frame crawls in, which is a sign of congestion
    network.tamper = [&](NodeId from, std::size_t, Blob&) {
      if (from == 1) network.delay = length;  // its next piece comes as the cut ends
    };
    while (network.delay != length) network.run(1ms);
    network.tamper = nullptr;
    network.delay = 10ms;
    network.a->is_cut = network.b->is_cut = true;
    network.run(length);
    network.a->is_cut = network.b->is_cut = false;
    network.run(2s);
    EXPECT_EQ(network.a->records.outages.size(), length == 9500ms ? 1u : 0u);
  }
}

TEST(LinkVerdict, ACutIsToldOfAlthoughThePeerSleepsThroughItsEnd) {
  for (const bool is_cut : {false, true}) {
    FakeNetwork network;
    network.open_both(LinkWatch::kAlways);
    network.run(1s);
    network.a->is_cut = network.b->is_cut = is_cut;
    network.run(7s);
    network.b->is_paused = true;
    network.run(2s);
    network.a->is_cut = network.b->is_cut = false;
    network.run(5s);
    network.b->is_paused = false;
    network.run(5s);
    EXPECT_EQ(network.a->records.outages.size(), is_cut ? 1u : 0u);
    EXPECT_FALSE(network.lost_anything());
  }
}

TEST(LinkVerdict, AShortCutElsewhereDoesNotExcuseALongOneAroundIt) {
  RunningJob job;
  job.hosts[17].cut_until = job.now + 13s;
  job.run(3s);
  job.hosts[5].cut_until = job.now + 7s;
  job.run(12s);
  EXPECT_EQ(job.count_failed(), job.hosts.size());
}

TEST(LinkVerdict, OneCutThatIsAsLongIsFatalOnceItHeals) {
  for (const NodeId machine : {0, 1, 17}) {
    RunningJob job;
    job.hosts[machine].cut_until = job.now + 11500ms;
    job.run(13s);
    EXPECT_EQ(job.count_failed(), job.hosts.size()) << machine;
  }
}

TEST(LinkVerdict, ALongCutThatHealsIsLaidToTheMachineThatWasCutOff) {
  for (const NodeId machine : {0, 1, 17}) {
    RunningJob job(20, true);
    job.hosts[machine].cut_until = job.now + 13s;
    job.run(20s);
    for (const auto& host : job.hosts) {
      ASSERT_TRUE(host.machine.failure());
      EXPECT_EQ(host.machine.failure()->blame.machine, machine) << host.machine.failure()->cause;
    }
  }
}

void drop_pongs(NodeId /*from*/, Blob& bytes) {
  link::Ping datagram;
  std::memcpy(&datagram, bytes.data(), sizeof datagram);
  if (datagram.kind == link::Ping::kPong) bytes.clear();
}

TEST(LinkVerdict, AnswersThatAreLostBeforeAShortCutDoNotDrawItOut) {
  FakeNetwork network;
  network.open_both(LinkWatch::kAlways);
  network.run(1s);
  network.a->refuses = network.b->refuses = true;
  network.tamper_with_datagram = drop_pongs;
  network.reset_connections();
  network.run(3s);
  network.a->is_cut = network.b->is_cut = true;
  network.a->refuses = network.b->refuses = false;
  network.tamper_with_datagram = nullptr;
  network.run(9500ms);
  network.a->is_cut = network.b->is_cut = false;
  network.run(10s);
  EXPECT_FALSE(network.lost_anything());
}

TEST(LinkVerdict, ACutCountsFromTheLastPacketThatTheKernelHad) {
  for (const Duration cut : {9500ms, 11500ms}) {
    FakeNetwork network;
    network.open_both(LinkWatch::kAlways);
    network.run(1s);
    network.a->is_cut = network.b->is_cut = true;
    for (const Duration until_packet : {Duration(2s), cut}) {
      network.run(until_packet);
      network.a->last_stray_packet = network.b->last_stray_packet = network.now;
    }
    network.run(50ms);
    network.a->is_cut = network.b->is_cut = false;
    network.run(10s);
    EXPECT_EQ(network.lost_anything(), cut > 10s);
  }
}

TEST(LinkVerdict, AnswersThatAreLostOnceAShortCutHasHealedDoNotDrawItOut) {
  FakeNetwork network;
  network.open_both(LinkWatch::kAlways);
  network.run(1s);
  network.a->is_cut = network.b->is_cut = true;
  network.run(9500ms);
  network.a->is_cut = network.b->is_cut = false;
  network.a->refuses = network.b->refuses = true;
  network.tamper_with_datagram = drop_pongs;
  network.run(3s);
  network.a->refuses = network.b->refuses = false;
  network.tamper_with_datagram = nullptr;
  network.run(10s);
  EXPECT_FALSE(network.lost_anything());
}

TEST(LinkVerdict, RefusalsOnEitherSideOfAPauseAreNotOneLongRefusal) {
  FakeNetwork network;
  network.open_both(LinkWatch::kAlways);
  network.run(1s);
  network.a->refuses = network.b->refuses = true;
  network.reset_connections();
  network.run(1500ms);
  network.a->is_paused = network.b->is_paused = true;
  network.run(9s);
  network.a->is_paused = network.b->is_paused = false;
  network.run(2s);
  network.a->refuses = network.b->refuses = false;
  network.run(10s);
  EXPECT_FALSE(network.lost_anything());
}

TEST(LinkVerdict, RefusalsOnEitherSideOfACutAreNotOneLongRefusal) {
  FakeNetwork network;
  network.open_both(LinkWatch::kAlways);
  network.run(1s);
  network.a->refuses = network.b->refuses = true;
  network.reset_connections();
  network.run(1500ms);
  network.a->is_cut = network.b->is_cut = true;
  network.run(9s);
  network.a->is_cut = network.b->is_cut = false;
  network.run(2s);
  network.a->refuses = network.b->refuses = false;
  network.run(10s);
  EXPECT_FALSE(network.lost_anything());
}

void refuse_around_a_cut(FakeNetwork& network, Duration cut) {
  network.a->refuses = network.b->refuses = true;
  network.reset_connections();
  network.run(3s);
  network.a->is_cut = network.b->is_cut = true;
  network.run(cut);
  network.a->is_cut = network.b->is_cut = false;
  network.run(4s);
  network.a->refuses = network.b->refuses = false;
  network.run(10s);
}

TEST(LinkVerdict, RefusalsAroundACutDoNotAddUpInAStart) {
  FakeNetwork network;
  network.a->links.begin_start(network.now + 60s);
  network.open_both(LinkWatch::kAlways);
  refuse_around_a_cut(network, 9s);
  EXPECT_FALSE(network.lost_anything());
  EXPECT_TRUE(network.a->links.is_up(1));
}

TEST(LinkVerdict, RefusalsAroundACutDoNotAddUpUnderARaisedLimit) {
  for (const Duration limit : {Duration(60s), SilenceLimit::kOff}) {
    FakeNetwork network;
    network.passes_datagrams = false;
    for (const NodeId machine : {0, 1}) {
      LinkConfig config = FakeNetwork::config_of(machine);
      config.silence_limit.chosen = limit;
      network.restart(config);
    }
    network.open_both(LinkWatch::kAlways);
    network.run(1s);
    refuse_around_a_cut(network, 50s);
    EXPECT_FALSE(network.lost_anything()) << in_seconds(limit);
  }
}

TEST(LinkVerdict, RefusalsThatAreFarApartTellOfADeathEvenWithNoLimit) {
  FakeNetwork network;
  LinkConfig config = FakeNetwork::config_of(0);
  config.silence_limit.chosen = SilenceLimit::kOff;
  network.restart(config);
  network.open_both(LinkWatch::kAlways);
  network.run(1s);
  network.b->is_paused = network.b->refuses = true;
  network.reset_connections();
  for (int turn = 0; turn < 16; ++turn) {
    network.a->is_cut = turn % 2 == 1;
    network.run(network.a->is_cut ? 3s : 300ms);
  }
  EXPECT_EQ(network.a->records.losses.size(), 1u);
}

TEST(LinkVerdict, AShortPauseDoesNotPutOffTheVerdictOnADyingPath) {
  FakeNetwork network;
  network.open_both(LinkWatch::kAlways);
  network.run(1s);
  network.a->drops_long_writes_until = network.now + 1h;
  network.a->send(8000);
  network.run(15s);
  network.a->is_cut = network.b->is_cut = network.a->is_paused = true;
  network.run(1s);
  network.a->is_paused = false;
  network.run(10s);
  EXPECT_EQ(network.a->records.losses.size(), 1u);
}

TEST(LinkVerdict, MachinesWithoutAConnectionThatAreNeverAwakeTogetherAreOnlyDelayed) {
  for (const bool passes_datagrams : {true, false}) {
    for (Duration turn = 2s; turn <= 9100ms; turn += 710ms) {
      FakeNetwork network;
      network.passes_datagrams = passes_datagrams;
      network.open_both(LinkWatch::kAlways);
      network.run(1s);
      FakeNetwork::Host *sleeper = network.a.get(), *other = network.b.get();
      int room = 0;  // in the sleeper's socket
      network.tamper_with_datagram = [&](NodeId, Blob& bytes) {
        if (--room < 0) bytes.clear();
      };
      sleeper->is_paused = true;
      network.reset_connections();
      for (int turns = 0; turns < 12; ++turns) {
        room = 32;
        other->send(100);
        network.run(turn);
        other->is_paused = true;
        network.run(200ms);
        sleeper->is_paused = false;
        std::swap(sleeper, other);
      }
      sleeper->is_paused = false;
      network.tamper_with_datagram = nullptr;
      network.run(20s);
      for (const FakeNetwork::Host* host : {sleeper, other}) {
        EXPECT_EQ(host->records.losses, std::vector<std::string>{})
            << passes_datagrams << ", " << in_seconds(turn);
      }
      EXPECT_TRUE(other->got_all_from(*sleeper) && sleeper->got_all_from(*other));
    }
  }
}

TEST(LinkVerdict, ItReachesAPeerThatWakesOnlyAfterItsJudgeHasLeft) {
  FakeNetwork network;
  network.open_both(LinkWatch::kWhileInUse);
  network.run(1s);
  network.b->is_paused = true;
  network.a->send(100);
  network.run(21s);
  ASSERT_EQ(network.a->records.losses.size(), 1u);
  network.a->is_paused = true;
  network.run(2s);
  network.b->is_paused = false;
  network.run(3500ms);
  EXPECT_EQ(network.b->records.losses.size(), 1u);
}

TEST(LinkVerdict, AShortCutOfASurvivorDelaysTheNewsNoFurtherThanThirtySeconds) {
  for (const NodeId survivor : {0, 1, 18}) {
    for (const Duration lag : {5000ms, 15'000ms, 19'500ms}) {
      RunningJob job;
      job.hosts[17].cut_until = kNever;
      job.run(lag);
      job.hosts[survivor].cut_until = job.now + 9500ms;
      job.run(30s - lag);
      EXPECT_EQ(job.count_failed(), job.hosts.size()) << survivor << ", " << in_seconds(lag);
    }
  }
}

TEST(LinkVerdict, AWaitForAProcessorIsOnlyDelayUntilTheDeadline) {
  const auto is_fatal = [](Duration pause, Duration starved_for, bool passes_datagrams) {
    FakeNetwork network;
    network.passes_datagrams = passes_datagrams;
    network.open_both(LinkWatch::kAlways);
    network.run(1s);
    network.b->records.starved_for = starved_for;
    network.b->is_paused = true;
    network.run(pause);
    network.b->is_paused = false;
    network.run(30s);
    return network.lost_anything();
  };
  for (const bool passes_datagrams : {true, false}) {
    EXPECT_FALSE(is_fatal(12s, 12s, passes_datagrams));
    EXPECT_FALSE(is_fatal(19s, 19s, passes_datagrams));
    EXPECT_FALSE(is_fatal(15s, 6s, passes_datagrams));
    EXPECT_TRUE(is_fatal(15s, 3s, passes_datagrams)) << "it was stopped for the rest";
    EXPECT_TRUE(is_fatal(21s, 21s, passes_datagrams));
  }
}

// How many of 20 machines fail after a cut of `victim`, during which `disturb` is called twice a
// second.
std::size_t failed_after_cut(NodeId victim, Duration length, bool has_datagrams,
                             const std::function<void(RunningJob&, Duration)>& disturb) {
  RunningJob job(20, has_datagrams);
  job.hosts[victim].cut_until = job.now + length;
  for (Duration elapsed{}; elapsed < 11s; elapsed += 500ms) {
    disturb(job, elapsed);
    job.run(500ms);
  }
  job.run(19s);
  return job.count_failed();
}

TEST(LinkVerdict, ShortWaitsOfEveryAgentForAProcessorChangeNoVerdictOnACut) {
  const auto crowd = [](RunningJob& job, Duration) {
    for (const auto& host : job.hosts) job.starve(host.self, 300ms);
  };
  for (const NodeId victim : {0, 1, 17}) {
    for (const bool has_datagrams : {true, false}) {
      EXPECT_EQ(failed_after_cut(victim, 9500ms, has_datagrams, crowd), 0u) << victim;
      EXPECT_EQ(failed_after_cut(victim, 11500ms, has_datagrams, crowd), 20u) << victim;
    }
  }
}

TEST(LinkVerdict, ShortWaitsOfEveryAgentForAProcessorChangeNoVerdictOnAOneWayCut) {
  for (const NodeId victim : {0, 1, 17}) {
    for (const bool is_inward : {true, false}) {
      const auto crowd = [&](RunningJob& job, Duration) {
        job.hosts[victim].is_heard_in_a_cut = is_inward;
        job.hosts[victim].hears_in_a_cut = !is_inward;
        for (const auto& host : job.hosts) job.starve(host.self, 300ms);
      };
      EXPECT_EQ(failed_after_cut(victim, 9500ms, true, crowd), 0u) << victim << ", " << is_inward;
      EXPECT_EQ(failed_after_cut(victim, 11500ms, true, crowd), 20u) << victim << ", " << is_inward;
    }
  }
}

// The waits that do excuse one are an open bug: see journal/bugs/healed-cut-is-survived.md.
TEST(LinkVerdict, ALongWaitForAProcessorExcusesNoCutThatAnotherMachineCanTime) {
  struct Case {
    NodeId victim;
    NodeId starved;
    Duration from;
  };
  for (const Case c :
       {Case{0, 0, 2s}, {1, 1, 2s}, {17, 17, 2s}, {1, 0, 8s}, {1, 17, 8s}, {17, 5, 8s}}) {
    const auto starve = [c](RunningJob& job, Duration elapsed) {
      if (elapsed == c.from) job.starve(c.starved, 3s);
    };
    for (const bool has_datagrams : {true, false})
      EXPECT_EQ(failed_after_cut(c.victim, 11500ms, has_datagrams, starve), 20u) << c.starved;
  }
}

TEST(LinkVerdict, AShortCutAndAWaitForAProcessorAtEitherEndDoNotAddUp) {
  for (const auto& [victim, starved] : kNeighbours) {
    for (const NodeId node : {victim, starved}) {
      const auto at_the_end = [node](RunningJob& job, Duration elapsed) {
        if (elapsed == 9s) job.starve(node, 3s);
      };
      EXPECT_EQ(failed_after_cut(victim, 9500ms, true, at_the_end), 0u) << victim << ", " << node;
    }
  }
}

TEST(LinkVerdict, ABusyLinkNeedsNoQuestionToKnowThatItsPeerLives) {
  FakeNetwork network;
  network.passes_datagrams = false;
  network.open_both(LinkWatch::kAlways);
  network.run(1s);
  network.a->refuses = network.b->refuses = true;
  const std::size_t dials = network.a->dials + network.b->dials;
  for (int turn = 0; turn < 1000; ++turn) {
    network.a->send(100);
    network.run(50ms);
  }
  EXPECT_FALSE(network.lost_anything());
  EXPECT_EQ(network.a->dials + network.b->dials, dials);
}

TEST(LinkVerdict, NoFaultIsTimedAfterBytesHaveCrawledInWithoutAnswers) {
  FakeNetwork network;
  network.open_both(LinkWatch::kAlways);
  network.run(1s);
  network.window = 8;
  network.b->send(kMaxRecordBytes);
  network.run(100ms);
  network.a->is_cut = true;
  network.run(7500ms);
  network.a->is_cut = false;
  network.window = kMiB;
  network.run(2s);
  network.a->is_cut = network.b->is_cut = true;
  network.run(13s);
  network.a->is_cut = network.b->is_cut = false;
  network.run(2s);
  // Only machine 0 has seen that frame, so machine 1 may give up.
  const auto is_own_verdict = [](const auto& loss) { return loss.find("silent") != loss.npos; };
  EXPECT_FALSE(std::ranges::any_of(network.a->records.losses, is_own_verdict));
}

TEST(LinkVerdict, ARoundTripOfTwelveSecondsIsOnlyDelayAndCostsFewQuestions) {
  FakeNetwork network;
  network.open_both(LinkWatch::kAlways);
  network.run(1s);
  for (network.delay = 500ms; network.delay < 6s; network.delay += 500ms) network.run(1s);
  const std::size_t datagrams = network.a->datagrams;
  for (int second = 0; second < 100; ++second) {
    network.a->send(100);
    network.run(1s);
  }
  EXPECT_FALSE(network.lost_anything());
  EXPECT_LE(network.a->datagrams - datagrams, 100u * 10);
}

// Machine 0's records stand still for `fault`, while its short packets pass.
void drop_long_packets(FakeNetwork& network, Duration fault) {
  network.a->drops_long_writes_until = network.now + fault;
  network.a->send(8000);
}

TEST(LinkVerdict, ItReachesAPeerEvenIfItsReasonCannot) {
  for (const bool passes_datagrams : {false, true}) {
    FakeNetwork network;
    network.passes_datagrams = passes_datagrams;
    network.open_both(LinkWatch::kAlways);
    network.run(1s);
    network.a->drops_long_writes_until = network.now + 1h;
    network.a->links.append_last_words(1, Blob(400));
    network.run(5s);
    EXPECT_EQ(network.b->records.losses.size(), 1u) << passes_datagrams;
  }
}

TEST(LinkVerdict, ItsReasonGetsLongerBehindAQueue) {
  FakeNetwork network;
  network.open_both(LinkWatch::kAlways);
  network.run(1s);
  network.delay = 50ms;
  network.b->records.reader = [](ConstBytes) {};
  network.a->drops_long_writes_until = network.now + 6s;
  network.a->links.append_last_words(1, Blob(400));
  network.run(9s);
  EXPECT_GT(network.b->records.frames, 0u);
  EXPECT_FALSE(network.lost_anything());
}

// The second half of a frame of machine 0's is held up, which is a sign of congestion.
void split_a_frame(FakeNetwork& network) {
  const std::size_t window = std::exchange(network.window, 200);
  network.a->send(300);
  network.run(0ms);
  const Duration delay = std::exchange(network.delay, 900ms);
  network.run(delay);
  network.delay = delay;
  network.window = window;
  network.run(900ms);
}

TEST(LinkVerdict, OneLateFrameDoesNotExcuseALongCutWithoutDatagrams) {
  FakeNetwork network;
  network.passes_datagrams = false;
  network.open_both(LinkWatch::kAlways);
  network.run(1100ms);
  split_a_frame(network);
  network.a->is_cut = network.b->is_cut = true;
  network.run(11500ms);
  network.a->is_cut = network.b->is_cut = false;
  network.run(1s);
  EXPECT_EQ(network.b->records.losses.size(), 1u);
}

TEST(LinkVerdict, AFullQueueThatPassesOnlyShortPacketsIsOnlyDelay) {
  for (const Duration one_way : {80ms, 160ms}) {
    FakeNetwork network;
    network.open_both(LinkWatch::kAlways);
    network.run(1s);
    network.delay = one_way;
    network.tamper_with_datagram = [&](NodeId, Blob& bytes) {
      if (network.random() % 5 == 0) bytes.clear();
    };
    drop_long_packets(network, 60s);
    network.run(80s);
    EXPECT_FALSE(network.lost_anything()) << in_seconds(one_way);
    EXPECT_TRUE(network.b->got_all_from(*network.a));
  }
}

// Machine 1's data crawls, and TCP starves machine 0's connection.
void congest(FakeNetwork& network, Duration one_way) {
  network.open_both(LinkWatch::kWhileInUse);
  network.run(1s);
  network.window = 400;
  network.delay = one_way;
  for (int record = 0; record < 30; ++record) network.b->send(kMaxRecordBytes);
  drop_long_packets(network, 1h);
}

TEST(LinkVerdict, ADeadPathIsFoundBehindADeepQueueThatHasRoom) {
  for (const Duration one_way : {200ms, 500ms, 1000ms}) {
    FakeNetwork network;
    network.has_room_for_bursts = true;
    congest(network, one_way);
    network.run(27s);
    EXPECT_EQ(network.a->records.losses.size(), 1u) << in_seconds(one_way);
  }
}

// No frame crawls in and no answer is slow, so only a train can show this queue.
void expect_only_delay_without_room(Duration one_way) {
  FakeNetwork network;
  network.open_both(LinkWatch::kAlways);
  network.run(1s);
  network.delay = one_way;
  const Time until = network.now + 60s;
  network.tamper_with_datagram = [&](NodeId from, Blob& bytes) {
    if (network.now < until && from == 0 && network.a->burst_at == network.now &&
        network.a->burst_bytes > 600) {
      bytes.clear();
    }
  };
  drop_long_packets(network, 60s);
  network.run(80s);
  EXPECT_FALSE(network.lost_anything());
  EXPECT_TRUE(network.b->got_all_from(*network.a));
}

TEST(LinkVerdict, AQueueWithNoRoomForALongPacketIsOnlyDelay) {
  expect_only_delay_without_room(15ms);
}

TEST(LinkVerdict, AFullQueueOnAFastCableIsOnlyDelay) { expect_only_delay_without_room(300us); }

TEST(LinkVerdict, ALimitOnBurstsOfDatagramsDoesNotHideADeadPath) {
  for (const int burst : {5, 7, 10, 16}) {
    FakeNetwork network;
    network.open_both(LinkWatch::kAlways);
    network.run(1s);
    int sent = 0;
    network.tamper_with_datagram = [&](NodeId from, Blob& bytes) {
      if (from != 0) return;
      sent = network.a->burst_at == network.now ? sent + 1 : 1;
      if (sent > burst || bytes.size() > 548) bytes.clear();
    };
    drop_long_packets(network, 1h);
    network.run(26s);
    EXPECT_EQ(network.a->records.losses.size(), 1u) << burst;
  }
}

TEST(LinkVerdict, AQueueThatHoldsOnlyTcpIsOnlyDelay) {
  for (const Duration one_way : {200ms, 800ms, 1600ms, 3000ms}) {
    FakeNetwork network;
    network.open_both(LinkWatch::kAlways);
    network.run(1s);
    network.datagram_delay = 1ms;
    network.delay = one_way;
    drop_long_packets(network, 60s);
    network.run(60s);
    EXPECT_FALSE(network.lost_anything()) << in_seconds(one_way);
  }
}

TEST(LinkVerdict, ProbesDoNotFailForThePeersPause) {
  for (const bool passes_datagrams : {false, true}) {
    FakeNetwork network;
    network.passes_datagrams = passes_datagrams;
    network.open_both(LinkWatch::kAlways);
    network.run(1s);
    network.window = 20;
    network.b->send(30'000);
    network.run(1s);  // it crawls in
    network.window = kMiB;
    network.delay = 500us;
    drop_long_packets(network, 9500ms);
    network.run(9s);
    network.b->is_paused = true;
    network.run(9500ms);
    network.b->is_paused = false;
    network.run(10s);
    EXPECT_FALSE(network.lost_anything()) << passes_datagrams;
  }
}

TEST(LinkVerdict, ProbesThatFailBehindAQueueShowNothing) {
  FakeNetwork network;
  congest(network, 200ms);
  network.run(2min);
  EXPECT_FALSE(network.lost_anything());
}

TEST(LinkVerdict, ProbesThatFailBehindAShortQueueOfChangingLengthShowNothing) {
  FakeNetwork network;
  congest(network, 30ms);
  for (int second = 0; second < 120; ++second) {
    network.delay = second % 2 == 0 ? 25ms : 45ms;
    network.run(1s);
  }
  EXPECT_FALSE(network.lost_anything());
}

TEST(LinkVerdict, ProbesThatFailForAShortFaultAndAFewSecondsMoreShowNothing) {
  FakeNetwork network;
  congest(network, 50ms);
  network.run(11s + 9500ms + 2500ms);
  network.a->spares_probes = true;
  network.run(10s);
  EXPECT_FALSE(network.lost_anything());
}

TEST(LinkVerdict, AtAJobsEndRefusalsGetTheWholeLimitFromWhenTheyBegin) {
  for (const Duration limit : {10s, 60s}) {
    FakeNetwork network;
    LinkConfig config = FakeNetwork::config_of(1);
    config.silence_limit.chosen = limit;
    network.restart(config);
    network.open_both(LinkWatch::kAlways);
    network.run(1s);
    network.a->is_cut = network.b->is_cut = true;
    network.b->send(100);
    network.b->links.begin_closing();
    network.run(6s);
    network.a->is_cut = network.b->is_cut = false;
    network.a->refuses = network.b->refuses = true;
    network.passes_datagrams = false;
    network.run(limit - 500ms);
    EXPECT_FALSE(network.b->links.has_left(0)) << in_seconds(limit);
    network.run(3s);
    EXPECT_TRUE(network.b->links.has_left(0)) << in_seconds(limit);
  }
}

}  // namespace
}  // namespace sluice::testing
