#include "shm/segment.h"

#include <fmt/format.h>

#include "base/build_id.h"

namespace sluice::shm {
namespace {

// So that a library and a launcher of different builds refuse each other.
std::uint64_t layout_version() { return std::stoull(std::string(build_id()), nullptr, 16); }

constexpr std::string_view kFailureWord = "the job's state";

// For an inbox full of short reads, the reads under way, and the links' unfinished frames.
constexpr std::size_t kLandingBytes = 64 * kLandingBufferBytes;

// Any rank may write to every inbox. It then takes a page fault for each of their pages, and keeps
// 8 bytes of page table for it. So a wide machine has smaller rings, or both would grow with the
// square of its ranks.
std::uint32_t ring_bytes_for(std::size_t ranks) {
  constexpr std::size_t kAllInboxesBytes = 192 * kMiB;  // half as much slows a collector
  return std::clamp<std::size_t>(std::bit_floor(kAllInboxesBytes / std::max<std::size_t>(ranks, 1)),
                                 PacketRing::kLeastDataBytes, PacketRing::kDataBytes);
}

struct Offsets {
  explicit Offsets(const MachineFacts& facts) {
    const auto ranks = static_cast<std::size_t>(facts.job.shape.ranks_on(facts.node));
    delivered = recoveries + ranks * sizeof(std::uint32_t);
    sources = facts.lanes.slots > 0 ? facts.job.shape.ranks : 0;
    machine = os::whole_pages(delivered + sources * sizeof(std::uint32_t));
    boards = machine + sizeof(MachineBoard);
    waiter_words = ranks / 64 + 1;
    waiters = boards + ranks * sizeof(RankBoard);
    lanes = os::whole_pages(waiters + ranks * waiter_words * sizeof(std::uint64_t));
    bulletins = os::whole_pages(lanes + LaneMemory::bytes_for(facts.lanes));
    const bool ranks_spin = facts.cores != CoreSupply::kShort;
    rings = os::whole_pages(
        bulletins + BulletinMemory::bytes_for(ranks_spin ? static_cast<std::int32_t>(ranks) : 0));
    landing = os::whole_pages(rings + 2 * ranks * PacketRing::footprint(ring_bytes_for(ranks)));
    end = landing + (facts.job.shape.nodes > 1 ? kLandingBytes : 0);
  }

  std::size_t recoveries = sizeof(AgentBoard);
  std::size_t delivered;
  std::size_t sources;
  std::size_t machine;
  std::size_t boards;
  std::size_t waiter_words;
  std::size_t waiters;
  std::size_t lanes;
  std::size_t bulletins;
  std::size_t rings;
  std::size_t landing;
  std::size_t end;
};

}  // namespace

std::string damage_to(std::string_view what) {
  return fmt::format(
      "{} has been overwritten in shared memory, probably through a bad pointer in a rank on its "
      "machine",
      what);
}

os::FileDescriptor Segment::create(const MachineFacts& facts) {
  os::FileDescriptor fd = os::create_shared_memory(Offsets(facts).end);
  {  // two mappings at once would need twice the address space
    const os::Mapping memory = os::Mapping::shared(fd.get());
    auto& agent = *reinterpret_cast<AgentBoard*>(memory.bytes().data());
    agent.layout_version = layout_version();
    agent.facts = facts;
  }
  // All else starts as zeroes.
  const Segment segment(fd.get());
  for (std::int32_t index = 0; index < segment.rank_count(); ++index) {
    segment.board(index).phase.store(RankPhase::kStarting);
    segment.board(index).rejected_at.store(Time{});
    segment.board(index).pinned.store(0);
    segment.inbox(index).initialize(segment.ring_bytes());
    segment.outbox(index).initialize(segment.ring_bytes());
  }
  segment.bulletins().initialize();
  return fd;
}

std::size_t Segment::bytes_that_a_rank_maps(int fd) {
  AgentBoard agent{};
  if (pread(fd, &agent, sizeof agent, 0) != sizeof agent ||
      agent.layout_version != layout_version()) {
    return 0;
  }
  return Offsets(agent.facts).landing + agent.facts.job.pool_bytes +
         agent.facts.job.send_limit_bytes;
}

Segment::Segment(int fd) : memory_(os::Mapping::shared(fd)) {
  if (memory_.bytes().size() < sizeof(AgentBoard) || agent().layout_version != layout_version()) {
    throw std::runtime_error("this library and `sluice run` are of different versions; use one");
  }
  const Offsets offsets(facts());
  std::byte* start = memory_.bytes().data();
  rank_count_ = facts().job.shape.ranks_on(facts().node);
  first_rank_ = facts().job.shape.first_rank(facts().node);
  ring_bytes_ = ring_bytes_for(rank_count_);
  // A pool overflows only when its inbox is read, so a small pool's inbox is read sooner.
  filling_bytes_ = std::min<std::uint64_t>(ring_bytes_ / 4, facts().job.pool_bytes / 16);
  recoveries_ = reinterpret_cast<std::atomic<std::uint32_t>*>(start + offsets.recoveries);
  delivered_by_agent_ = {reinterpret_cast<std::atomic<std::uint32_t>*>(start + offsets.delivered),
                         offsets.sources};
  lane_board_ = reinterpret_cast<LaneBoard*>(start + offsets.lanes);
  machine_ = reinterpret_cast<MachineBoard*>(start + offsets.machine);
  boards_ = reinterpret_cast<RankBoard*>(start + offsets.boards);
  waiters_ = reinterpret_cast<std::atomic<std::uint64_t>*>(start + offsets.waiters);
  waiter_words_ = offsets.waiter_words;
  rings_ = start + offsets.rings;
}

BulletinMemory Segment::bulletins() const {
  const Offsets offsets(facts());
  if (offsets.bulletins == offsets.rings) return {};
  return {bytes().data() + offsets.bulletins, first_rank_, rank_count_};
}

Bytes Segment::landing_area() const { return bytes().subspan(Offsets(facts()).landing); }

void Segment::unmap_landing_area() { memory_.shorten_to(Offsets(facts()).landing); }

void Segment::make_agents_words_read_only() const {
  os::Mapping::make_read_only(bytes().first(Offsets(facts()).machine));
  os::Mapping::make_read_only(landing_area());
}

std::optional<int> Segment::idle_cpu_of(std::int32_t index) const {
  const std::int32_t core = board(index).waits_on.load(std::memory_order_relaxed);
  const bool is_idle = core > 0 && core <= os::CpuSet::kCapacity && !inbox(index).has_packet() &&
                       !board(index).needs_attention.load();
  return is_idle ? std::optional(core - 1) : std::nullopt;
}

bool Segment::is_damaged(const PacketRing& ring) const {
  return ring.is_damaged([&] {
    return std::ranges::any_of(std::span(boards_, rank_count_), [&](const RankBoard& writer) {
      return writer.writes_to.load() == number_of(ring);
    });
  });
}

void Segment::await_room(std::int32_t index, std::optional<std::int32_t> writer) const {
  if (writer) inbox_waiters(index)[*writer / 64].fetch_or(std::uint64_t{1} << (*writer % 64));
  Flag& has_waiters = board(index).inbox_has_waiters;
  if (!has_waiters.load()) has_waiters.store(true);
}

// A brisk reader wakes the waiters once its inbox is half empty. Those that try again in every call
// would take each bit of room as it came free, so that it never was.
bool Segment::awaits_turn(std::int32_t index, std::int32_t writer) const {
  return board(index).inbox_has_waiters.load() &&
         (inbox_waiters(index)[writer / 64].load() >> writer % 64 & 1) != 0 &&
         writers_hold_back(index) && !inbox(index).is_mostly_empty();
}

std::optional<PacketRing::Reservation> Segment::reserve(std::int32_t index,
                                                        std::optional<std::int32_t> writer,
                                                        std::size_t payload_bytes,
                                                        auto announce) const {
  // What lies in the inbox when the pool overflows will be sent again, and its credit has already
  // been lent to more of the same.
  constexpr std::uint32_t kNearOverflowBytes = 256 * kKiB;
  static_assert(kNearOverflowBytes >= 2 * kMaxPayload, "an empty ring must take any packet");
  if (writer && awaits_turn(index, *writer)) [[unlikely]]
    return std::nullopt;
  RankBoard& owner = board(index);
  const std::uint32_t usable_bytes =
      owner.nears_overflow.load(std::memory_order_relaxed) ? kNearOverflowBytes : ring_bytes_;
  const auto try_to_reserve = [&] {
    const std::uint32_t filling_bytes = writers_hold_back(index) ? usable_bytes : filling_bytes_;
    while (true) {
      auto room = inbox(index).reserve(payload_bytes, filling_bytes, usable_bytes, announce);
      if (!room || agent().quarantined.load() == 0) [[likely]]
        return room;
      const InboxSpot place{index, {room->end, payload_bytes}};
      if (!is_quarantined(place)) return room;
      make_void(place);
    }
  };
  auto room = try_to_reserve();
  if (!room) [[unlikely]] {
    await_room(index, writer);
    room = try_to_reserve();
    if (!room && !writers_hold_back(index)) owner.demand_attention();
  }
  // The owner wakes a few waiters each time that it reads, so it has to be kept reading.
  if (room && owner.inbox_has_waiters.load(std::memory_order_relaxed)) room->is_filling = true;
  if (room && room->is_filling && writers_hold_back(index)) room->is_filling = false;
  return room;
}

[[gnu::flatten]] std::optional<PacketRing::Reservation> Segment::reserve_in_inbox(
    std::int32_t index, std::int32_t writer, std::size_t payload_bytes) const {
  return reserve(index, writer, payload_bytes, [](PacketRing::Spot) {});
}

std::optional<PacketRing::Reservation> Segment::reserve_for_lane(std::int32_t index, int slot,
                                                                 std::size_t payload_bytes) const {
  return reserve(index, std::nullopt, payload_bytes, [&](PacketRing::Spot spot) {
    machine().lane_spots[slot].store({index, spot});
  });
}

std::optional<std::int32_t> Segment::take_inbox_waiter(std::int32_t index,
                                                       std::int32_t last) const {
  const auto words = inbox_waiters(index);
  std::uint64_t later = ~std::uint64_t{1} << last % 64;
  for (std::size_t looked = 0; looked <= words.size(); ++looked, later = ~std::uint64_t{0}) {
    const std::size_t word = (last / 64 + looked) % words.size();
    while (const std::uint64_t bits = words[word].load() & later) {
      const std::uint64_t bit = bits & -bits;
      if (words[word].fetch_and(~bit) & bit)
        return static_cast<std::int32_t>(64 * word) + std::countr_zero(bit);
    }
  }
  return std::nullopt;
}

bool Segment::make_void(const InboxSpot& place) const {
  const auto index = static_cast<std::int32_t>(place.index);
  if (!inbox(index).make_void(place.spot)) return false;
  inbox(index).note_urgent_packet();
  board(index).demand_attention();
  return true;
}

bool Segment::is_quarantined(const InboxSpot& place) const {
  for (std::uint64_t slots = agent().quarantined.load(); slots != 0; slots &= slots - 1) {
    const std::optional<InboxSpot> voided = agent().voided[std::countr_zero(slots)].load();
    if (voided && voided->index == place.index && voided->spot.overlaps(place.spot, ring_bytes_))
      return true;
  }
  return false;
}

PoolPressure Segment::highest_pool_pressure() const {
  PoolPressure highest = PoolPressure::kLow;
  for (std::int32_t index = 0; index < rank_count_; ++index) {
    highest = std::max(highest, board(index).pool_pressure.load(std::memory_order_relaxed));
  }
  return std::min(highest, PoolPressure::kCritical);
}

void Segment::declare_failure(std::int32_t writer, std::string_view cause) const {
  if (machine().has_failed()) return;
  cause_from(writer).assign(cause);
  std::uint32_t nobody = 0;
  if (machine().failed_by.compare_exchange_strong(nobody, writer + 1)) wake_all_ranks();
}

std::string Segment::failure_cause() const {
  const std::uint32_t failed_by = machine().failed_by.load();
  if (failed_by == 0) return {};
  const std::uint32_t writer = failed_by - 1;
  const std::string cause = writer <= static_cast<std::uint32_t>(agent_index())
                                ? cause_from(static_cast<std::int32_t>(writer)).str()
                                : "";
  return cause.empty() ? damage_to(kFailureWord) : cause;
}

bool Segment::failure_is_stray() const { return failure_cause() == damage_to(kFailureWord); }

void Segment::wake_all_ranks() const {
  for (std::int32_t index = 0; index < rank_count_; ++index) board(index).demand_attention();
}

}  // namespace sluice::shm
