#include "program/plan.h"

#include <algorithm>
#include <numeric>

#include "protocol/common/packet.h"

namespace sluice::sim {
namespace {

class Planner {
 public:
  Planner(const Scenario& scenario, Random& random)
      : scenario_(scenario),
        random_(random),
        for_sums_(Random(random).fork()),
        ranks_(scenario.job.shape.ranks) {}

  Plan plan() && {
    choose_habits();
    if (random_.percent(70)) shrink_tuning();
    if (for_sums_.percent(20)) choose_summers();
    if (scenario_.racks.exist()) add_flood();
    for (std::uint64_t count = random_.spread(1, 10); count > 0; --count) {
      (this->*random_.one_of({&Planner::add_exchange, &Planner::add_exchange, &Planner::add_incast,
                              &Planner::add_blocking_incast, &Planner::add_halo,
                              &Planner::add_trickle, &Planner::add_buffered,
                              &Planner::add_collectives}))();
      if (!summers_.empty()) add_sums();
    }
    plan_.long_computer = any_rank();
    plan_.long_compute_round = random_.below(plan_.rounds.size());
    // It comes last and uses up no numbers, so that the rest of a seed's run stays as it is.
    const Random rest = std::exchange(random_, Random(random_).fork());
    const std::uint64_t pool_slots = scenario_.job.pool_bytes / SlotArena::kFootprint;
    if (pool_slots >= 8 * SlotArena::slots_for(scenario_.max_payload) && random_.percent(40))
      add_long_among_short();
    random_ = rest;
    return std::move(plan_);
  }

 private:
  // Each plan leaves some features out altogether, which lets the others go deeper.
  void choose_habits() {
    plan_.tags = random_.one_of({1, 2, 3, 6, 40});
    plan_.scattered_percent = random_.one_of({0, 30});
    plan_.truncated_percent = random_.one_of({0, 15});
    plan_.think_time = random_.spread(1us, 300us);
    if (scenario_.max_payload < kMaxPayload && random_.percent(2)) bulk_ = random_.between(2, 16);
    contexts_ = random_.between(1, 3);
    large_percent_ = random_.one_of({0, 5, 30});
    synchronous_percent_ = random_.one_of({0, 5, 40});
    cancel_percent_ = random_.one_of({0, 0, 5, 30});
    for (int count = random_.between(1, 3); count > 0; --count) collectors_.push_back(any_rank());
  }

  // So that little data reaches every algorithm.
  void shrink_tuning() {
    const auto bytes = [&] {
      return 8 * random_.spread(scenario_.max_payload / 32 + 1, scenario_.max_payload / 2);
    };
    collective::Tuning& tuning = plan_.tuning;
    tuning.short_bytes = bytes();
    tuning.local_radix = random_.between(2, 8);
    tuning.machine_radix = random_.between(2, 8);
    tuning.doubling_ranks = random_.one_of({0, 16});
    tuning.slice_bytes = bytes();
    tuning.segment_bytes = 4 * bytes();
    tuning.piece_bytes = bytes();
    tuning.crossing_bytes = bytes();
    tuning.fan_out_bytes = bytes();
    tuning.stripe_bytes = bytes();
    tuning.bundled_gather_bytes = bytes();
    tuning.bundled_allgather_bytes = bytes();
    tuning.bundled_alltoall_bytes = bytes();
    tuning.window = random_.between(2, 8);
    tuning.run_ahead = random_.between(2, 8);
    tuning.send_mode = random_.percent(20) ? SendMode::kSynchronous : SendMode::kBlocking;
  }

  // Anybody to anybody, without blocking.
  void add_exchange() {
    begin_round();
    const std::vector<RankId> group = choose_group();
    for (std::uint64_t count = bulk_ * random_.spread(1, 60); count > 0; --count) {
      const RankId source = random_.one_of(group);
      add_message(source, random_.one_of(group)).cancels = random_.percent(cancel_percent_);
    }
  }

  // Enough between the racks to keep their link busy for a long time, on few paths or on many.
  void add_flood() {
    Round& round = begin_round();
    round.receives_first = random_.percent(60);
    const auto rack_of = [&](RankId rank) {
      return scenario_.racks.rack_of[scenario_.job.shape.node_of(rank)];
    };
    std::vector<std::pair<RankId, RankId>> pairs;
    for (const std::uint64_t count = random_.spread(1, 32); pairs.size() < count;) {
      const std::pair pair{any_rank(), any_rank()};
      if (rack_of(pair.first) != rack_of(pair.second)) pairs.push_back(pair);
    }
    for (std::uint64_t bytes = 0; bytes < scenario_.racks.flood_bytes;) {
      const auto [source, destination] = random_.one_of(pairs);
      Envelope& envelope = add_message(source, destination).envelope;
      envelope.bytes = std::max<std::uint64_t>(envelope.bytes, scenario_.max_payload);
      bytes += envelope.bytes;
    }
  }

  // Bursts of nonblocking sends at a few late collectors.
  void add_incast() {
    begin_round().manner.lateness = random_.spread(100us, 20ms);
    const std::vector<RankId> senders = choose_group();
    for (std::uint64_t count = bulk_ * random_.spread(8, 120); count > 0; --count) {
      const RankId source = random_.one_of(senders);
      add_message(source, random_.one_of(collectors_)).cancels = random_.percent(cancel_percent_);
    }
  }

  // A collector takes whatever comes. Short messages from nearby arrive while the data of long ones
  // from afar is being fetched.
  void add_long_among_short() {
    const RankId collector = random_.one_of(collectors_);
    const JobShape& shape = scenario_.job.shape;
    Round& round = begin_round();
    round.manner = {.order = Manner::Order::kAsSent,
                    .any_source = 100,
                    .any_tag = 100,
                    .lateness = random_.spread(100us, 20ms)};
    round.pace = random_.spread(1us, 200us);
    for (std::uint64_t count = random_.spread(40, 160); count > 0; --count) {
      const RankId source = random_.percent(60) ? collector : any_rank();
      Envelope& envelope = add_message(source, collector).envelope;
      const bool is_far = shape.node_of(source) != shape.node_of(collector);
      envelope.context = 0;
      envelope.bytes =
          is_far ? scenario_.max_payload + 1 : std::min<std::size_t>(8, scenario_.max_payload);
    }
  }

  // A few slow senders at a collector that waits for their last messages first, so that its
  // receives have been queried for by the time that their messages are sent.
  void add_trickle() {
    Round& round = begin_round();
    round.pace = random_.spread(5us, 2ms);
    round.manner.order = random_.one_of({Manner::Order::kReversed, Manner::Order::kShuffled});
    round.manner.nonblocking = random_.one_of({60, 85, 95});
    round.manner.any_tag = random_.one_of({0, 0, 10});
    const RankId collector = random_.one_of(collectors_);
    const std::vector<RankId> senders{any_rank(), any_rank(), any_rank()};
    for (std::uint64_t count = random_.spread(16, 80); count > 0; --count) {
      add_message(random_.one_of(senders), collector).cancels = random_.percent(cancel_percent_);
    }
  }

  // A rank that receives nothing in a round may block in its one send. Copies let it run ahead.
  void add_blocking_incast() {
    std::vector<RankId> senders = choose_group();
    std::erase_if(senders, [&](RankId rank) { return std::ranges::count(collectors_, rank) > 0; });
    const Manner manner = choose_manner();
    const std::uint64_t rounds = random_.spread(1, 1 + bulk_ * 100 / (senders.size() + 1));
    for (std::uint64_t i = 0; i < rounds; ++i) {
      Round& round = begin_round();
      round.manner = manner;
      round.manner.lateness = i == 0 ? random_.spread(100us, 20ms) : 0s;
      round.senders_leave = false;
      for (RankId source : senders) make_blocking(add_message(source, random_.one_of(collectors_)));
    }
  }

  // Receives are posted first, and then any send may block.
  void add_halo() {
    Round& round = begin_round();
    round.receives_first = true;
    round.receivers_leave = random_.percent(40);
    if (round.receivers_leave) round.sends_linger = round.senders_leave = false;
    const std::vector<RankId> group = choose_group();
    for (std::uint64_t count = random_.spread(1, 40); count > 0; --count) {
      const std::size_t from = random_.below(group.size());
      const std::size_t to = (from + (random_.percent(50) ? 1 : group.size() - 1)) % group.size();
      PlannedMessage& message = add_message(group[from], group[to]);
      if (random_.percent(70)) make_blocking(message);
    }
  }

  // Unsafe by MPI's rules, but promised to work: everybody first makes blocking sends, as many as
  // fit under the send limit, and only then receives.
  void add_buffered() {
    begin_round();
    const std::vector<RankId> group = choose_group();
    std::vector<std::uint64_t> room(ranks_, scenario_.job.send_limit_bytes / SlotArena::kFootprint);
    for (std::uint64_t count = bulk_ * random_.spread(4, 80); count > 0; --count) {
      const RankId source = random_.one_of(group);
      const std::uint64_t bytes = small_size();
      if (SlotArena::slots_for(bytes) > room[source]) continue;
      room[source] -= SlotArena::slots_for(bytes);
      PlannedMessage& message = add_message(source, random_.one_of(group));
      message.envelope.bytes = bytes;
      message.mode = SendMode::kBlocking;
      message.blocks = true;
    }
  }

  // Back to back on one group, so that a broadcast's root can run ahead.
  void add_collectives() {
    using enum PlannedCollective::Kind;
    PlannedCollective collective{.members = choose_group(),
                                 .context = static_cast<ContextId>(2 * plan_.rounds.size() + 1)};
    for (std::uint64_t count = random_.spread(1, 6); count > 0; --count) {
      if (random_.percent(60)) {
        collective.kind =
            random_.one_of({kBarrier, kBroadcast, kBroadcast, kReduce, kAllreduce, kAllreduce,
                            kScan, kGather, kAllgather, kScatter, kAlltoall, kReduceScatter});
        collective.root = static_cast<int>(random_.below(collective.members.size()));
      }
      collective.count = size() / sizeof(double);
      if (collective.kind >= kGather) collective.count /= 1 + collective.members.size() / 2;
      collective.count = std::min<std::size_t>(collective.count, 2 * kKiB);
      collective.data_seed = random_.next();
      collective.blocks = random_.percent(70);
      begin_round().collective = collective;
    }
  }

  void choose_summers() {
    summers_.resize(ranks_);
    std::iota(summers_.begin(), summers_.end(), 0);
    if (for_sums_.percent(30))
      std::erase_if(summers_, [&](RankId) { return for_sums_.percent(20); });
    if (for_sums_.percent(15)) for_sums_.shuffle(summers_);
    collective::Tuning& tuning = plan_.tuning;
    tuning.ranks_spin = for_sums_.percent(80);
    tuning.sums_before_carriers = for_sums_.between(1, 2);
    tuning.most_carriers = for_sums_.one_of({2, 3, 32});
    tuning.round_trip = for_sums_.one_of<Duration>({10us, 60us, 2ms});
  }

  // One team's short sums between all other rounds, as in a timestep. These go by carriers.
  void add_sums() {
    constexpr ContextId kContext = 1'000'001;
    const auto next = static_cast<MessageId>(plan_.messages.size());
    for (int count = for_sums_.between(1, 3); count > 0; --count) {
      plan_.rounds.push_back({.first = next, .end = next});
      plan_.rounds.back().collective = {.kind = PlannedCollective::Kind::kAllreduce,
                                        .members = summers_,
                                        .context = kContext,
                                        .data_seed = for_sums_.next(),
                                        .count = for_sums_.spread(0, 20),
                                        .blocks = for_sums_.percent(90)};
    }
  }

  Round& begin_round() {
    const auto next = static_cast<MessageId>(plan_.messages.size());
    Round round{.first = next, .end = next, .manner = choose_manner()};
    round.sends_linger = random_.percent(25);
    round.senders_leave = random_.percent(15);
    return plan_.rounds.emplace_back(std::move(round));
  }

  Manner choose_manner() {
    using enum Manner::Order;
    return {.order = random_.one_of({kAsSent, kReversed, kShuffled}),
            .any_source = random_.one_of({0, 40, 100}),
            .any_tag = random_.one_of({0, 0, 40, 100}),
            .nonblocking = random_.one_of({0, 60, 100}),
            .probing = random_.one_of({0, 0, 20, 80}),
            .cancelling = cancel_percent_ / 2,
            .lateness = random_.percent(50) ? 0s : random_.spread(10us, 5ms)};
  }

  PlannedMessage& add_message(RankId source, RankId destination) {
    ++plan_.rounds.back().end;
    const Envelope envelope{.source = source,
                            .context = 2 * random_.below(contexts_),
                            .tag = random_.below(plan_.tags),
                            .bytes = size()};
    const SendMode mode =
        random_.percent(synchronous_percent_) ? SendMode::kSynchronous : SendMode::kNonblocking;
    return plan_.messages.emplace_back(PlannedMessage{envelope, destination, mode});
  }

  static void make_blocking(PlannedMessage& message) {
    message.blocks = true;
    if (message.mode == SendMode::kNonblocking) message.mode = SendMode::kBlocking;
  }

  std::uint64_t small_size() {
    const std::uint64_t most = scenario_.max_payload;
    return random_.one_of<std::uint64_t>(
        {0, most, random_.spread(1, most), random_.below(most), random_.below(most)});
  }

  std::uint64_t size() {
    if (!random_.percent(large_percent_)) return small_size();
    const std::uint64_t chunk = scenario_.max_payload;
    return random_.one_of({chunk + 1, 2 * chunk, random_.between(chunk, 6 * chunk)});
  }

  std::vector<RankId> choose_group() {
    std::vector<RankId> group(ranks_);
    std::iota(group.begin(), group.end(), 0);
    if (ranks_ <= 40 && random_.percent(40)) return group;
    random_.shuffle(group);
    group.resize(random_.spread(std::min(ranks_, 2), std::min(ranks_, 40)));
    return group;
  }

  RankId any_rank() { return random_.below(ranks_); }

  const Scenario& scenario_;
  Random& random_;
  Random for_sums_;  // apart, so that they leave the rest of a seed's plan as it is
  const RankId ranks_;
  Plan plan_;
  std::vector<RankId> summers_;
  std::vector<RankId> collectors_;
  ContextId contexts_ = 1;
  std::uint64_t bulk_ = 1;
  int large_percent_ = 0;
  int synchronous_percent_ = 0;
  int cancel_percent_ = 0;
};

}  // namespace

Plan choose_plan(const Scenario& scenario, Random& random) {
  return Planner(scenario, random).plan();
}

}  // namespace sluice::sim
