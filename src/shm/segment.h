// The memory that a machine's agent shares with its ranks.
//
// A program's stray store into it must end in a job-fatal error or do no harm. Every word is
// therefore of one of three kinds, and a new one must be too:
//  - The agent's own words, on the AgentBoard, which ranks map read-only.
//  - Words that decide something. They are Scrambled or have a checksum, and their reader checks.
//  - Hints and wake-ups, for which any value is safe. Their owner renews them regularly, and every
//    sleeper looks around regularly: see Engine::renew_hints() and SharedRanks::audit().
#pragma once

#include <string>

#include "os/cpu_set.h"
#include "os/doorbell.h"
#include "os/mapping.h"
#include "os/socket_address.h"
#include "protocol/common/crypto/one_time_tags.h"
#include "protocol/common/job_failure.h"
#include "protocol/common/job_settings.h"
#include "protocol/common/pool_pressure.h"
#include "protocol/common/rank_counters.h"
#include "protocol/common/rank_status.h"
#include "shm/packet_ring.h"
#include "shm/published.h"

namespace sluice::shm {

// How a rank finds its place.
inline constexpr const char* kRankVariable = "SLUICE_RANK";
inline constexpr const char* kSegmentVariable = "SLUICE_SEGMENT_FD";
inline constexpr const char* kAgentBellVariable = "SLUICE_AGENT_BELL_FD";
// The rank's processors, if it was bound to them by default and so may leave them.
inline constexpr const char* kLooseBindingVariable = "SLUICE_LOOSELY_BOUND_TO";

// Who has a core of their own, and so may spin while they wait.
enum class CoreSupply : std::uint8_t {
  kForAll,
  kForRanks,  // the agent runs on the core of a rank that is waiting
  kShort,
};

using SocketName = std::array<char, 48>;  // ends in a zero

struct ShortcutFacts {
  bool are_allowed = false;
  os::SocketAddress interface;  // where the agent listens, with port 0
  link::Key key{};
};

// Written once, before any rank starts.
struct MachineFacts {
  JobSettings job;
  NodeId node = 0;
  std::int32_t agent_pid = 0;  // 0: a lone process, with no agent
  CoreSupply cores = CoreSupply::kForAll;
  os::CpuSet bound_to;  // the processors of all the ranks, if `sluice run` has bound them
  ShortcutFacts shortcuts;
  link::Key rdma_key{};
  Duration grace{};
  bool agent_is_supervised = false;  // if not, a rank tells the user that the agent has failed
  SocketName broker_name{};          // see broker_line.h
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

struct AgentBoard {
  std::uint64_t layout_version;
  MachineFacts facts;

  // Read in every call, and seldom written.
  alignas(2 * kCacheLine) std::atomic<std::uint32_t> recovery_phase;  // stops and resumes so far
  std::atomic<bool> started;
  std::atomic<bool> finalized;

  alignas(2 * kCacheLine) std::atomic<Time> heartbeat;

  bool is_stopped() const { return recovery_phase.load() % 2 == 1; }
};

struct MachineBoard {
  // One more than the index of the process whose `cause` counts. Each writes its own before it
  // competes for this word, so one that dies halfway stands in nobody's way.
  alignas(2 * kCacheLine) std::atomic<std::uint32_t> failed_by;
  Text cause;  // the agent's
  Scrambled<std::uint64_t> announcement;

  alignas(2 * kCacheLine) Flag agent_asleep;
  Flag has_news;  // some rank has changed its phase, alert or closed flag

  bool has_failed() const { return failed_by.load() != 0; }
  // True for the one process that is to tell the user of the failure.
  bool claim_announcement() {
    constexpr std::uint64_t kClaimed = 1;
    std::uint64_t seen = announcement.load();
    while (seen != kClaimed && !announcement.compare_exchange(seen, kClaimed)) {
    }
    return seen != kClaimed;
  }
};

enum class RankPhase : std::uint64_t { kStarting, kJoined, kFinalizing, kAborted };

struct RankBoard {
  // Read by everyone who sends to this rank, and seldom written.
  alignas(2 * kCacheLine) os::Doorbell program_bell;  // threads that wait in a call
  std::atomic<std::int32_t> packets_awaited;          // with fewer, waking them would be in vain
  Flag closed;
  Flag inbox_has_waiters;
  std::atomic<PoolPressure> pool_pressure;
  Flag nears_overflow;  // nearly full, and the program is away: the inbox takes little
  Flag has_tasks;       // such as a nonblocking collective, which any message may move on
  std::atomic<std::int32_t> pid;
  // A random word in the rank's private memory. Reading it along with a message proves that the pid
  // still means that process.
  std::uint64_t cookie_address;
  std::uint64_t cookie;

  // Written in every call.
  alignas(2 * kCacheLine) Flag is_in_call;
  // The ring in which it has reserved a cell that it has yet to commit; see Segment::number_of().
  std::atomic<std::uint32_t> writes_to;

  // One more than the index of a rank for which this one, being idle, would copy. Only a hint.
  alignas(2 * kCacheLine) std::atomic<std::int32_t> copies_for;

  // One more than the processor on which this rank is waiting, and which it would lend the agent.
  alignas(2 * kCacheLine) std::atomic<std::int32_t> waits_on;

  alignas(2 * kCacheLine) Flag needs_attention;
  os::Doorbell progress_bell;

  // For the agent.
  alignas(2 * kCacheLine) Flag awaits_resume;
  Flag awaits_outbox_room;
  // The connection to another rank that it is writing to, or 0. It holds a drain up only briefly.
  std::atomic<std::uint64_t> busy_connection;
  Scrambled<RankPhase> phase;
  Scrambled<Time> rejected_at;  // of its latest alert; each change is a new one

  alignas(2 * kCacheLine) std::atomic<Time> heartbeat;
  Published<RankCounters> counters;
  Published<TimedStatus> status;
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
    if (!is_in_call.load()) progress_bell.ring();
  }
};

// The cause to give when `what`, such as "the inbox of rank 5", has failed its check.
std::string damage_to(std::string_view what);

// Ranks are numbered from 0 here, within the machine.
class Segment {
 public:
  static os::FileDescriptor create(const MachineFacts& facts);
  explicit Segment(int fd);

  // For a rank, once it has mapped the segment.
  void make_agents_words_read_only() const;

  const MachineFacts& facts() const { return agent().facts; }
  std::int32_t rank_count() const { return rank_count_; }
  RankId first_rank() const { return first_rank_; }

  Bytes bytes() const { return memory_.bytes(); }
  AgentBoard& agent() const { return *reinterpret_cast<AgentBoard*>(bytes().data()); }
  // How many of a rank's alerts have been recovered from. This too is the agent's alone.
  std::atomic<std::uint32_t>& recoveries_of(std::int32_t index) const { return recoveries_[index]; }
  // Where each machine's agent listens, as seen from here. These too are the agent's.
  std::span<os::SocketAddress> addresses() const { return addresses_; }
  MachineBoard& machine() const { return *machine_; }
  RankBoard& board(std::int32_t index) const { return boards_[index]; }
  PacketRing& inbox(std::int32_t index) const { return rings_[2 * std::size_t(index)]; }
  PacketRing& outbox(std::int32_t index) const { return rings_[2 * std::size_t(index) + 1]; }
  // One bit for each rank, and a last one for the agent, that waits for room in this inbox.
  std::span<std::atomic<std::uint64_t>> inbox_waiters(std::int32_t index) const {
    return {waiters_ + waiter_words_ * index, waiter_words_};
  }
  std::int32_t agent_index() const { return rank_count_; }

  std::uint32_t number_of(const PacketRing& ring) const {
    return static_cast<std::uint32_t>(&ring - rings_) + 1;
  }
  // Whether a stray store has blocked this ring. The caller must not be writing to it.
  bool is_damaged(const PacketRing& ring) const;

  // Room in a rank's inbox. If there is none, the writer is woken when there is.
  std::optional<PacketRing::Reservation> reserve_in_inbox(std::int32_t index, std::int32_t writer,
                                                          std::size_t payload_bytes) const;

  // Fails every rank's calls. The first cause stands. One thread of each process may call it.
  void declare_failure(std::int32_t writer, std::string_view cause) const;
  std::string failure_cause() const;  // empty until then
  bool failure_is_stray() const;      // nobody has declared it
  void wake_all_ranks() const;

 private:
  Text& cause_from(std::int32_t writer) const {
    return writer == agent_index() ? machine().cause : board(writer).cause;
  }

  os::Mapping memory_;
  std::int32_t rank_count_ = 0;
  RankId first_rank_ = 0;
  std::uint32_t filling_bytes_ = 0;
  std::atomic<std::uint32_t>* recoveries_ = nullptr;
  std::span<os::SocketAddress> addresses_;
  MachineBoard* machine_ = nullptr;
  RankBoard* boards_ = nullptr;
  std::atomic<std::uint64_t>* waiters_ = nullptr;
  std::size_t waiter_words_ = 0;
  PacketRing* rings_ = nullptr;
};

}  // namespace sluice::shm
