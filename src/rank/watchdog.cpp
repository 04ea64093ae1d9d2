#include "rank/watchdog.h"

#include <fmt/format.h>
#include <poll.h>

#include "os/clock.h"
#include "os/fatal_line.h"
#include "protocol/liveness.h"
#include "rank/library_thread.h"

namespace sluice {
namespace {

constexpr unsigned kTicksPerRenewal = 8;

// With the agent gone, nobody may be reading; and this thread has yet to end the process.
bool can_print_at_once() {
  pollfd error{.fd = STDERR_FILENO, .events = POLLOUT};
  return poll(&error, 1, 0) > 0;
}

}  // namespace

Watchdog::Watchdog(const Attachment& attachment, Engine& engine)
    : attachment_(attachment),
      engine_(engine),
      agent_is_parent_(getppid() == attachment.facts().agent_pid),
      thread_(start_library_thread("sluice-watchdog", {}, attachment.facts().bound_to,
                                   [this] { run(); })) {
  has_started_.wait(false);  // it must have its descriptors before the program can close them
}

Watchdog::~Watchdog() {
  quit_.store(true);
  attachment_.watchdog_bell().ring();
  thread_.join();
}

void Watchdog::take_leave() {
  is_leaving_.store(true);
  attachment_.watchdog_bell().ring();
  is_leaving_.wait(true);
}

void Watchdog::run() {
  if (attachment_.has_agent()) keep_descriptors();
  has_started_.store(true);
  has_started_.notify_one();
  Time next_tick{};
  while (!quit_.load()) {
    const Time now = os::now();
    if (now >= next_tick) {
      tick(now);
      next_tick = now + kHeartbeatInterval;
    } else if (!is_leaving_.load()) {
      rest(next_tick - now);
    } else if (attachment_.agent_line()->take_leave(kHeartbeatInterval) ==
                   AgentLine::State::kFinished ||
               engine_.has_failed()) {
      is_leaving_.store(false);
      is_leaving_.notify_one();
    }
  }
}

void Watchdog::keep_descriptors() const {
  std::vector<int> kept = attachment_.descriptors();
  kept.push_back(STDERR_FILENO);  // as it is now, and not whatever file gets its number later
  os::take_private_descriptor_table(std::move(kept));
}

void Watchdog::rest(Duration at_most) {
  os::Bell& bell = attachment_.watchdog_bell();
  const os::Bell::Ticket ticket = bell.arm();
  attachment_.pass_on_wakeup();
  if (!quit_.load() && !is_leaving_.load()) bell.sleep(ticket, at_most);
}

void Watchdog::tick(Time now) {
  attachment_.beat();
  if (attachment_.has_agent()) watch_agent(now);
  if (std::ranges::count(attachment_.descriptors(), -1) > 0) {
    attachment_.report_abort(1,
                             "closed a descriptor that MPI_Init had opened, which this system "
                             "gives the library no way to protect; keep it open");
  }
  shm::RankBoard& board = attachment_.board();
  if (attachment_.inbox().has_packet() || board.inbox_has_waiters.load()) board.demand_attention();
  if (const std::unique_lock lock(engine_.mutex(), std::try_to_lock); lock) {
    engine_.publish_status();
    // A thread that waits in a call keeps this deadline itself, but the program may be computing.
    if (engine_.endpoint().deadline() <= now) board.demand_attention();
  } else {
    engine_.ask_for_status();
  }
  // After the status, in which this would look like news. Whoever declared a failure may have ended
  // before it woke everyone, or during a ring.
  if (++ticks_ % kTicksPerRenewal == 0 || engine_.has_failed()) engine_.renew_hints();
}

void Watchdog::watch_agent(Time now) {
  const shm::MachineFacts& facts = attachment_.facts();
  const Duration silence = now - attachment_.agent().heartbeat.load();
  bool has_died = agent_is_parent_ && getppid() != facts.agent_pid;
  if (const std::optional<AgentLine>& line = attachment_.agent_line()) {
    if (!has_lost_agent(*line, silence)) return;
    has_died = silence <= kSilenceLimit;
    line->kill_agent();
  } else if (!has_died && silence <= kSilenceLimit) {
    return;
  }

  const std::string cause = fmt::format(
      "the agent of machine {} {}; seen by rank {}", facts.node,
      has_died ? "has died" : "has been silent for more than 10 s", attachment_.world_rank());
  // A failure may end this process at once, so the line comes first. If another rank is printing
  // it, that one gets a tick in which to finish.
  const bool is_first_sight = give_up_at_ == kNever;
  if (facts.agent_is_supervised || announce(cause) || !is_first_sight) {
    attachment_.segment().declare_failure(attachment_.index(), cause);
  }
  // Nobody else is left to end this process after the grace period.
  give_up_at_ = std::min(give_up_at_, now + facts.grace);
  if (now >= give_up_at_) kill(getpid(), SIGKILL);
}

// If other machines watch this one, they must have announced the loss before a rank here exits, or
// the launcher may kill them first. An agent that was paused along with us gets to speak too.
bool Watchdog::has_lost_agent(const AgentLine& line, Duration silence) {
  constexpr int kExtraTicks = 3;
  const AgentLine::State state = line.state();
  if (state == AgentLine::State::kFinished) return false;
  if (state == AgentLine::State::kBroken && !attachment_.facts().agent_is_supervised) return true;
  ticks_past_limit_ = silence > kSilenceLimit ? ticks_past_limit_ + 1 : 0;
  return ticks_past_limit_ > kExtraTicks;
}

bool Watchdog::announce(const std::string& cause) const {
  if (!can_print_at_once() || !attachment_.machine().claim_announcement()) return false;
  const std::string earlier = attachment_.segment().failure_cause();
  const std::string line = "sluice: " + os::fatal_line(earlier.empty() ? cause : earlier) + "\n";
  // Even dprintf takes a lock, which a thread that is blocked in fflush(NULL) holds.
  std::ignore = write(STDERR_FILENO, line.data(), line.size());
  return true;
}

}  // namespace sluice
