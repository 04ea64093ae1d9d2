#include "rank/background_thread.h"

#include <fmt/format.h>
#include <poll.h>

#include <csignal>

#include "os/clock.h"
#include "os/fatal_line.h"
#include "os/scheduling.h"
#include "protocol/liveness.h"

namespace sluice {
namespace {

// With the agent gone, nobody may be reading; and this thread has yet to end the process.
bool can_print_at_once() {
  pollfd error{.fd = STDERR_FILENO, .events = POLLOUT};
  return poll(&error, 1, 0) > 0;
}

}  // namespace

BackgroundThread::BackgroundThread(const Attachment& attachment, Engine& engine)
    : attachment_(attachment),
      engine_(engine),
      agent_is_parent_(getppid() == attachment.facts().agent_pid) {
  // The program's signals belong to the program's threads. But a fault in one of its buffers must
  // reach its handler, and the kernel kills a process whose thread has blocked that.
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  for (const int fault : {SIGSEGV, SIGBUS}) sigdelset(&all, fault);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  thread_ = std::thread([this] { run(); });
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

BackgroundThread::~BackgroundThread() {
  quit_.store(true);
  attachment_.board().background_bell.ring();
  thread_.join();
}

bool BackgroundThread::is_needed() const {
  return attachment_.board().needs_attention.load() &&
         attachment_.board().lock.threads_in_calls() == 0;
}

// It never waits for the mutex, which a long copy or a user's reduction may hold past the silence
// limit. Whoever holds it sees to the work.
void BackgroundThread::run() {
  pthread_setname_np(pthread_self(), "sluice");
  os::prefer_prompt_wakeups();
  os::Bell& bell = attachment_.board().background_bell;
  Time next_tick{};
  while (!quit_.load()) {
    const Time now = os::now();
    if (now >= next_tick) {
      tick(now);
      next_tick = now + kHeartbeatInterval;
    } else if (is_needed()) {
      const std::unique_lock lock(engine_.mutex(), std::try_to_lock);
      if (lock) engine_.serve();
    } else {
      const os::Bell::Ticket ticket = bell.arm();
      if (!is_needed() && !quit_.load()) bell.sleep(ticket, next_tick - now);
    }
  }
}

void BackgroundThread::tick(Time now) {
  attachment_.beat();
  if (attachment_.has_agent()) watch_agent(now);
  shm::RankBoard& board = attachment_.board();
  if (attachment_.inbox().has_packet() || board.inbox_has_waiters.load()) board.demand_attention();
  if (attachment_.machine().has_failed()) {
    // Whoever declared the failure may have ended before it woke everyone, or during a ring.
    board.program_bell.arm();
    board.program_bell.ring();
  }
  const std::unique_lock lock(engine_.mutex(), std::try_to_lock);
  if (!lock) return engine_.ask_for_status();
  engine_.publish_status();
}

void BackgroundThread::watch_agent(Time now) {
  const shm::MachineFacts& facts = attachment_.facts();
  const Duration silence = now - attachment_.machine().agent_heartbeat.load();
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
bool BackgroundThread::has_lost_agent(const AgentLine& line, Duration silence) {
  constexpr int kExtraTicks = 3;
  const AgentLine::State state = line.state();
  if (state == AgentLine::State::kFinished) return false;
  if (state == AgentLine::State::kBroken && !attachment_.facts().agent_is_supervised) return true;
  ticks_past_limit_ = silence > kSilenceLimit ? ticks_past_limit_ + 1 : 0;
  return ticks_past_limit_ > kExtraTicks;
}

bool BackgroundThread::announce(const std::string& cause) const {
  if (!can_print_at_once() || attachment_.machine().failure_announced.exchange(true)) return false;
  const std::string earlier = attachment_.segment().failure_cause();
  dprintf(STDERR_FILENO, "sluice: %s\n", os::fatal_line(earlier.empty() ? cause : earlier).c_str());
  return true;
}

}  // namespace sluice
