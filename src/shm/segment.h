// The memory that a machine's agent shares with its ranks. For each rank it has an inbox, an outbox
// and a "board" of single words; and there are two boards for the whole machine. The agent creates
// it before any rank starts.
//
// Any of these processes may be paused or killed between two instructions, so nothing here is
// guarded by a lock. Each word's comment says who writes it, and what orders that write against
// others. Loads and stores are sequentially consistent unless it says otherwise.
//
// Nearly all waiting follows one pattern, which the comments call a *handshake*. The waiter first
// sets a flag that says "I am waiting", and then looks once more for what it wants. The other side
// first provides that thing, and then looks at the flag. Whichever of the two stores comes first,
// the other side's load sees it, so either the waiter does not sleep or it is woken.
//
// A program can also write here through a bad pointer. That must end in a job-fatal error or do no
// harm. Every word is therefore of one of three kinds, and a new one must be too:
//
//  - The agent's own words, on the AgentBoard, which ranks map read-only.
//  - Words that decide something. They are Scrambled or have a checksum, and their reader checks.
//  - Hints and wake-ups, for which any value is safe. Their owner renews them regularly, and every
//    sleeper looks around regularly: see Engine::renew_hints() and SharedRanks::audit().
//
// Those regular looks would also hide a mistake in a handshake, as a mere delay. So
// tests/e2e/test_wakeups.py runs jobs without them.
#pragma once

#include <optional>
#include <string>

#include "base/seen_texts.h"
#include "os/cpu_set.h"
#include "os/doorbell.h"
#include "os/mapping.h"
#include "os/socket_address.h"
#include "protocol/common/bulletin_memory.h"
#include "protocol/common/call_balance.h"
#include "protocol/common/crypto/one_time_tags.h"
#include "protocol/common/job_failure.h"
#include "protocol/common/job_settings.h"
#include "protocol/common/pins.h"
#include "protocol/common/pool_pressure.h"
#include "protocol/common/rank_counters.h"
#include "protocol/common/rank_status.h"
#include "protocol/common/time_use.h"
#include "protocol/common/walk.h"
#include "protocol/lane/lane_memory.h"
#include "protocol/lane/lane_wire.h"
#include "shm/packet_ring.h"
#include "shm/published.h"

namespace sluice::shm {

// The environment variables that tell a rank its number, and the descriptors that it inherits.
inline constexpr const char* kRankVariable = "SLUICE_RANK";
inline constexpr const char* kSegmentVariable = "SLUICE_SEGMENT_FD";
inline constexpr const char* kAgentBellVariable = "SLUICE_AGENT_BELL_FD";
// Lists the rank's processors, if `sluice run` chose them by default. See rank/loose_binding.h.
inline constexpr const char* kLooseBindingVariable = "SLUICE_LOOSELY_BOUND_TO";

// Others poll such a word, so it is written only when it changes.
inline void show_core(std::atomic<std::int32_t>& word, std::int32_t value) {
  if (word.load(std::memory_order_relaxed) != value) word.store(value, std::memory_order_relaxed);
}

// Who has a core of their own, and so may spin while they wait.
enum class CoreSupply : std::uint8_t {
  kForAll,
  kForRanks,  // the agent runs on the core of a rank that is waiting
  kShort,
};

using SocketName = std::array<char, 48>;  // ends in a zero

// The agent writes these once, before any rank starts, so they need no further ordering.
struct MachineFacts {
  JobSettings job;
  NodeId node = 0;
  std::int32_t agent_pid = 0;     // 0: a lone process, with no agent
  std::uint64_t agent_birth = 0;  // its os::birth_of_this_process()
  CoreSupply cores = CoreSupply::kForAll;
  bool waiters_yield = false;       // see os/yielding.h
  std::int32_t ranks_per_core = 1;  // of the host, rounded up
  os::CpuSet bound_to;  // the processors of all the ranks, if `sluice run` has bound them
  LaneLimits lanes;
  os::SocketAddress another_agent;  // where it listens, if the job has one
  link::Key rdma_key{};
  link::Key datagram_key{};          // see protocol/common/datagram_key.h
  Duration grace{};                  // a rank that has lost its agent ends itself after this
  bool agent_is_supervised = false;  // if not, a rank tells the user that the agent has failed
  std::optional<os::SocketAddress> deputy;  // or if this agent is lost too; see deputy_call.h
  SocketName broker_name{};                 // see broker_line.h
  std::optional<Duration> clock_offset;     // the agent's os::time_namespace_offset()
};

// A message for the user. It has one writer, who then stores an atomic word that publishes it.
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

struct InboxSpot {
  std::int64_t index = 0;
  PacketRing::Spot spot;
};

// Only the agent writes these words. Ranks map them read-only.
struct AgentBoard {
  std::uint64_t layout_version;  // written once, like the facts
  MachineFacts facts;

  // The next six are read often and seldom written, so they have a line of their own.
  //
  // The number of stops and resumes so far, which is odd during a recovery. It is the agent's side
  // of the handshakes with RankBoard::awaits_resume and RankBoard::busy_connection.
  alignas(2 * kCacheLine) std::atomic<std::uint32_t> recovery_phase;
  // MPI_Init and MPI_Finalize may return. The agent sets each once, and then wakes every rank.
  std::atomic<bool> started;
  std::atomic<bool> finalized;
  // The job has had SIGTERM, SIGUSR1 or SIGUSR2. It is set once; see rank/lost_filter.h.
  std::atomic<bool> was_signalled;
  // The slots of lanes whose reservation in an inbox the agent has voided, while its writer may
  // still store there. The agent names the spot here and in `voided` before it does so.
  SharedSet quarantined;
  std::atomic<bool> watches_inboxes;  // see agent/inbox_watch.h

  // Stored in every turn of the agent, for the ranks' watchdogs. Relaxed: it orders nothing.
  alignas(2 * kCacheLine) std::atomic<Time> heartbeat;
  std::atomic<Time> lease_end;  // likewise: when the ranks must be dead; zero without a lease
  std::atomic<bool> wants_stack_samples;  // see rank/sample_timer.h
  std::atomic<Duration> round_trip;  // a hint, stored once: to the nearest machine, at the start
  // By processor, a hint that an agent's reader is awake. A rank that waits there should sleep.
  alignas(2 * kCacheLine) std::array<std::atomic<bool>, os::CpuSet::kCapacity> has_reader;
  alignas(2 * kCacheLine) std::array<Published<InboxSpot>, kMostLanes> voided;

  bool is_stopped() const { return recovery_phase.load() % 2 == 1; }
};

// The agent and all of the machine's ranks write these words.
struct MachineBoard {
  // 0 until the job fails. Then it is one more than the index of the process whose `cause` counts.
  // A process writes its own cause, competes for this word with a compare-and-swap, and wakes every
  // rank if it wins. So one that dies halfway stands in nobody's way.
  alignas(2 * kCacheLine) std::atomic<std::uint32_t> failed_by;
  Text cause;  // written by the agent, and published by `failed_by`
  // Whether somebody has undertaken to print the failure. Anyone may claim it, by compare-and-swap.
  Scrambled<std::uint64_t> announcement;

  // A handshake. The agent sets this, looks once more at `has_news` and the outboxes, and sleeps.
  // A rank changes one of those, and if it can then clear this, rings the agent's bell. The
  // agent also clears it on waking, with a relaxed store: a late one costs only a needless wake-up.
  alignas(2 * kCacheLine) Flag agent_asleep;
  // A rank sets this after changing its `phase`, `rejected_at` or `closed`, and after making room
  // in an inbox for which the agent waits. The agent clears it before it reads the boards.
  Flag has_news;
  Flag wants_inbox_watch;  // a hint, which a rank sets before `has_news`
  // A hint from the agent: the processor on which it last ran, plus 1.
  std::atomic<std::int32_t> agent_runs_on;
  // Hints: the fatal MPI errors that some rank has undertaken to print, and those that it has
  // printed. A stray store can only get an error printed again.
  SeenTexts<7> errors_claimed;
  SeenTexts<7> errors_printed;
  // A rank sets this when it has printed to a dead filter. The agent reads it at the end, if
  // `was_signalled` is set or the rank is another launcher's.
  Flag has_lost_a_filter;
  Flag expects_sigterm;  // some rank has caught or blocked it; the agent reads this at the end

  // By slot: the last spot that the lane's pump has tried to reserve. It has the lane's `reading`.
  struct alignas(2 * kCacheLine) LaneSpot : Published<InboxSpot> {};
  std::array<LaneSpot, kMostLanes> lane_spots;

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

// The words are grouped into cache lines by who reads and writes them, and how often. "The rank" as
// a writer means one of its threads that holds the engine's mutex, unless another is named.
struct RankBoard {
  // ---- Read by everyone who sends to this rank, and seldom written.

  // The program's threads sleep on this in an MPI call. They arm it, and anyone rings it: a
  // handshake with the inbox and with `needs_attention`.
  alignas(2 * kCacheLine) os::Doorbell program_bell;
  // How many more packets the sleeper needs before waking it is of any use. A thread of the rank
  // sets it before each arming of `program_bell`. Writers count it down while that is armed.
  std::atomic<std::int32_t> packets_awaited;
  // The pool is full, so senders need not send the data of a message that will be rejected. The
  // rank writes it, before `has_news`. Local senders read it relaxed, since a stale value is safe.
  Flag closed;
  // A handshake for room in the inbox. A writer sets its bit in Segment::inbox_waiters(), then sets
  // this, and tries once more. The rank pops packets, and then clears this and reads the bits.
  Flag inbox_has_waiters;
  // Two hints that the rank writes, relaxed. The agent lends less credit under pressure. While the
  // pool is nearly full and the program is computing, writers use only a part of the inbox.
  std::atomic<PoolPressure> pool_pressure;
  Flag nears_overflow;
  // The program is not at its messages, so writers should not hold back for it; see
  // writers_hold_back(). The agent sets this hint, and the rank clears it in its next call.
  Flag is_away;
  // The progress thread has taken over a nonblocking collective, so any message must wake it.
  // A handshake: the rank sets it and then reads its inbox, and a writer commits and then reads it.
  Flag has_tasks;
  // The rank writes these three once, in MPI_Init, before it advances its `phase`. The cookie is a
  // random word in its private memory. A peer that reads a message from that memory reads the
  // cookie too, which proves that the pid still means this process.
  std::atomic<std::int32_t> pid;
  std::uint64_t cookie_address;
  std::uint64_t cookie;
  std::atomic<std::uint64_t> pid_namespace;  // of `pid`, and written before it; 0 if unknown
  // MPI_Init sets it to 1. With any other value, the agent copies every payload into the inbox.
  Scrambled<std::uint64_t> maps_landing_area;

  // ---- Written in every call.

  // Some thread of the program is in an MPI call, so the progress thread need not be woken. The
  // rank stores it relaxed. On leaving a call, the release of the mutex orders that store before a
  // last look at `needs_attention`, which makes it a handshake with demand_attention().
  alignas(2 * kCacheLine) Flag is_in_call;
  // The ring in which the rank has reserved a cell that it has yet to commit, or 0; see
  // Segment::number_of(). The rank stores it, with release order, before the reservation and after
  // the commit. It lets the audit tell a slow writer from a damaged ring.
  std::atomic<std::uint32_t> writes_to;
  std::atomic<LaneVisit> lane_visit;            // the rank stores it; see SharedLane::life
  std::atomic<std::uint32_t> messages_handled;  // sent or received; a relaxed hint, which wraps

  // ---- Hints that a waiting thread of the rank writes. They are relaxed, and order nothing.

  // One more than the index of a rank into whose inbox this one would copy a message of any
  // length, or 0; and whether it expects to be in a call when one of its large sends is matched.
  alignas(2 * kCacheLine) std::atomic<std::int32_t> copies_for;
  Flag is_at_hand;
  // One more than the processor on which this rank waits, and which the agent may borrow; or 0.
  alignas(2 * kCacheLine) std::atomic<std::int32_t> waits_on;

  // The rank stores this as it moves on to another sender, and the agent reads it for each loan.
  alignas(2 * kCacheLine) std::atomic<Walk> walk;

  // ---- For getting the rank to act while its program computes.

  // Anyone sets this, after making visible whatever the rank is to see, and before ringing. The
  // rank clears it before it looks at everything, so a demand during that look causes another.
  alignas(2 * kCacheLine) Flag needs_attention;
  // The progress thread arms this, and anyone rings it: a handshake with `needs_attention`.
  os::Doorbell progress_bell;
  Flag has_news_of_lanes;  // the agent sets it before `needs_attention`, and the rank clears it

  // ---- For the agent.

  // Two handshakes. The rank sets the first and then reads `recovery_phase`; the agent resumes the
  // job, and then clears the flag and wakes the rank. The rank sets the second and then tries its
  // outbox again; the agent pops, and once the outbox is half empty does the same.
  alignas(2 * kCacheLine) Flag awaits_resume;
  Flag awaits_outbox_room;
  Flag awaits_lane_room;  // likewise; see LaneWire::wake_senders()
  // The connection to another rank that this one is writing to, or 0. The rank stores it and then
  // reads `recovery_phase`, and the agent does the reverse. So either the rank does not write
  // during a stop, or the drain waits for that write.
  std::atomic<std::uint64_t> busy_connection;
  // One more than a rank to which this one has sent packets over the fabric that are unconfirmed,
  // or 0. It is the same handshake.
  std::atomic<RankId> undrained_on_fabric;
  // The rank writes these two, before `has_news`. The phase only rises, and any thread may raise it
  // to kAborted. Each change of `rejected_at` asks for a recovery, and tells when the pool
  // overflowed.
  Scrambled<RankPhase> phase;
  Scrambled<Time> rejected_at;
  alignas(2 * kCacheLine) PinnedBuffers pinned;  // of the landing area

  // The watchdog stores this every 250 ms, and MPI_Init and MPI_Finalize do once. It is relaxed.
  alignas(2 * kCacheLine) std::atomic<Time> heartbeat;
  // The rank writes these for the report and for `sluice status`. Each has its own version number.
  Published<RankCounters> counters;
  Published<TimedStatus> status;
  Published<TimeUse> time_use;
  Published<CallBalance> call_balance;  // the rank writes it in MPI_Finalize, before `phase`
  // The first thread that aborts writes these two, and publishes them with `phase`.
  std::int32_t abort_code;
  Text abort_reason;
  // The watchdog writes this when it has lost the agent. MachineBoard::failed_by publishes it.
  Text cause;

  // A writer calls this after committing packets to the inbox, with what PacketRing::commit()
  // returned. It wakes only the threads that those packets concern.
  void notify(Urgency urgency, std::int32_t packets = 1) {
    if (urgency == Urgency::kQuiet) return;
    if (urgency == Urgency::kUrgent || has_tasks.load()) return demand_attention();
    if (program_bell.is_armed() && packets_awaited.fetch_sub(packets) <= packets)
      program_bell.ring();
  }
  bool needs_wakeups() const { return has_tasks.load() || program_bell.is_armed(); }
  // Gets some thread of the rank to look at everything, whatever the program is doing.
  void demand_attention() {
    needs_attention.store(true);
    program_bell.ring();  // it may have been left armed, so this proves no sleeper
    if (!is_in_call.load()) progress_bell.ring();
  }
};

// The cause to give when `what`, such as "the inbox of rank 5", has failed its check.
std::string damage_to(std::string_view what);

// One process's mapping of the shared memory. It never changes after its construction, so any
// thread may use it. An `index` is a rank's number within its machine, from 0; the agent has the
// index after the last rank's.
class Segment {
 public:
  static os::FileDescriptor create(const MachineFacts& facts);
  // The size of the segment, a pool and a send area together, found without mapping any of them.
  // It is 0 if the descriptor cannot be read, as with System V memory.
  static std::size_t bytes_that_a_rank_maps(int fd);
  explicit Segment(int fd);

  // For a rank, once it has mapped the segment.
  void make_agents_words_read_only() const;
  void unmap_landing_area();

  const MachineFacts& facts() const { return agent().facts; }
  std::int32_t rank_count() const { return rank_count_; }
  RankId first_rank() const { return first_rank_; }

  Bytes bytes() const { return memory_.bytes(); }
  AgentBoard& agent() const { return *reinterpret_cast<AgentBoard*>(bytes().data()); }
  // How many of the recoveries that a rank has asked for are over. Only the agent writes it, and
  // then calls demand_attention().
  std::atomic<std::uint32_t>& recoveries_of(std::int32_t index) const { return recoveries_[index]; }
  // By source; see LaneWire::delivered_by_agent(). Only the agent writes them. Empty without lanes.
  std::span<std::atomic<std::uint32_t>> delivered_by_agent() const { return delivered_by_agent_; }
  // For a link::LandingArea. It is read-only for ranks too, and empty in a job of one machine.
  Bytes landing_area() const;
  LaneMemory lanes() const { return {facts().lanes, reinterpret_cast<std::byte*>(lane_board_)}; }
  // Empty unless the ranks spin.
  BulletinMemory bulletins() const;
  MachineBoard& machine() const { return *machine_; }
  RankBoard& board(std::int32_t index) const { return boards_[index]; }
  // The inboxes lie side by side, so that a rank which writes to all needs few page tables.
  PacketRing& inbox(std::int32_t index) const { return ring(index); }
  PacketRing& outbox(std::int32_t index) const { return ring(rank_count_ + index); }
  std::uint32_t ring_bytes() const { return ring_bytes_; }  // for the payloads of each
  // One bit for each rank, and a last one for the agent, that waits for room in this inbox. A
  // waiter sets its own bit, and whoever wakes it clears it; see RankBoard::inbox_has_waiters.
  std::span<std::atomic<std::uint64_t>> inbox_waiters(std::int32_t index) const {
    return {waiters_ + waiter_words_ * index, waiter_words_};
  }
  // Clears the next of those bits after `last`, going round. A stray one may name no process.
  std::optional<std::int32_t> take_inbox_waiter(std::int32_t index, std::int32_t last) const;
  std::int32_t agent_index() const { return rank_count_; }

  std::uint32_t number_of(const PacketRing& ring) const {
    const std::size_t offset = reinterpret_cast<const std::byte*>(&ring) - rings_;
    return static_cast<std::uint32_t>(offset / kCacheLine) + 1;
  }
  // Whether a stray store has blocked this ring. The caller must not be writing to it.
  bool is_damaged(const PacketRing& ring) const;

  // Reserves room in the inbox of rank `index`. If there is none, it arranges for the process
  // `writer` to be woken when there may be some.
  std::optional<PacketRing::Reservation> reserve_in_inbox(std::int32_t index, std::int32_t writer,
                                                          std::size_t payload_bytes) const;
  // Only arranges that, as one side of a handshake.
  void await_room(std::int32_t index, std::optional<std::int32_t> writer) const;
  // The same as the first for a packet from the lane in that slot. It arranges for the lanes to be
  // retried.
  std::optional<PacketRing::Reservation> reserve_for_lane(std::int32_t index, int slot,
                                                          std::size_t payload_bytes) const;
  // Whether a writer that has found the inbox full must still leave its room to others.
  bool awaits_turn(std::int32_t index, std::int32_t writer) const;
  bool make_void(const InboxSpot& place) const;  // and wakes the reader
  // Whether a filling inbox is left to its program; see agent/inbox_watch.h.
  bool writers_hold_back(std::int32_t index) const {
    return agent().watches_inboxes.load() && !board(index).is_away.load();
  }
  bool is_inbox_filling(std::int32_t index) const {
    return board(index).inbox_has_waiters.load() || inbox(index).holds_more_than(filling_bytes_);
  }
  PoolPressure highest_pool_pressure() const;
  // `core` is as in `agent_runs_on`. An agent that the network has woken still seems asleep until
  // it has its core, and in a stop the whole job waits for that.
  bool agent_may_wait_for(std::int32_t core) const {
    return machine().agent_runs_on.load(std::memory_order_relaxed) == core &&
           (!machine().agent_asleep.load() || agent().is_stopped());
  }
  bool has_reader_on(std::int32_t core) const {
    const unsigned cpu = static_cast<unsigned>(core - 1) % os::CpuSet::kCapacity;
    return agent().has_reader[cpu].load(std::memory_order_relaxed);
  }
  // The processor on which that rank waits with nothing to read. It is a hint.
  std::optional<int> idle_cpu_of(std::int32_t index) const;

  // Fails every rank's calls. The first cause stands. One thread of each process may call it.
  void declare_failure(std::int32_t writer, std::string_view cause) const;
  std::string failure_cause() const;  // empty until then
  bool failure_is_stray() const;      // nobody has declared it
  void wake_all_ranks() const;

 private:
  std::optional<PacketRing::Reservation> reserve(std::int32_t index,
                                                 std::optional<std::int32_t> writer,
                                                 std::size_t payload_bytes, auto announce) const;
  PacketRing& ring(std::size_t place) const {
    return *reinterpret_cast<PacketRing*>(rings_ + place * PacketRing::footprint(ring_bytes_));
  }
  bool is_quarantined(const InboxSpot& place) const;
  Text& cause_from(std::int32_t writer) const {
    return writer == agent_index() ? machine().cause : board(writer).cause;
  }

  os::Mapping memory_;
  std::int32_t rank_count_ = 0;
  RankId first_rank_ = 0;
  std::uint32_t ring_bytes_ = 0;
  std::uint32_t filling_bytes_ = 0;
  std::atomic<std::uint32_t>* recoveries_ = nullptr;
  std::span<std::atomic<std::uint32_t>> delivered_by_agent_;
  LaneBoard* lane_board_ = nullptr;
  MachineBoard* machine_ = nullptr;
  RankBoard* boards_ = nullptr;
  std::atomic<std::uint64_t>* waiters_ = nullptr;
  std::size_t waiter_words_ = 0;
  std::byte* rings_ = nullptr;
};

}  // namespace sluice::shm
