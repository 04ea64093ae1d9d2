#include "shm/segment.h"

#include <fmt/format.h>

#include "base/build_id.h"

namespace sluice::shm {
namespace {

// So that a library and a launcher of different builds refuse each other.
std::uint64_t layout_version() { return std::stoull(std::string(build_id()), nullptr, 16); }

constexpr std::string_view kFailureWord = "the job's state";

struct Offsets {
  explicit Offsets(const MachineFacts& facts) {
    const auto ranks = static_cast<std::size_t>(facts.job.shape.ranks_on(facts.node));
    addresses = recoveries + ranks * sizeof(std::uint32_t);
    machine = os::whole_pages(addresses + facts.job.shape.nodes * sizeof(os::SocketAddress));
    boards = machine + sizeof(MachineBoard);
    waiter_words = ranks / 64 + 1;
    waiters = boards + ranks * sizeof(RankBoard);
    rings = os::whole_pages(waiters + ranks * waiter_words * sizeof(std::uint64_t));
    end = rings + 2 * ranks * sizeof(PacketRing);
  }

  std::size_t recoveries = sizeof(AgentBoard);
  std::size_t addresses;
  std::size_t machine;
  std::size_t boards;
  std::size_t waiter_words;
  std::size_t waiters;
  std::size_t rings;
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
    segment.inbox(index).initialize();
    segment.outbox(index).initialize();
  }
  return fd;
}

std::size_t Segment::bytes_that_a_rank_maps(int fd) {
  AgentBoard agent{};
  if (pread(fd, &agent, sizeof agent, 0) != sizeof agent ||
      agent.layout_version != layout_version()) {
    return 0;
  }
  return Offsets(agent.facts).end + agent.facts.job.pool_bytes + agent.facts.job.send_limit_bytes;
}

Segment::Segment(int fd) : memory_(os::Mapping::shared(fd)) {
  if (memory_.bytes().size() < sizeof(AgentBoard) || agent().layout_version != layout_version()) {
    throw std::runtime_error("this library and `sluice run` are of different versions; use one");
  }
  const Offsets offsets(facts());
  std::byte* start = memory_.bytes().data();
  rank_count_ = facts().job.shape.ranks_on(facts().node);
  first_rank_ = facts().job.shape.first_rank(facts().node);
  // A pool overflows only when its inbox is read, so a small pool's inbox is read sooner.
  filling_bytes_ = std::min<std::uint64_t>(PacketRing::kDataBytes / 4, facts().job.pool_bytes / 16);
  recoveries_ = reinterpret_cast<std::atomic<std::uint32_t>*>(start + offsets.recoveries);
  addresses_ = std::span(reinterpret_cast<os::SocketAddress*>(start + offsets.addresses),
                         facts().job.shape.nodes);
  machine_ = reinterpret_cast<MachineBoard*>(start + offsets.machine);
  boards_ = reinterpret_cast<RankBoard*>(start + offsets.boards);
  waiters_ = reinterpret_cast<std::atomic<std::uint64_t>*>(start + offsets.waiters);
  waiter_words_ = offsets.waiter_words;
  rings_ = reinterpret_cast<PacketRing*>(start + offsets.rings);
}

void Segment::make_agents_words_read_only() const {
  memory_.make_read_only(Offsets(facts()).machine);
}

bool Segment::is_damaged(const PacketRing& ring) const {
  return ring.is_damaged([&] {
    return std::ranges::any_of(std::span(boards_, rank_count_), [&](const RankBoard& writer) {
      return writer.writes_to.load() == number_of(ring);
    });
  });
}

std::optional<PacketRing::Reservation> Segment::reserve_in_inbox(std::int32_t index,
                                                                 std::int32_t writer,
                                                                 std::size_t payload_bytes) const {
  // What lies in the inbox when the pool overflows will be sent again, and its credit has already
  // been lent to more of the same.
  constexpr std::uint32_t kNearOverflowBytes = 256 * kKiB;
  static_assert(kNearOverflowBytes >= 2 * kMaxPayload, "an empty ring must take any packet");
  RankBoard& owner = board(index);
  const std::uint32_t usable_bytes = owner.nears_overflow.load(std::memory_order_relaxed)
                                         ? kNearOverflowBytes
                                         : PacketRing::kDataBytes;
  auto room = inbox(index).reserve(payload_bytes, filling_bytes_, usable_bytes);
  if (!room) [[unlikely]] {
    inbox_waiters(index)[writer / 64].fetch_or(std::uint64_t{1} << (writer % 64));
    owner.inbox_has_waiters.store(true);
    room = inbox(index).reserve(payload_bytes, filling_bytes_, usable_bytes);
    if (!room) owner.demand_attention();
  }
  // The owner wakes a few waiters each time that it reads, so it has to be kept reading.
  if (room && owner.inbox_has_waiters.load(std::memory_order_relaxed)) room->is_filling = true;
  return room;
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
