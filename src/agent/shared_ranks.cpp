#include "agent/shared_ranks.h"

#include <cstring>
#include <fstream>

namespace sluice {
namespace {

// Not getrusage, which also counts the script or shell that started us.
std::uint64_t peak_resident_bytes() {
  std::ifstream status("/proc/self/status");
  constexpr std::string_view kField = "VmHWM:";
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(kField)) return std::stoull(line.substr(kField.size())) * kKiB;
  }
  return 0;
}

}  // namespace

SharedRanks::SharedRanks(const shm::Segment& segment, bool passes_on_failure)
    : segment_(segment),
      passes_on_failure_(passes_on_failure),
      outboxes_in_use_(segment.facts().job.shape.nodes > 1 ? segment.rank_count() : 0),
      phases_(segment.rank_count(), shm::RankPhase::kStarting),
      owed_wakeups_(segment.rank_count()) {}

bool SharedRanks::deliver(const PacketHeader& header, ConstBytes payload) {
  const std::int32_t index = header.destination - segment_.first_rank();
  const auto room = segment_.reserve_in_inbox(index, segment_.agent_index(), payload.size());
  if (!room) return false;
  if (!payload.empty()) std::memcpy(room->payload.data(), payload.data(), payload.size());
  const Urgency urgency = shm::PacketRing::commit(*room, header);

  Deliveries& owed = owed_wakeups_[index];
  if (owed.packets++ == 0) receivers_.push_back(index);
  owed.urgency = std::max(owed.urgency, urgency);
  return true;
}

bool SharedRanks::wake_receivers() {
  if (receivers_.empty()) return false;
  for (const std::int32_t index : receivers_) {
    const Deliveries owed = std::exchange(owed_wakeups_[index], {});
    segment_.board(index).notify(owed.urgency, owed.packets);
  }
  receivers_.clear();
  return true;
}

PoolPressure SharedRanks::pool_pressure() const {
  PoolPressure highest = PoolPressure::kLow;
  for (std::int32_t index = 0; index < segment_.rank_count(); ++index) {
    highest =
        std::max(highest, segment_.board(index).pool_pressure.load(std::memory_order_relaxed));
  }
  return highest;
}

void SharedRanks::set_stopped(bool stopped) {
  segment_.machine().stopped.store(stopped);
  for (std::int32_t index = 0; !stopped && index < segment_.rank_count(); ++index) {
    shm::RankBoard& board = segment_.board(index);
    if (board.awaits_resume.exchange(false)) board.demand_attention();
  }
}

void SharedRanks::on_recovered(RankId rank) {
  board_of(rank).recovered.store(true);
  board_of(rank).demand_attention();
}

void SharedRanks::on_job_started() {
  segment_.machine().started.store(true);
  segment_.wake_all_ranks();
}

void SharedRanks::on_job_finalized() {
  segment_.machine().finalized.store(true);
  segment_.wake_all_ranks();
}

void SharedRanks::on_job_failed(const Verdict& verdict) {
  if (passes_on_failure_) segment_.declare_failure(segment_.agent_index(), verdict.cause);
}

Time SharedRanks::last_heartbeat(RankId rank) const { return board_of(rank).heartbeat.load(); }

JobTotals SharedRanks::totals() const {
  JobTotals totals;
  for (std::int32_t index = 0; index < segment_.rank_count(); ++index) {
    totals.add(segment_.first_rank() + index, segment_.board(index).counters.load());
  }
  totals.agent_peak_rss_bytes = peak_resident_bytes();
  return totals;
}

RankStatus SharedRanks::status_of(RankId rank, Time now) const {
  auto [at, status] = board_of(rank).status.load();
  if (status.activity == Activity::kStarting) return status;
  status.age = now - at;
  const Duration silence = now - last_heartbeat(rank);
  if (segment_.machine().finalized.load()) {
    status.activity = Activity::kFinished;
  } else if (status.age > kStatusLifetime) {
    status.activity = silence > kStatusLifetime / 2 ? Activity::kSilent : Activity::kBusy;
    status.lasted = status.age;
  }
  return status;
}

std::optional<RankId> SharedRanks::find_unjoined() const {
  for (std::int32_t index = 0; index < segment_.rank_count(); ++index) {
    if (segment_.board(index).phase.load() == shm::RankPhase::kStarting) {
      return segment_.first_rank() + index;
    }
  }
  return std::nullopt;
}

void SharedRanks::read_news(Machine& machine, Time now) {
  shm::MachineBoard& shared = segment_.machine();
  if (shared.has_failed() && !machine.verdict()) {  // only a rank that gave up on us does that
    const std::string self = std::to_string(segment_.facts().node);
    machine.fail("the agent of machine " + self + " was silent for more than 10 s", 1, now);
  }
  if (!shared.has_news.load() || !shared.has_news.exchange(false)) return;
  closed_mask_ = 0;
  for (std::int32_t index = 0; index < segment_.rank_count(); ++index) {
    read_board(machine, index, now);
  }
}

void SharedRanks::read_board(Machine& machine, std::int32_t index, Time now) {
  const RankId rank = segment_.first_rank() + index;
  shm::RankBoard& board = segment_.board(index);
  if (board.closed.load()) closed_mask_ |= std::uint64_t{1} << (index % 64);
  if (board.rejected_at.load() != Time{}) machine.on_overflow(rank, board.rejected_at.exchange({}));

  const shm::RankPhase phase = board.phase.load();
  if (std::exchange(phases_[index], phase) == phase) return;
  if (phase == shm::RankPhase::kAborted) {
    return machine.fail("rank " + std::to_string(machine.config().world_rank(rank)) + " " +
                            board.abort_reason.str(),
                        board.abort_code, now);
  }
  machine.on_rank_joined(rank);
  if (phase == shm::RankPhase::kFinalizing) machine.on_rank_finalizing(rank);
}

bool SharedRanks::can_submit(const Machine& machine, std::int32_t index) const {
  return segment_.outbox(index).has_packet() && machine.accepts_from(segment_.first_rank() + index);
}

bool SharedRanks::read_outboxes(Machine& machine) {
  // So that one busy rank keeps neither the others nor the sockets waiting.
  constexpr std::size_t kBytesPerTurn = 256 * kKiB;
  bool found_any = false;
  for (std::int32_t index = 0; index < outboxes_in_use_; ++index) {
    shm::PacketRing& outbox = segment_.outbox(index);
    std::size_t bytes = 0;
    for (; bytes < kBytesPerTurn && can_submit(machine, index); outbox.pop()) {
      const shm::PacketRing::Packet packet = outbox.front();
      machine.submit(packet.header, packet.payload);
      bytes += sizeof packet.header + packet.payload.size();
    }
    if (bytes == 0) continue;
    found_any = true;
    if (!outbox.has_packet()) outbox.rewind();
    outbox.publish_pops();
    shm::RankBoard& board = segment_.board(index);
    if (board.awaits_outbox_room.load() && outbox.is_half_empty()) {
      board.awaits_outbox_room.store(false);
      board.demand_attention();
    }
  }
  return found_any;
}

bool SharedRanks::has_work_for(const Machine& machine) const {
  for (std::int32_t index = 0; index < outboxes_in_use_; ++index) {
    if (can_submit(machine, index)) return true;
  }
  return segment_.machine().has_news.load();
}

bool SharedRanks::has_sleeper() const {
  for (std::int32_t index = 0; index < segment_.rank_count(); ++index) {
    if (segment_.board(index).program_bell.is_armed()) return true;
  }
  return false;
}

}  // namespace sluice
