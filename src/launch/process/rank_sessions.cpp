#include "launch/process/rank_sessions.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <thread>
#include <utility>

#include "launch/net/sockets.h"
#include "launch/process/birthmark.h"
#include "launch/process/descendants.h"
#include "launch/process/signals.h"
#include "os/clock.h"
#include "os/close_range.h"
#include "os/local_socket.h"
#include "os/process_state.h"
#include "os/resource_limits.h"
#include "os/run_queue.h"
#include "protocol/job/lease.h"
#include "redirect/tether.h"

namespace sluice::launch {
namespace {

// In which a rank finds out by itself that its agent is gone.
constexpr Duration kTimeToNotice = std::chrono::seconds(30);
constexpr Duration kLookEvery = std::chrono::milliseconds(20);
constexpr const char* kSweepersName = "sluice-sweeper";

std::atomic<const RankSessions*> in_charge = nullptr;

// The kernel drops SIGTSTP for a group that has no terminal's shell above it, hence SIGSTOP.
void share_with_ranks(int signal) {
  const int error = errno;
  in_charge.load()->signal_all(signal == SIGQUIT ? SIGQUIT : SIGSTOP);
  if (signal == SIGTSTP) in_charge.load()->signal_sharers(SIGTSTP);
  struct sigaction usual {};
  struct sigaction ours {};
  sigaction(signal, &usual, &ours);
  raise(signal);
  sigaction(signal, &ours, nullptr);
  in_charge.load()->signal_all(SIGCONT);
  if (signal == SIGTSTP) in_charge.load()->signal_sharers(SIGCONT);
  errno = error;
}

// Another user can take a name too, which must not stop the job.
os::FileDescriptor take_name(const std::string& name, Duration patience) {
  for (const Time limit = os::now() + patience; !name.empty() && os::now() < limit;) {
    if (os::FileDescriptor socket = listen_on_name(name)) return socket;
    std::this_thread::sleep_for(kLookEvery);
  }
  return {};
}

// The sweeper of a job that a rank has started must stay, to sweep up that one.
std::vector<pid_t> processes_of_ranks() {
  std::vector<pid_t> found = birthmark_of_ranks().find_bearers();
  std::erase_if(found, [](pid_t process) { return os::name_of(process) == kSweepersName; });
  return found;
}

}  // namespace

RankSessions::RankSessions(const RunOptions& options, const std::string& name, bool keeps_pulse)
    : groups_(options.job.shape.ranks),
      lease_ends_(options.keepers()),
      keeps_pulse_(keeps_pulse),
      is_peer_(options.join && options.restarts > 0),
      orphan_sign_(options) {
  const Duration grace = options.grace;
  birthmark_of_ranks();
  const os::FileDescriptor socket =
      take_name(name, kTimeToNotice + grace + std::chrono::seconds(2));
  kill_all_at(kNever);
  hold_signals();  // only now, so that an interrupt ends that wait
  Pipe lifeline;
  sweeper_ = os::make_process();
  if (sweeper_ == 0) become_sweeper(lifeline.reader.get(), socket.get(), grace);
  lifeline_ = std::move(lifeline.writer);
}

void RankSessions::become_sweeper(int lifeline, int name, Duration grace) {
  setsid();
  prctl(PR_SET_NAME, kSweepersName);
  dup2(lifeline, STDIN_FILENO);
  close(STDOUT_FILENO);
  os::close_from(dup2(name, STDERR_FILENO) < 0 ? STDERR_FILENO : STDERR_FILENO + 1);
  // A peer's pulse vouches for the others' leases, so it begins only with its first attempt.
  bool is_pulse_due = keeps_pulse_ && !is_peer_;
  while (keeps_pulse_ && !is_pulse_due &&
         !os::wait_for_input(STDIN_FILENO, os::now() + 5 * kLookEvery))
    is_pulse_due = deadline_[0].load() != kNever;
  if (is_pulse_due) orphan_sign_.start_pulse(pulse_news_[0]);
  Time swept_for = kNever;
  while (!os::wait_for_input(STDIN_FILENO, os::now() + std::chrono::seconds(1))) {
    const Time now = os::now();
    const Time deadline = deadline_[0];
    if (now >= deadline && std::exchange(swept_for, deadline) != deadline)
      kill_all_while([&] { return now >= deadline_[0].load(); });
  }
  if (bool has_succeeded = false; read(STDIN_FILENO, &has_succeeded, 1) == 1) {
    orphan_sign_.stop_pulse();
    if (has_succeeded) orphan_sign_.remove_pulses_of_peers();
    _exit(0);
  }
  if (answers_for_other_hosts()) {
    orphan_sign_.stand_for_front(lease_ends_.size());
    orphan_sign_.put_up();  // the search below may be slow
  }
  const Time deadline = std::min(deadline_[0].load(), os::now() + kTimeToNotice + grace);
  if (os::now() < deadline) {
    signal_all(SIGCONT);
    wait_for_ranks(deadline);
  }
  kill_all();
  for (; answers_for_other_hosts(); std::this_thread::sleep_for(kLookEvery)) orphan_sign_.put_up();
  orphan_sign_.stop_pulse();
  orphan_sign_.take_down();
  _exit(0);
}

// If we have all just woken, the pulse's thread has yet to look. It may also be dead or hung, so we
// wait only once for each beat.
std::optional<std::string> RankSessions::obstacle_to_restart() {
  const PulseNews& news = pulse_news_[0];
  const Time beat = news.beat_at;
  if (os::now() - beat > lease_term({}) && std::exchange(last_awaited_beat_, beat) != beat) {
    for (const Time limit = os::now() + kPulseInterval;
         news.beat_at.load() == beat && os::now() < limit;)
      std::this_thread::sleep_for(kLookEvery);
  }
  if (!news.is_outwaited) return std::nullopt;
  return "it stood still for so long that the same command has been started in its place";
}

bool RankSessions::answers_for_other_hosts() const {
  const Time now = os::now();
  for (std::size_t keeper = 0; keeper < lease_ends_.size(); ++keeper) {
    if (now < lease_ends_[keeper].load() && !orphan_sign_.has_left(keeper)) return true;
  }
  return false;
}

void RankSessions::wait_for_ranks(Time deadline) {
  const auto is_in_use = [](const Group& group) { return group.id != 0; };
  for (std::vector<pid_t> left; os::now() < deadline; std::this_thread::sleep_for(kLookEvery)) {
    forget_the_empty();
    if (std::ranges::none_of(own_, is_in_use)) {
      while (!left.empty() && !birthmark_of_ranks().is_on(left.back())) left.pop_back();
      if (left.empty()) left = processes_of_ranks();
      if (left.empty()) return;
    }
    orphan_sign_.put_up();
  }
}

void RankSessions::kill_all() {
  kill_all_while([] { return true; });
}

// One may fork between the search and its death. The next attempt gets its deadline before it has
// ranks, so a process that was found before `is_due` held is none of those.
void RankSessions::kill_all_while(FunctionRef<bool()> is_due) {
  forget_the_empty();
  for (const Group& group : own_) {
    if (const pid_t id = group.id; id != 0 && is_due()) kill(-id, SIGKILL);
  }
  std::set<pid_t> killed;
  for (bool has_found_more = true; std::exchange(has_found_more, false);) {
    for (const pid_t process : processes_of_ranks()) {
      if (!is_due()) return;
      kill(process, SIGKILL);
      has_found_more |= killed.insert(process).second;
    }
  }
}

void RankSessions::await_sweepers_sigterm(Duration at_most) const {
  const Time limit = os::now() + at_most;
  while (!has_sweeper_had_sigterm() && os::now() < limit) std::this_thread::sleep_for(kLookEvery);
}

bool RankSessions::has_sweeper_had_sigterm() const {
  return os::state_of(sweeper_).has_pending(SIGTERM);
}

void RankSessions::take_charge_of(RankId first, RankId end) {
  own_ = groups_.subspan(first, end - first);
  in_charge = this;
  for (const int signal : {SIGTSTP, SIGTTIN, SIGQUIT}) {
    struct sigaction action {};
    sigaction(signal, nullptr, &action);
    if (action.sa_handler == SIG_IGN) continue;
    action.sa_handler = share_with_ranks;
    action.sa_flags = SA_RESTART | SA_NODEFER;
    sigaction(signal, &action, nullptr);
  }
}

void RankSessions::add(RankId rank, pid_t leader) {
  groups_[rank].leaders_birth = os::birth_of(leader);
  groups_[rank].id = leader;
}

// A rank that has just been forked may not have made its group yet. And a process of another age
// that has the id proves that the group was empty at some time.
void RankSessions::forget_the_empty() {
  for (Group& group : own_) {
    pid_t id = group.id;
    if (id == 0) continue;
    const std::uint64_t birth = os::birth_of(id);
    if (birth != 0 ? birth != group.leaders_birth : kill(-id, 0) != 0)
      group.id.compare_exchange_strong(id, 0);
  }
}

void RankSessions::forget_if_empty(pid_t id) {
  if (id <= 0 || kill(-id, 0) == 0) return;
  for (Group& group : own_) {
    if (group.id == id) group.id = 0;
  }
}

bool RankSessions::has(pid_t process) const {
  const pid_t id = getpgid(process);
  return id > 0 && std::ranges::any_of(own_, [id](const Group& group) { return group.id == id; });
}

void RankSessions::signal_all(int signal) const {
  for (const Group& group : own_) {
    if (const pid_t id = group.id) kill(-id, signal);
  }
}

void RankSessions::signal_sharers(int signal) const {
  for (const Group& group : own_) {
    if (const pid_t id = group.sharer; id != 0 && getpgid(id) == getpgrp()) kill(id, signal);
  }
}

os::FileDescriptor RankSessions::make_tether(RankInheritance& inheritance) const {
  if (!fuses_pipe_) return {};
  const os::FileDescriptor opened = open_reader_anew(fuses_pipe_);
  os::checked(opened.get(), "opening a pipe");
  constexpr int kAboveThoseOfScripts = 10;
  os::FileDescriptor tether(
      os::checked(fcntl(opened.get(), F_DUPFD_CLOEXEC, kAboveThoseOfScripts), "opening a pipe"));
  struct stat pipe {};
  fstat(tether.get(), &pipe);
  inheritance.descriptors.push_back(tether.get());
  inheritance.environment.push_back(fmt::format("{}{}:{}:{}:{}:{}:{}", redirect::kTetherVariable,
                                                tether.get(), pipe.st_ino, getpgrp(), getpid(),
                                                fuses_pipe_.get(), birthmark_of_ranks().limit()));
  return tether;
}

void RankSessions::tie(const os::FileDescriptor& tether, pid_t owner) {
  signal_at_hang_up(tether, owner, SIGKILL);
  if (char nothing = 0; read(tether.get(), &nothing, 1) == 0) kill(std::abs(owner), SIGKILL);
}

void RankSessions::dismiss_sweeper(bool has_succeeded) const {
  if (answers_for_other_hosts()) return;
  if (!keeps_pulse_) return dismiss_child(sweeper_);
  // It has a file to remove, and a hung file system may keep it even from dying.
  std::ignore = write(lifeline_.get(), &has_succeeded, 1);
  const Time limit = os::now() + std::chrono::seconds(3);
  while (waitpid(sweeper_, nullptr, WNOHANG) == 0) {
    if (os::now() >= limit) return static_cast<void>(kill(sweeper_, SIGKILL));
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
}

}  // namespace sluice::launch
