#include "scenario.h"

#include "protocol/lane/lane_memory.h"

#include <fmt/ranges.h>

#include <array>

#include "protocol/common/packet.h"
#include "protocol/rank/base/slot_arena.h"
#include "protocol/rank/bulk/rdma/piece.h"

namespace sluice::sim {
namespace {

using Kind = Fault::Kind;

JobShape choose_shape(Random& random) {
  if (random.percent(1)) {  // more ranks on a machine than a word has bits
    const int nodes = random.between(1, 2);
    return {.ranks = nodes * random.between(65, 70), .nodes = nodes};
  }
  const int nodes = random.percent(8) ? random.between(8, 20) : random.between(1, 7);
  const int extra_ranks = random.percent(30) ? 0 : random.between(0, nodes + 4);
  return {.ranks = nodes + extra_ranks, .nodes = nodes};
}

void choose_memory(Scenario& scenario, Random& random) {
  const std::uint64_t largest = SlotArena::slots_for(scenario.max_payload);
  const auto arena = [&] {
    const std::uint64_t slots =
        random.percent(85) ? random.spread(1, 8 * largest) : random.spread(largest, 64 * largest);
    return slots * SlotArena::kFootprint;
  };
  scenario.job.pool_bytes = arena();
  scenario.job.send_limit_bytes = random.percent(10) ? 0 : arena() * random.one_of({1, 1, 8});
  const std::size_t packet = sizeof(PacketHeader) + scenario.max_payload;
  scenario.inbox_bytes = random.spread(packet, 32 * packet);
  scenario.outbox_bytes = random.spread(packet, 32 * packet);
  scenario.socket_bytes = random.spread(packet / 4 + 64, 256 * packet);
  scenario.memory_is_readable = random.percent(50);
}

CreditLimits choose_credit(const Scenario& scenario, Random& random) {
  CreditLimits credit;
  if (random.percent(20)) return credit;
  const std::uint64_t packet = sizeof(PacketHeader) + scenario.max_payload;
  const auto packets = [&](std::uint64_t most) { return random.spread(packet / 4, most * packet); };
  credit.standing_total = random.percent(15) ? 0 : packets(8) * scenario.job.shape.nodes;
  credit.standing_heavy = packets(16);
  credit.heavy_pairs = random.between(0, 4);
  credit.heavy_after = packets(8);
  credit.lent_total = packets(32);
  credit.lent_per_link = packets(16);
  credit.queued_total = packets(64);
  credit.heavy_spacing = credit.heavy_after % 2 == 0 ? 0us : 100us;
  credit.heavy_tenure = credit.heavy_after % 3 * 500us;
  credit.heavy_linger = credit.heavy_after % 5 * 200us;
  credit.shortcuts = {.proof_bytes = credit.queued_total,
                      .least_loan = packet,
                      .most_offered = credit.lent_total % 4,
                      .most_taken = 1 + credit.lent_per_link % 2};
  credit.largest_loan = credit.lent_per_link / 2;
  credit.overdue_total = credit.queued_total / 2;
  credit.set_aside_total = credit.lent_total;
  credit.ample_total = credit.lent_total % 2 * 6 * credit.standing_total;
  credit.least_ample = 0;
  credit.calm_after = credit.lent_total % 3 * 1ms;
  credit.overdue_per_link = credit.lent_per_link;
  return credit;
}

SearchLimits choose_search_limits(Random& random) {
  Random for_cache(Random(random).next() + 3);
  SearchLimits limits;
  if (for_cache.percent(60)) {
    limits.listed_tags = for_cache.spread(1, 32) - 1;
    limits.listed_tags_per_kib_of_pool = 0;
    limits.listed_tags_per_sender = for_cache.spread(1, 8) - 1;
  }
  if (for_cache.percent(60)) limits.offer_bytes = for_cache.spread(1, 32 * kKiB);
  if (for_cache.percent(60)) limits.searches_until_guessing = 0;
  if (random.percent(50)) return limits;
  limits.cached_patterns = random.spread(1, 16);
  limits.cached_patterns_per_rank = 0;
  limits.patterns_per_back_tier = random.spread(4, 8);
  limits.tag_hints = random.spread(1, 16);
  return limits;
}

void choose_connections(Scenario& scenario, Random& random) {
  scenario.has_connections = random.percent(70);
  scenario.refused_connection_percent = random.one_of({0, 0, 0, 10});
  BulkLimits& bulk = scenario.bulk;
  bulk.least_bytes = random.spread(1, scenario.max_payload);
  bulk.frame_bytes = random.spread(scenario.max_payload / 4, 4 * scenario.max_payload);
  bulk.bytes_worth_a_dial = random.percent(70) ? 0 : random.spread(1, 8 * scenario.max_payload);
  if (random.percent(30)) bulk.most_connections = random.between(1, 3);
  bulk.push_window_bytes = random.percent(15) ? 0 : random.spread(1, 16) * bulk.frame_bytes;
  bulk.early_bytes = random.spread(bulk.frame_bytes / 2, 32 * bulk.frame_bytes);
  if (random.percent(50)) {
    bulk.drain_time = random.spread(1us, 10ms);
    bulk.least_flight_bytes = random.spread(16, 4 * scenario.max_payload);
  }
  if (random.percent(50)) return;
  // Timers this short go off in the middle of healthy transfers.
  bulk.timeout = random.spread(20us, 100ms);
  bulk.idle_lifetime = random.spread(20us, 10ms);
  bulk.early_lifetime = random.spread(20us, 100ms);
  bulk.release_delay = bulk.timeout / 10;
  bulk.first_retry = bulk.longest_retry = random.spread(1us, 10ms);
}

void choose_rdma(Scenario& scenario, Random random) {
  if (scenario.max_payload < sizeof(rdma::ExposedPiece))
    return;  // the rings would be too small for it
  if (!scenario.has_connections || !random.percent(45)) return;
  scenario.rdma = {
      .is_used = true,
      .limits = {.piece_bytes = random.spread(scenario.max_payload / 4, 4 * scenario.max_payload),
                 .landing_slots = random.one_of<std::size_t>({1, 2, 4, 16}),
                 .slots_per_peer = random.one_of<std::size_t>({1, 2, 4}),
                 .exposed_pieces = random.one_of<std::size_t>({1, 3, 32})},
      .mishap_percent = random.one_of({0, 0, 1, 5})};
  if (scenario.max_payload < sizeof(fabric::Notice) || !random.percent(75)) return;
  const std::size_t longest = fabric::Record::length_with(scenario.max_payload);
  scenario.job.bulk.uses_libfabric = true;
  scenario.rdma.packets = {.longest_payload = scenario.max_payload,
                           .sending_slots = random.one_of<std::size_t>({1, 4, 32}),
                           .slots_per_peer = random.one_of<std::size_t>({1, 2, 8}),
                           .receiving_slots = random.one_of<std::size_t>({1, 4, 32, 32}),
                           .log_bytes = random.spread(1, 64 * longest),
                           .log_bytes_per_peer = random.spread(1, 16 * longest),
                           .credit_bytes = random.spread(1, 32 * longest),
                           .least_share = random.spread(1, longest),
                           .window_bytes = random.spread(2 * longest, 8 * longest),
                           .least_cost = random.spread(1, longest),
                           .packets_to_open = random.one_of<std::uint8_t>({1, 2}),
                           .patience = scenario.bulk.timeout / 4,
                           .trial_time = scenario.bulk.timeout};
}

void choose_timing(Scenario& scenario, Random& random) {
  scenario.network = {random.spread(2us, 500us)};
  scenario.agent = {random.spread(1us, 200us)};
  scenario.rank = {random.spread(1us, 300us)};
  scenario.start_skew = random.percent(3) ? random.spread(10ms, 3s) : random.up_to(1ms);
  scenario.long_compute = random.percent(2) ? random.spread(1s, 40s) : 0s;
  scenario.short_write_percent = random.one_of({0, 0, 5, 40});
  scenario.split_read_percent = random.one_of({0, 0, 5, 40});
}

Fault choose_fault(Kind kind, Duration length, Random& random) {
  using enum Milestone;
  Fault fault{.kind = kind, .length = length};
  fault.milestone = random.one_of({kDial, kPacket, kPacket, kPacket, kPacket, kPacket, kAlert,
                                   kStop, kResume, kFinalizing, kExit});
  fault.occurrence = random.spread(1, fault.milestone == kPacket ? 500 : 7);
  fault.lag = random.percent(30) ? 0s : random.spread(1us, 2ms);
  return fault;
}

Kind choose_outage(Random& random) {
  return random.one_of({Kind::kCut, Kind::kOneWayCut, Kind::kPairCut, Kind::kJobPause,
                        Kind::kMachinePause, Kind::kAgentPause, Kind::kRankPause});
}

Fault choose_fatal_fault(bool is_permanent, Random& random) {
  const Kind crash = random.one_of(
      {Kind::kRankCrash, Kind::kEarlyExit, Kind::kAgentCrash, Kind::kPowerLoss, Kind::kBlackHole});
  Kind kind = random.percent(40) ? crash : choose_outage(random);
  if (is_permanent && kind == Kind::kJobPause) kind = crash;
  const bool ends = kind == Kind::kJobPause || (!is_permanent && random.percent(65));
  const Duration length = kShortestFatal + random.up_to(15s) * random.below(2);
  return choose_fault(kind, ends ? length : kForever, random);
}

void choose_short_outage(Scenario& scenario, Random& random) {
  const Duration length = random.percent(50) ? kLongestDelay : random.spread(1ms, kLongestDelay);
  Fault outage = choose_fault(choose_outage(random), length, random);
  if (random.percent(25)) {
    outage.repeats = random.between(1, 3);
    outage.overlaps = outage.kind >= Kind::kMachinePause && random.percent(60);
    if (!outage.overlaps) scenario.long_compute = (length + 2s) * (outage.repeats + 1);
  }
  scenario.faults.push_back(outage);
  if (outage.repeats > 0 || !random.percent(15)) return;
  Fault fatal = choose_fatal_fault(true, random);
  fatal.milestone = outage.milestone;
  fatal.occurrence = outage.occurrence;
  fatal.lag = outage.lag + random.up_to(length);
  scenario.faults.push_back(fatal);
}

// A link cannot tell a stall of its own path from the outage that it meets. So a long outage that
// must be only delay has nothing of that kind beside it.
void choose_faults(Scenario& scenario, Random& random) {
  const int weather = random.below(100);
  if (weather < 3) {
    const Duration length = random.percent(30) ? kLongestDelay : random.up_to(kLongestDelay);
    scenario.faults.push_back(choose_fault(Kind::kShortBlackHole, length, random));
    scenario.long_compute = length + 3s;  // so that the job lives to see the cut
  }
  if (weather >= 3 && weather < 7) {
    const Duration length = random.percent(50) ? kLongestDelay : 5s + random.up_to(4500ms);
    scenario.faults.push_back(choose_fault(Kind::kTwoOutages, length, random));
    scenario.long_compute = random.percent(50) ? 2 * length : 0s;
  }
  if (weather < 35) return;
  bool may_silence = true;
  if (weather >= 85) {
    scenario.faults.push_back(choose_fatal_fault(false, random));
  } else if (weather >= 65) {
    choose_short_outage(scenario, random);
    Fault& outage = scenario.faults[0];
    may_silence = outage.length < 3s;
    // Two machines that are never awake together for over 20 s cannot shake hands, and are rightly
    // taken for unreachable. So a chain of more than two pauses strikes only links that are up.
    if (outage.overlaps &&
        (outage.milestone == Milestone::kDial || scenario.job.routing == Routing::kDirect))
      outage.repeats = 1;
    if (outage.overlaps && outage.repeats > 1) {
      scenario.socket_bytes = std::max(scenario.socket_bytes, 4 * kKiB);  // as in any real kernel
      return;
    }
    // Real TCP stops sending when its acknowledgements are lost; other runs are harsher than that.
    scenario.lost_acks_stall = scenario.faults.size() > 1;
  }
  if (!scenario.faults.empty() && random.percent(50)) return;
  for (std::uint64_t count = random.spread(1, 15); count > 0; --count) {
    const Kind kind = may_silence && random.percent(50)
                          ? random.one_of({Kind::kCorruption, Kind::kCorruption, Kind::kStall})
                          : random.one_of({Kind::kReset, Kind::kReset, Kind::kStrangers});
    const Duration length = random.percent(20) ? kForever : random.spread(100us, 2s);
    scenario.faults.push_back(choose_fault(kind, length, random));
  }
}

// Simulated jobs are small and quick. With short timeouts and a wide fence, they meet as many
// fences as a large job does, even without a fault.
RecoveryLimits choose_recovery_limits(Random& random) {
  if (random.percent(30)) return {};
  const Duration unit = random.spread(2us, 2ms);
  return {.drain_timeout = random.up_to(4 * unit),
          .timeout_per_level = random.up_to(2 * unit),
          .update_interval = 1us + random.up_to(unit),
          .fence_timeout = random.up_to(12 * unit),
          .fenced_percent = random.one_of({2, 15, 30, 60})};
}

// In half of the jobs a recovery begins with the tally, which often runs out of time.
Duration choose_tally_timeout(Random random) {
  return random.percent(50) ? random.spread(2us, 50ms) : Duration{};
}

// Any machines, in any phase, and for long enough to miss several recoveries. Together they stay
// far below the silence limit.
void choose_freezes(Scenario& scenario, Random& random) {
  const auto is_long = [](const Fault& fault) { return fault.kind >= Kind::kShortBlackHole; };
  if (std::ranges::any_of(scenario.faults, is_long) || !random.percent(60)) return;
  for (std::uint64_t count = random.spread(1, 8); count > 0; --count) {
    const Kind kind = random.one_of({Kind::kMachinePause, Kind::kMachinePause, Kind::kAgentPause});
    Fault freeze = choose_fault(kind, random.spread(1ms, 300ms), random);
    if (freeze.milestone == Milestone::kStop || freeze.milestone == Milestone::kResume) {
      freeze.occurrence = random.spread(1, 8 * scenario.job.shape.nodes);
    }
    scenario.faults.push_back(freeze);
  }
}

void choose_lanes(Scenario& scenario, Random random) {
  scenario.job.lanes = random.percent(50);
  if (!scenario.job.lanes) return;
  const std::uint64_t ring_bytes = std::bit_ceil(2 * LaneRecord::length_with(scenario.max_payload))
                                   << random.below(3);
  scenario.lanes = {.limits = {.slots = random.one_of({1, 2, 4, 8}),
                               .ring_bytes = ring_bytes,
                               .longest_payload = scenario.max_payload,
                               .window_bytes = random.spread(64, ring_bytes / 2),
                               .write_bytes = random.spread(64, ring_bytes),
                               .read_bytes = kApart * random.spread(1, 64),
                               .messages_to_open = random.one_of<std::uint32_t>({1, 1, 1, 3}),
                               .stuck_after = random.percent(50) ? 60ms : random.spread(1ms, 60ms),
                               .settled_after = random.spread(10us, 1s)},
                    .refused_percent = random.one_of({0, 0, 5, 30}),
                    .freezes_per_thousand = random.one_of({0, 1, 10, 50}),
                    .most_freezes = random.between(1, 10)};
  // Its machines have few ranks, and yet these must often share a lane.
  scenario.lanes.limits.most_to_a_peer = random.one_of({1, 1, 2, kMostLanesToAPeer});
}

Scenario::AgentDatagrams choose_agent_datagrams(Random random) {
  return {.are_blocked = random.percent(10),
          .mishap_percent = random.one_of({0, 0, 1, 5}),
          .socket_capacity = random.one_of<std::size_t>({32, 256})};
}

// Each pair of machines gets at least the 10 KB/s that 256 flows get of 20 Mbit/s, so heartbeats
// are a small part of the rate. Either the link is that narrow, or others' flows fill a wide one.
void choose_racks(Scenario::Racks& racks, NodeId nodes, Random& random) {
  const NodeId apart = random.percent(40) ? 1 : nodes / 2;
  racks.rack_of.resize(nodes);
  std::fill_n(racks.rack_of.begin(), apart, 1);
  random.shuffle(racks.rack_of);
  const std::uint64_t pairs = apart * (nodes - apart);
  if (random.percent(35)) {
    racks.bytes_per_second = pairs * random.spread(10'000, 30'000);
  } else {
    racks.bytes_per_second = random.spread(500'000, 2'500'000);
    racks.foreign_loss_percent = {random.between(4, 18), random.between(4, 18)};
    if (random.percent(30)) racks.foreign_loss_percent[random.below(2)] = 0;
  }
  const std::uint64_t queue_bytes = racks.bytes_per_second * random.spread(40ms, 200ms) / 1s;
  racks.queue_packets = std::max<std::size_t>(queue_bytes / kFullPacketBytes, 3);
  racks.queue_counts_packets = random.percent(50);
  racks.least_timeout = random.one_of<Duration>({20ms, 200ms});
  racks.flood_bytes = random.spread(256 * kKiB, 2 * kMiB);
}

std::vector<Fault> choose_faults_in_congestion(Random& random) {
  const Duration length = random.between(15, 60) * 1s;
  const bool strikes_start = random.percent(15);
  std::vector<Fault> faults{{.kind = Kind::kCongestion,
                             .milestone = strikes_start ? Milestone::kDial : Milestone::kPacket,
                             .length = length}};
  const auto add = [&](Kind kind, Duration lasts = kForever) {
    faults.push_back({.kind = kind, .lag = random.up_to(length / 2), .length = lasts});
  };
  if (random.percent(30)) {
    add(random.one_of({Kind::kRankCrash, Kind::kAgentCrash, Kind::kPowerLoss, Kind::kCut,
                       Kind::kOneWayCut, Kind::kMachinePause, Kind::kBlackHole}));
  } else if (random.percent(50)) {
    add(choose_outage(random), random.percent(70) ? kLongestDelay : random.up_to(kLongestDelay));
  }
  if (!random.percent(25)) return faults;
  for (std::uint64_t count = random.spread(1, 6); count > 0; --count) add(Kind::kReset);
  return faults;
}

// Other runs shrink timers and buffers to suit a network of microseconds. This one is as slow as a
// real one, so they get their real sizes back.
void add_congestion(Scenario& scenario, Random& random) {
  choose_racks(scenario.racks, scenario.job.shape.nodes, random);
  scenario.faults = choose_faults_in_congestion(random);
  scenario.lost_acks_stall = true;
  scenario.long_compute = 0s;
  scenario.socket_bytes = random.spread(16 * kKiB, 2 * kMiB);
  if (random.percent(75)) scenario.credit = {};
  scenario.recovery = {};
  scenario.rdma = {};  // its fabric is another network
  scenario.has_connections &= random.percent(50);
  scenario.bulk = {.least_bytes = scenario.bulk.least_bytes,
                   .frame_bytes = scenario.bulk.frame_bytes,
                   .push_window_bytes = scenario.bulk.push_window_bytes,
                   .early_bytes = scenario.bulk.early_bytes,
                   .bytes_worth_a_dial = scenario.bulk.bytes_worth_a_dial};
  scenario.lanes.limits.stuck_after = LaneLimits{}.stuck_after;
  scenario.lanes.limits.settled_after = LaneLimits{}.settled_after;
}

JobShape choose_shape_for_racks(Random& random) {
  const int nodes = random.percent(10) ? random.between(6, 10) : random.between(2, 5);
  return {.ranks = nodes + random.between(0, 3), .nodes = nodes};
}

std::size_t choose_max_payload(bool has_racks, Random& random) {
  if (has_racks) return random.spread(2 * kKiB, 16 * kKiB);
  return random.percent(1) ? kMaxPayload : random.spread(16, 2048);
}

std::string describe(const Scenario::Racks& racks) {
  return fmt::format(
      "\nracks {}: {} bytes a second, a queue of {} packets counted in {}, foreign loss {}%, "
      "timeouts from {} ms, a flood of {}",
      fmt::join(racks.rack_of, ""), racks.bytes_per_second, racks.queue_packets,
      racks.queue_counts_packets ? "packets" : "bytes",
      fmt::join(racks.foreign_loss_percent, "% and "), in_ms(racks.least_timeout),
      racks.flood_bytes);
}

}  // namespace

Scenario choose_scenario(Random& random) {
  Random for_racks(Random(random).next() + 2);
  const bool has_racks = for_racks.percent(2) || wants_only_congestion;
  Scenario scenario;
  scenario.job.shape = has_racks ? choose_shape_for_racks(random) : choose_shape(random);
  scenario.job.tree_radix = random.one_of({2, 2, 3, 4, 32});
  scenario.job.routing =
      random.one_of({Routing::kAutomatic, Routing::kDirect, Routing::kRelayed, Routing::kRelayed});
  scenario.job.recovery = random.percent(80) ? RecoveryScope::kGlobal : RecoveryScope::kLocal;
  scenario.max_payload = choose_max_payload(has_racks, random);
  choose_memory(scenario, random);
  scenario.credit = choose_credit(scenario, random);
  if (random.percent(70)) {
    scenario.channel_origin = static_cast<std::uint32_t>(-random.spread(1, 60));
    const std::uint64_t wrap = random.percent(50) ? 0 : std::uint64_t{1} << 32;
    scenario.machine_origin = wrap - random.spread(1, 20'000);
  }
  choose_timing(scenario, random);
  choose_faults(scenario, random);
  scenario.search = choose_search_limits(random);
  scenario.recovery = choose_recovery_limits(random);
  if (scenario.job.recovery == RecoveryScope::kGlobal && random.percent(15)) {
    scenario.job.recovery = RecoveryScope::kStrict;
  }
  if (Random(Random(random).next() + 75).percent(30)) scenario.job.privacy = Privacy::kEncrypted;
  scenario.recovery.tally_timeout = choose_tally_timeout(Random(Random(random).next() + 11));
  choose_freezes(scenario, random);
  choose_connections(scenario, random);
  choose_lanes(scenario, Random(Random(random).next()));
  choose_rdma(scenario, Random(Random(random).next() + 1));
  scenario.agent_datagrams = choose_agent_datagrams(Random(Random(random).next() + 3));
  if (has_racks) add_congestion(scenario, for_racks);
  return scenario;
}

std::string describe(const Fault& fault) {
  constexpr std::array kKinds = {
      "congestion",       "reset",         "corruption",  "stall",       "strangers",
      "short black hole", "two outages",   "cut",         "one-way cut", "cut of one pair",
      "job pause",        "machine pause", "agent pause", "rank pause",  "rank crash",
      "early exit",       "agent crash",   "power loss",  "black hole"};
  constexpr std::array kMilestones = {"dial",   "packet",     "alert", "stop",
                                      "resume", "finalizing", "exit"};
  return fmt::format("{} for {:.1f} ms at {} {}", kKinds[static_cast<int>(fault.kind)],
                     in_ms(fault.length), kMilestones[static_cast<int>(fault.milestone)],
                     fault.occurrence);
}

std::string describe(const Scenario& scenario) {
  constexpr std::array kRoutings = {"automatic", "direct", "relayed"};
  constexpr std::array kScopes = {"global", "strict", "local"};
  const JobSettings& job = scenario.job;
  const CreditLimits& credit = scenario.credit;
  std::string text = fmt::format(
      "{} ranks on {} machines, radix {}, {} routing, {} recovery\n"
      "pool {} slots, send area {} slots, payloads up to {}, inbox {}, outbox {}, sockets {}\n"
      "credit: standing {}, heavy {} for {} pairs after {}, lent {} ({} a link), queued {}",
      job.shape.ranks, job.shape.nodes, job.tree_radix, kRoutings[static_cast<int>(job.routing)],
      kScopes[static_cast<int>(job.recovery)], job.pool_bytes / SlotArena::kFootprint,
      job.send_limit_bytes / SlotArena::kFootprint, scenario.max_payload, scenario.inbox_bytes,
      scenario.outbox_bytes, scenario.socket_bytes, credit.standing_total, credit.standing_heavy,
      credit.heavy_pairs, credit.heavy_after, credit.lent_total, credit.lent_per_link,
      credit.queued_total);
  text += fmt::format(
      "\nrecovery: tally for {:.3f} ms, drain timeout {:.3f}, fence after {:.3f}, of {}%",
      in_ms(scenario.recovery.tally_timeout), in_ms(scenario.recovery.drain_timeout),
      in_ms(scenario.recovery.fence_timeout), scenario.recovery.fenced_percent);
  if (scenario.has_connections) {
    text += fmt::format("\nconnections between ranks: at most {}, frames of {}",
                        scenario.bulk.most_connections, scenario.bulk.frame_bytes);
  }
  if (scenario.rdma.is_used) {
    const rdma::Limits& limits = scenario.rdma.limits;
    text += fmt::format("\nRDMA: pieces of {}, {} slots, {} places, {}% of each mishap",
                        limits.piece_bytes, limits.landing_slots, limits.exposed_pieces,
                        scenario.rdma.mishap_percent);
  }
  if (job.lanes) {
    const LaneLimits& lanes = scenario.lanes.limits;
    text += fmt::format("\nlanes: {} slots, ring {}, window {}, stuck after {:.3f} ms", lanes.slots,
                        lanes.ring_bytes, lanes.window_bytes, in_ms(lanes.stuck_after));
  }
  const Scenario::AgentDatagrams& between_agents = scenario.agent_datagrams;
  text += between_agents.are_blocked
              ? "\nagents' datagrams: blocked"
              : fmt::format("\nagents' datagrams: sockets of {}, {}% of each mishap",
                            between_agents.socket_capacity, between_agents.mishap_percent);
  if (scenario.racks.exist()) text += describe(scenario.racks);
  for (const Fault& fault : scenario.faults) text += "\nfault: " + describe(fault);
  return text;
}

}  // namespace sluice::sim
