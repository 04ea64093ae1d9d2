// The memory that a machine's agent shares with its ranks. All zeroes is its starting state.
#pragma once

#include <string>

#include "os/bell.h"
#include "os/call_lock.h"
#include "os/mapping.h"
#include "protocol/channel/rank_counters.h"
#include "protocol/control/verdict.h"
#include "protocol/job_settings.h"
#include "protocol/pool_pressure.h"
#include "protocol/status/rank_status.h"
#include "shm/packet_ring.h"
#include "shm/published.h"

namespace sluice::shm {

// How a rank finds its place.
inline constexpr const char* kRankVariable = "SLUICE_RANK";
inline constexpr const char* kSegmentVariable = "SLUICE_SEGMENT_FD";
inline constexpr const char* kAgentBellVariable = "SLUICE_AGENT_BELL_FD";

// Written once, before any rank starts.
struct MachineFacts {
  JobSettings job;
  NodeId node = 0;
  std::int32_t agent_pid = 0;  // 0: a lone process, with no agent
  bool cores_are_shared = false;
  Duration grace{};
  bool agent_is_supervised = false;  // if not, a rank tells the user that the agent has failed
};

struct Text {
  void assign(std::string_view text) { length = text.copy(characters.data(), characters.size()); }
  std::string str() const { return {characters.data(), std::min(length, characters.size())}; }

  std::size_t length;
  std::array<char, kMaxCauseBytes> characters;
};

struct TimedStatus {
  Time at{};
  RankStatus status;
};

struct MachineBoard {
  std::uint64_t layout_version;
  MachineFacts facts;

  // Read in every call, and seldom written.
  alignas(2 * kCacheLine) std::atomic<bool> stopped;
  std::atomic<bool> started;
  std::atomic<bool> finalized;
  // One more than the index of the process whose `cause` counts. Each writes its own before it
  // competes for this word, so one that dies halfway stands in nobody's way.
  std::atomic<std::int32_t> failed_by;
  Text cause;                           // the agent's
  std::atomic<bool> failure_announced;  // whoever sets it tells the user

  alignas(2 * kCacheLine) std::atomic<Time> agent_heartbeat;
  alignas(2 * kCacheLine) std::atomic<bool> agent_asleep;
  std::atomic<bool> has_news;  // some rank has changed its phase, alert or closed flag

  bool has_failed() const { return failed_by.load() != 0; }
};

enum class RankPhase : std::uint8_t { kStarting, kJoined, kFinalizing, kAborted };

struct RankBoard {
  // Read by everyone who sends to this rank, and seldom written.
  alignas(2 * kCacheLine) os::Bell program_bell;  // threads that wait in a call
  std::atomic<std::int32_t> packets_awaited;      // with fewer, waking them would be in vain
  std::atomic<bool> closed;
  std::atomic<bool> inbox_has_waiters;
  std::atomic<PoolPressure> pool_pressure;
  std::atomic<bool> nears_overflow;  // tight, and the program is away: the inbox takes little
  std::atomic<bool> has_tasks;  // such as a nonblocking collective, which any message may move on
  std::atomic<std::int32_t> pid;
  // A random word in the rank's private memory. Reading it along with a message proves that the pid
  // still means that process.
  std::uint64_t cookie_address;
  std::uint64_t cookie;

  alignas(2 * kCacheLine) os::CallLock lock;  // on the rank's engine

  // One more than the index of a rank for which this one, being idle, would copy. Only a hint.
  alignas(2 * kCacheLine) std::atomic<std::int32_t> copies_for;

  alignas(2 * kCacheLine) std::atomic<bool> needs_attention;
  os::Bell background_bell;
  std::atomic<bool> recovered;

  // For the agent.
  alignas(2 * kCacheLine) std::atomic<bool> awaits_resume;
  std::atomic<bool> awaits_outbox_room;
  std::atomic<RankPhase> phase;
  std::atomic<Time> rejected_at;  // zero, or an alert that the agent has yet to take

  alignas(2 * kCacheLine) std::atomic<Time> heartbeat;
  Published<RankCounters> counters;
  PublishedWhole<TimedStatus> status;
  std::int32_t abort_code;
  Text abort_reason;
  Text cause;

  // After packets have been committed to the inbox.
  void notify(Urgency urgency, std::int32_t packets = 1) {
    if (urgency == Urgency::kQuiet) return;
    if (urgency == Urgency::kUrgent || has_tasks.load()) return demand_attention();
    if (program_bell.is_armed() && packets_awaited.fetch_sub(packets) <= packets)
      program_bell.ring();
  }
  // Gets some thread of the rank to look at everything, whatever the program is doing.
  void demand_attention() {
    needs_attention.store(true);
    program_bell.ring();  // it may have been left armed, so this proves no sleeper
    if (lock.threads_in_calls() == 0) background_bell.ring();
  }
};

// Ranks are numbered from 0 here, within the machine.
class Segment {
 public:
  static os::FileDescriptor create(const MachineFacts& facts);
  explicit Segment(int fd);

  const MachineFacts& facts() const { return machine().facts; }
  std::int32_t rank_count() const { return rank_count_; }
  RankId first_rank() const { return first_rank_; }

  MachineBoard& machine() const { return *reinterpret_cast<MachineBoard*>(memory_.bytes().data()); }
  RankBoard& board(std::int32_t index) const { return boards_[index]; }
  PacketRing& inbox(std::int32_t index) const { return rings_[2 * std::size_t(index)]; }
  PacketRing& outbox(std::int32_t index) const { return rings_[2 * std::size_t(index) + 1]; }
  // One bit for each rank, and a last one for the agent, that waits for room in this inbox.
  std::span<std::atomic<std::uint64_t>> inbox_waiters(std::int32_t index) const {
    return {waiters_ + waiter_words_ * index, waiter_words_};
  }
  std::int32_t agent_index() const { return rank_count_; }

  // Room in a rank's inbox. If there is none, the writer is woken when there is.
  std::optional<PacketRing::Reservation> reserve_in_inbox(std::int32_t index, std::int32_t writer,
                                                          std::size_t payload_bytes) const;

  // Fails every rank's calls. The first cause stands. One thread of each process may call it.
  void declare_failure(std::int32_t writer, std::string_view cause) const;
  std::string failure_cause() const;  // empty until then
  void wake_all_ranks() const;

 private:
  Text& cause_from(std::int32_t writer) const {
    return writer == agent_index() ? machine().cause : board(writer).cause;
  }

  os::Mapping memory_;
  std::int32_t rank_count_ = 0;
  RankId first_rank_ = 0;
  std::uint32_t filling_bytes_ = 0;
  RankBoard* boards_ = nullptr;
  std::atomic<std::uint64_t>* waiters_ = nullptr;
  std::size_t waiter_words_ = 0;
  PacketRing* rings_ = nullptr;
};

}  // namespace sluice::shm
