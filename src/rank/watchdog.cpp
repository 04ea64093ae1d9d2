#include "rank/watchdog.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/uio.h>

#include "os/clock.h"
#include "os/fatal_line.h"
#include "os/process_state.h"
#include "os/run_queue.h"
#include "protocol/common/liveness.h"
#include "rank/library_thread.h"
#include "rank/own_threads.h"
#include "shm/sign_of_life.h"

namespace sluice {
namespace {

constexpr unsigned kTicksPerRenewal = 8;
constexpr Duration kTimeBetweenStackSamples = std::chrono::milliseconds(5);

// If this rank has been stopped too, as by Ctrl-Z, the agent is probably about to wake up. It then
// gives the true cause.
constexpr Duration kTimeToWake = std::chrono::seconds(5);
// But after a pause that is only a delay, the error is still due within 30 s. So that wait then
// ends this long after the deadline of the agent's silence.
constexpr Duration kLongestOvertime = std::chrono::seconds(8);
// Under another launcher, the machines that watch this one must have announced its loss before a
// rank here exits, or the launcher may kill them first.
constexpr Duration kOtherMachinesHeadStart = 3 * kHeartbeatInterval;
// The deputy is called this long before it can give up our agent.
constexpr Duration kDeputysTimeToAnswer = std::chrono::seconds(2);

// Other machines have given up an agent that has died after this long, even if the limit is off.
Duration longest_refusal(SilenceLimit limit) {
  return (limit.chosen == SilenceLimit::kOff ? SilenceLimit{} : limit).deadline();
}

// With the agent gone, nobody may be reading; and this thread has yet to end the process.
bool can_print_at_once(int stream) {
  pollfd error{.fd = stream, .events = POLLOUT};
  return poll(&error, 1, 0) > 0;
}

bool is_ancestor(pid_t process) {
  pid_t ancestor = getppid();
  while (ancestor > 1 && ancestor != process) ancestor = os::state_of(ancestor).parent;
  return process != 0 && ancestor == process;
}

// From a PID namespace of its own, a rank cannot see whether its agent only waits for a processor.
// So it waits as long as other machines do. An agent that was stopped says so when it wakes.
Duration longest_silence_of_agent(const shm::MachineFacts& facts) {
  const SilenceLimit& limit = facts.job.silence_limit;
  return os::birth_of(facts.agent_pid) == facts.agent_birth ? limit.with_slack() : limit.deadline();
}

std::string cause_of_loss(const Attachment& attachment, const std::string& how) {
  return fmt::format("the agent of machine {} {}; seen by rank {}", attachment.facts().node, how,
                     attachment.world_rank());
}

// It acts before a rank that is woken too late can run, even where the fuse of
// launch/machine/fuse.h does not reach. The signal is a deadly one that nothing else uses. SIGKILL
// would cut a core dump short, during which nobody renews the timer.
std::optional<os::SignalTimer> make_lease_timer(const Attachment& attachment) {
  if (attachment.agent().lease_end.load() == Time{}) return std::nullopt;
  return std::optional<os::SignalTimer>(std::in_place, SIGSTKFLT);
}

// Even dprintf takes a lock, which a thread that is blocked in fflush(NULL) holds.
void print_line(int stream, std::string_view start, std::string_view rest) {
  const auto part = [](std::string_view text) {
    return iovec{const_cast<char*>(text.data()), text.size()};
  };
  const std::array parts{part(start), part(rest), part("\n")};
  std::ignore = writev(stream, parts.data(), parts.size());
}

}  // namespace

Watchdog::Watchdog(const Attachment& attachment, Engine& engine)
    : attachment_(attachment),
      engine_(engine),
      agent_is_parent_(getppid() == attachment.facts().agent_pid),
      agent_is_ancestor_(is_ancestor(attachment.facts().agent_pid)),
      longest_silence_(longest_silence_of_agent(attachment.facts())),
      cause_of_death_(cause_of_loss(attachment, "has died")),
      cause_of_silence_(cause_of_loss(attachment, "has been silent for more than " +
                                                      attachment.facts().job.silence_limit.text())),
      lease_timer_(make_lease_timer(attachment)),
      agent_seen_at_(attachment.agent().heartbeat.load()),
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
  if (keeps_standard_error_) kept.push_back(STDERR_FILENO);
  os::take_private_descriptor_table(std::move(kept));
}

void Watchdog::rest(Duration at_most) {
  if (attachment_.agent().wants_stack_samples.load()) {
    sample_timer_.renew();
    at_most = std::min(at_most, kTimeBetweenStackSamples);
  } else {
    sample_timer_.stop();
  }
  os::Doorbell& bell = attachment_.watchdog_bell();
  const os::Doorbell::Ticket ticket = bell.arm();
  attachment_.pass_on_wakeup();
  if (!quit_.load() && !is_leaving_.load()) bell.sleep(ticket, at_most);
}

void Watchdog::tick(Time now) {
  attachment_.beat();
  attachment_.note_whether_sigterm_is_expected();  // Python drops its handlers before MPI_Finalize
  if (lease_timer_) lease_timer_->set(attachment_.agent().lease_end);
  if (attachment_.has_agent()) watch_agent(now);
  if (attachment_.has_lost_a_descriptor()) {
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
  if (ticks_ % kTicksPerRenewal == 0 && are_only_own_threads_left()) engine_.ask_for_exit();
}

void Watchdog::watch_agent(Time now) {
  const shm::MachineFacts& facts = attachment_.facts();
  if (const Duration pause = now - std::exchange(last_look_, now); pause > 2 * kHeartbeatInterval) {
    const SilenceLimit& limit = facts.job.silence_limit;
    agent_may_wake_until_ = now + kTimeToWake;
    if (pause <= limit.with_slack()) {
      agent_may_wake_until_ =
          std::min(agent_may_wake_until_, agent_seen_at_ + limit.deadline() + kLongestOvertime);
    }
  }
  // If the agent comes back now and fails the job, this process must not exit between claiming the
  // announcement and making it.
  const std::unique_lock hold = engine_.hold_back_failure();
  const Loss loss = look_at_agent(now);
  look_at_deputy(now);
  if (loss == Loss::kNone) return;
  if (const std::optional<AgentLine>& line = attachment_.agent_line()) line->kill_agent();

  const std::string& cause = loss == Loss::kDied ? cause_of_death_ : cause_of_silence_;
  // A failure may end this process at once, so the line comes first. If another rank is printing
  // it, that one gets a tick in which to finish.
  const bool is_first_sight = give_up_at_ == kNever;
  if (does_another_announce() || announce(cause) || !is_first_sight) {
    attachment_.segment().declare_failure(attachment_.index(), cause);
  }
  // Nobody else is left to end this process after the grace period.
  give_up_at_ = std::min(give_up_at_, now + facts.grace);
  if (now >= give_up_at_) kill(getpid(), SIGKILL);
}

Watchdog::Loss Watchdog::look_at_agent(Time now) {
  const shm::MachineFacts& facts = attachment_.facts();
  const std::optional<AgentLine>& line = attachment_.agent_line();
  if (line) {
    const AgentLine::State state = line->state();
    if (state == AgentLine::State::kFinished) return Loss::kNone;
    if (state == AgentLine::State::kBroken) {
      if (!facts.agent_is_supervised) return Loss::kDied;
      line_broke_at_ = std::min(line_broke_at_, now);
    }
  } else if (has_agent_died(now)) {
    return Loss::kDied;
  }

  // No rank can damage this word. It lies in our future if our clock was measured, and so lags.
  agent_seen_at_ = shm::last_sign_of_life(
      agent_seen_at_, [&] { return std::min(attachment_.agent().heartbeat.load(), os::now()); },
      [&] { return os::is_first_thread_runnable(facts.agent_pid, facts.agent_birth); });
  if (agent_seen_at_ - attachment_.agent().heartbeat.load() >= os::kLongWait) {
    agent_starved_at_ = agent_seen_at_;
  }
  if (now <= out_of_patience_at() && now - kOtherMachinesHeadStart < dead_too_long_at()) {
    silence_counts_at_ = kNever;
  } else if (silence_counts_at_ == kNever) {
    silence_counts_at_ =
        std::max(now + (line ? kOtherMachinesHeadStart : Duration{}), agent_may_wake_until_);
  }
  if (now < silence_counts_at_) return Loss::kNone;
  return line_broke_at_ != kNever ? Loss::kDied : Loss::kFellSilent;
}

// Under another launcher we must outwait the other machines, which bear a silence until its
// deadline. Only a dead agent's refusals tell them sooner. But a silence before the death puts that
// off, and a leaf among several leaves the refusals to its parent.
Time Watchdog::out_of_patience_at() const {
  const shm::MachineFacts& facts = attachment_.facts();
  const Time deadline = agent_seen_at_ + facts.job.silence_limit.deadline();
  if (!attachment_.agent_line() || !facts.agent_is_supervised) {
    const bool is_starved = agent_seen_at_ < agent_starved_at_ + os::kCloselyAfterLongWait;
    return is_starved ? deadline : agent_seen_at_ + longest_silence_;
  }
  const bool only_leaves_may_judge = facts.node == 0 && facts.job.shape.nodes > 2;
  const bool has_died_suddenly =
      line_broke_at_ <= attachment_.agent().heartbeat.load() + 3 * kHeartbeatInterval;
  if (!has_died_suddenly || only_leaves_may_judge) return deadline;
  return std::min(deadline, line_broke_at_ + longest_silence_);
}

Time Watchdog::dead_too_long_at() const {
  if (line_broke_at_ == kNever) return kNever;
  return line_broke_at_ + longest_refusal(attachment_.facts().job.silence_limit);
}

// Below a wrapper our parent stays the same, so there we must ask the kernel.
bool Watchdog::has_agent_died(Time now) const {
  const pid_t agent = attachment_.facts().agent_pid;
  if (agent_is_parent_) return getppid() != agent;
  const bool is_late = now - attachment_.agent().heartbeat.load() > 2 * kHeartbeatInterval;
  return agent_is_ancestor_ && is_late &&
         os::state_of(agent).life == os::ProcessState::Life::kEnded;
}

void Watchdog::look_at_deputy(Time now) {
  const shm::MachineFacts& facts = attachment_.facts();
  if (!facts.deputy) return;
  // An answer says little if the deputy's verdict is still far off.
  const SilenceLimit& limit = facts.job.silence_limit;
  Time verdict = agent_seen_at_ + limit.deadline();
  if (line_broke_at_ != kNever)
    verdict = std::min({verdict, line_broke_at_ + limit.chosen, dead_too_long_at()});
  if (now < verdict - kDeputysTimeToAnswer) {
    deputy_call_.reset();
  } else if (deputy_call_) {
    deputy_call_->advance();
  } else if (!attachment_.machine().has_failed()) {
    deputy_call_.emplace(*facts.deputy);
  }
}

bool Watchdog::does_another_announce() const {
  return attachment_.facts().agent_is_supervised && (!deputy_call_ || deputy_call_->was_answered());
}

bool Watchdog::announce(const std::string& cause) const {
  const os::FileDescriptor borrowed =
      keeps_standard_error_ ? os::FileDescriptor() : os::borrow_standard_error();
  const int stream = keeps_standard_error_ ? STDERR_FILENO : borrowed.get();
  if (!can_print_at_once(stream) || !attachment_.machine().claim_announcement()) return false;
  try {
    const std::string earlier = attachment_.segment().failure_cause();
    print_line(stream, "sluice: ", os::fatal_line(earlier.empty() ? cause : earlier));
  } catch (const std::bad_alloc&) {
    print_line(stream, "sluice: job-fatal error: ", cause);
  }
  return true;
}

}  // namespace sluice
