#include "shm/segment.h"

namespace sluice::shm {
namespace {

// Changes with the layout, so that a library and a launcher of different builds refuse each other.
constexpr std::uint64_t kLayoutVersion = std::uint64_t{1} << 56 | sizeof(MachineBoard) << 40 |
                                         sizeof(RankBoard) << 24 | sizeof(PacketRing);

struct Offsets {
  explicit Offsets(const MachineFacts& facts) {
    constexpr std::size_t kPage = 4096;
    const auto ranks = static_cast<std::size_t>(facts.job.shape.ranks_on(facts.node));
    waiter_words = ranks / 64 + 1;
    waiters = boards + ranks * sizeof(RankBoard);
    rings = (waiters + ranks * waiter_words * sizeof(std::uint64_t) + kPage - 1) / kPage * kPage;
    end = rings + 2 * ranks * sizeof(PacketRing);
  }

  std::size_t boards = sizeof(MachineBoard);
  std::size_t waiter_words;
  std::size_t waiters;
  std::size_t rings;
  std::size_t end;
};

}  // namespace

os::FileDescriptor Segment::create(const MachineFacts& facts) {
  os::FileDescriptor fd = os::create_shared_memory(Offsets(facts).end);
  const os::Mapping memory = os::Mapping::shared(fd.get());
  auto& machine = *reinterpret_cast<MachineBoard*>(memory.bytes().data());
  machine.layout_version = kLayoutVersion;
  machine.facts = facts;
  return fd;
}

Segment::Segment(int fd) : memory_(os::Mapping::shared(fd)) {
  if (memory_.bytes().size() < sizeof(MachineBoard) || machine().layout_version != kLayoutVersion) {
    throw std::runtime_error("this library and `sluice run` are of different versions; use one");
  }
  const Offsets offsets(facts());
  std::byte* start = memory_.bytes().data();
  rank_count_ = facts().job.shape.ranks_on(facts().node);
  first_rank_ = facts().job.shape.first_rank(facts().node);
  // A pool overflows only when its inbox is read, so a small pool's inbox is read sooner.
  filling_bytes_ = std::min<std::uint64_t>(PacketRing::kDataBytes / 4, facts().job.pool_bytes / 16);
  boards_ = reinterpret_cast<RankBoard*>(start + offsets.boards);
  waiters_ = reinterpret_cast<std::atomic<std::uint64_t>*>(start + offsets.waiters);
  waiter_words_ = offsets.waiter_words;
  rings_ = reinterpret_cast<PacketRing*>(start + offsets.rings);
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
  std::int32_t nobody = 0;
  if (machine().failed_by.compare_exchange_strong(nobody, writer + 1)) wake_all_ranks();
}

std::string Segment::failure_cause() const {
  return machine().has_failed() ? cause_from(machine().failed_by.load() - 1).str() : std::string();
}

void Segment::wake_all_ranks() const {
  for (std::int32_t index = 0; index < rank_count_; ++index) board(index).demand_attention();
}

}  // namespace sluice::shm
