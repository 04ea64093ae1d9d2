#include "launch/hosted/exit_guard.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <map>
#include <thread>

#include "launch/ending.h"
#include "launch/hosted/exit_trap.h"
#include "os/ancestors.h"
#include "os/clock.h"
#include "os/local_socket.h"
#include "os/process_state.h"
#include "os/process_tree.h"
#include "pmi/mapping.h"

namespace sluice::launch {
namespace {

constexpr Duration kLookInterval = std::chrono::milliseconds(20);

bool has_ended(pid_t process) {
  return os::state_of(process).life == os::ProcessState::Life::kEnded;
}

// Each as "pipe:[INODE]", with the descriptor that it has there.
std::multimap<std::string, int> pipes_of(pid_t process) {
  namespace fs = std::filesystem;
  std::multimap<std::string, int> pipes;
  std::error_code error;
  std::error_code ignored;
  for (fs::directory_iterator entry(fmt::format("/proc/{}/fd", process), error), end;
       !error && entry != end; entry.increment(error)) {
    const std::string file = fs::read_symlink(*entry, ignored);
    if (file.starts_with("pipe:")) pipes.emplace(file, std::stoi(entry->path().filename()));
  }
  return pipes;
}

}  // namespace

// A pidfd becomes readable when its process ends.
bool ExitGuard::Task::has_ended() const {
  return launch::has_ended(pid) || (process && os::wait_for_input(process.get(), Time{}));
}

// A wrapper that traces us, as `strace -f` does, would hold us in turn.
bool ExitGuard::Task::can_be_held() const {
  return pid != rank && !has_ended() && !os::is_traced_by(pid, getpid());
}

ExitGuard::ExitGuard(pmi::Client& launcher, const RunOptions& options, std::span<const pid_t> ranks,
                     const os::FileDescriptor& tether)
    : launcher_(launcher), options_(options) {
  for (const pid_t rank : ranks) {
    const pid_t task = os::task_of(rank, launcher_.process());
    if (task != 0) tasks_.push_back({rank, task, os::open_process(task)});
  }
  if (!pmi::is_srun(launcher_)) return;
  for (Task& task : tasks_) {
    if (task.can_be_held()) task.stop.emplace(tether, task.pid);
  }
}

void ExitGuard::on_success() {
  call_off_stops();
  finalize();
}

void ExitGuard::on_failure(int exit_code) {
  exit_code_ = shell_exit_code(exit_code);
  grace_ends_at_ = os::now() + options_.grace;
  if (!held_ && pmi::is_srun(launcher_)) hold_a_wrapper();
  call_off_stops();
}

void ExitGuard::call_off_stops() {
  for (Task& task : tasks_) {
    if (task.stop && task.stop->call_off() && !task.has_ended()) kill(task.pid, SIGCONT);
    task.stop.reset();
  }
}

// Other launchers listen for as long as we hold the ranks' output. Slurm does only while one of
// this machine's tasks is left. Even if the wrapper must be stopped, its children, such as a
// filter, run on.
void ExitGuard::hold_a_wrapper() {
  held_ = wrapper_to_hold();
  if (!held_ || trap_successful_exit(held_->pid)) return;
  held_->stop.reset();
  signal_held_wrapper(SIGSTOP);
}

void ExitGuard::signal_held_wrapper(int signal) const {
  if (held_ && !held_->has_ended()) kill(held_->pid, signal);
}

ExitGuard::Task* ExitGuard::wrapper_to_hold() {
  Task* wrapper = nullptr;
  for (Task& task : tasks_) {
    if (!task.can_be_held()) continue;
    wrapper = &task;
    if (!has_ended(task.rank)) break;  // this one cannot be about to exit
  }
  return wrapper;
}

void ExitGuard::see_failure_through(bool is_anothers_task) {
  let_filters_finish();
  const Time deadline = std::max(grace_ends_at_, os::now()) + kFarewellLimit;
  while (!is_anothers_task && !has_a_task_failed()) {
    // We no longer hear from other machines, whose ranks may need all of their grace.
    const bool is_all_over = options_.job.shape.nodes == 1 && have_all_tasks_ended();
    if ((is_all_over || os::now() >= deadline) &&
        std::ranges::none_of(tasks_, os::is_dumping_core, &Task::rank)) {
      abort_job();
      // Lest it take our exit, or that of the wrapper, for the job's end before it has read that.
      os::wait_for_input(launcher_.socket(), os::now() + kDefaultSilenceLimit);
      signal_held_wrapper(SIGKILL);
      return;
    }
    // The launcher has gone. But under srun that may be only our PMIx bridge.
    if (!held_ && os::wait_for_input(launcher_.socket(), Time{})) break;
    std::this_thread::sleep_for(kLookInterval);
  }
  signal_held_wrapper(SIGCONT);
  finalize();
}

// We hold the ranks' output open, and a filter that reads it waits for its end.
void ExitGuard::let_filters_finish() const {
  const std::multimap<std::string, int> launchers = pipes_of(launcher_.process());
  if (launchers.empty() && !pmi::is_srun(launcher_))
    return;  // we cannot tell which keep it listening
  const os::FileDescriptor nothing(open("/dev/null", O_WRONLY | O_CLOEXEC));
  for (const auto& [pipe, fd] : pipes_of(getpid())) {
    if (!launchers.contains(pipe)) dup2(nothing.get(), fd);
  }
}

bool ExitGuard::has_a_task_failed() const {
  return std::ranges::any_of(tasks_, [](const Task& task) {
    return task.has_ended() && os::wait_status_of(task.pid, task.process).value_or(0) != 0;
  });
}

bool ExitGuard::have_all_tasks_ended() const {
  return !tasks_.empty() && std::ranges::all_of(tasks_, &Task::has_ended);
}

void ExitGuard::abort_job() const {
  try {
    launcher_.abort(exit_code_);
  } catch (const std::exception&) {  // then only the held wrapper's death can tell it
    return;
  }
}

void ExitGuard::finalize() {
  try {
    launcher_.finalize();
  } catch (const std::exception&) {  // a launcher that has gone needs no goodbye
    return;
  }
}

}  // namespace sluice::launch
