#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <filesystem>
#include <thread>

#include "launch/hosted/hosted.h"
#include "launch/hosted/pmix_session.h"
#include "launch/job_name.h"
#include "launch/process/errands.h"
#include "launch/report/report_file.h"
#include "os/ancestors.h"
#include "os/clock.h"
#include "os/exit_status.h"
#include "os/local_socket.h"
#include "os/process_state.h"
#include "os/process_tree.h"
#include "pmi/meeting.h"
#include "pmi/pmix_claim.h"
#include "pmi/speaker.h"

namespace sluice::launch {
namespace {

using namespace std::chrono_literals;
using FileTime = std::filesystem::file_time_type;

// A wrapper that outlives a failed program by more may have run it as a mere tool.
constexpr Duration kWrappersLastWords = 1s;
constexpr Duration kExitLimit = 1s;  // from the closing of a process's sockets to its end
constexpr Duration kAbortLimit = 10s;

struct Process {
  explicit Process(pid_t id) : pid(id), handle(os::open_process(id)) {}

  bool has_ended() const { return os::state_of(pid).life == os::ProcessState::Life::kEnded; }
  // A process that exits loses it before its descriptors.
  bool has_an_executable() const {
    char first = 0;
    return readlink(fmt::format("/proc/{}/exe", pid).c_str(), &first, 1) == 1;
  }
  bool ends_within(Duration limit) const {
    const Time deadline = os::now() + limit;
    while (!has_ended() && os::now() < deadline) os::wait_for_input(handle.get(), os::now() + 10ms);
    return has_ended();
  }
  int known_status() const { return os::wait_status_of(pid, handle).value_or(told_status); }

  pid_t pid;
  os::FileDescriptor handle;
  int told_status = 0;
};

// A launcher that ends the job in this way needs no reason from us. We block all signals.
bool is_being_ended() {
  sigset_t pending;
  sigpending(&pending);
  return sigismember(&pending, SIGTERM) == 1 || sigismember(&pending, SIGINT) == 1;
}

// No agent may have come so far as to remove the report of an earlier job.
void withdraw_earlier_report(FileTime written_before = FileTime::max()) {
  const std::string path = report_path_under_another_launcher();
  if (path.empty()) return;
  Errands work;  // the job's end must not wait for a file server
  work.add([path, written_before] {
    std::error_code missing;
    const FileTime written_at = std::filesystem::last_write_time(path, missing);
    if (!missing && written_at < written_before) withdraw_report_of_success(path);
  });
  if (!work.are_done_within(kExitLimit)) work.abandon();
}

class Sentinel {
 public:
  // While the program, our parent, still waits for us.
  explicit Sentinel(pid_t launcher)
      : launcher_(launcher), program_(getppid()), task_(os::task_of(program_.pid, launcher)) {}

  void watch() {
    while (true) {
      if (os::wait_for_input(pmi::kFirstRankSocket, os::now() + kHeartbeatInterval)) {
        char word = 0;
        if (recv(pmi::kFirstRankSocket, &word, 1, 0) != 1) break;
        if (word == pmi::kDismissal) return;
        if (word == pmi::kHasCalledLauncher) has_called_launcher_ = true;
        if (word == pmi::kIsExiting) take_exit_code();
        continue;  // it may have said more before it ended
      }
      if (program_.has_ended()) break;  // a child of its own has the socket too
      look_for_stop();
    }
    // It lives on if it has only closed the socket, or has become another program. How that ends
    // says nothing about the start.
    if (!program_.has_an_executable() && program_.ends_within(kExitLimit)) judge_end();
  }

 private:
  void take_exit_code() {
    unsigned char code = 0;
    if (recv(pmi::kFirstRankSocket, &code, 1, 0) == 1) program_.told_status = W_EXITCODE(code, 0);
  }

  void look_for_stop() {
    const Time now = os::now();
    const std::optional<std::string> switches = os::switches_if_stopped(program_.pid);
    if (!switches || switches != switches_) stopped_since_ = os::now();
    switches_ = switches;
    if (now - stopped_since_ <= pmi::silence_limit().chosen) return;
    end_job("has been stopped for more than " + pmi::silence_limit().text(), kExitFailure);
  }

  // Not every program that has the library is going to call MPI_Init, so only a failure counts.
  void judge_end() {
    const bool is_wrapped = task_.pid != program_.pid;
    // A bridge reports its rank's death, and Open MPI's mpirun that of any task. Nothing tells us
    // whether a PMIx task's MPI program is still to come.
    if (!speaks_pmi_ &&
        (has_called_launcher_ || is_wrapped || std::getenv("OMPI_COMM_WORLD_RANK"))) {
      // A tool that follows the task's MPI program has no sentinel.
      if (program_.known_status() != 0)
        withdraw_earlier_report(is_wrapped ? began_ : FileTime::max());
      return;
    }
    const int status = program_.known_status();
    if (!has_called_launcher_) {
      if (status == 0) return;
      // While we had no turn, it may have become another program and have run the whole job.
      if (!is_wrapped && WIFEXITED(status) && has_task_had_its_job())
        return withdraw_earlier_report(began_);
      if (is_wrapped) {
        // Whether or not the wrapper forgives it, a job that this task has yet to join has not
        // succeeded. It may do so while we are slow, and then its report must stay.
        if (!has_task_had_its_job()) withdraw_earlier_report(began_);
        if (!is_end_of_task(status)) return;
      }
    }
    if (is_being_ended()) return withdraw_earlier_report();
    end_job(status == 0 ? "ended" : os::describe_exit(status),
            status == 0 ? kExitFailure : os::exit_code_of(status));
  }

  // A PMI-1 launcher hangs up when another program of this task has come through MPI_Init, or at
  // the latest through MPI_Finalize.
  bool has_task_had_its_job() const {
    return speaks_pmi_ ? os::wait_for_input(pmi::kLentLauncherSocket, os::now())
                       : is_pmix_task_claimed();
  }

  bool is_end_of_task(int status) const {
    if (!task_.ends_within(kWrappersLastWords)) return false;
    if (has_task_had_its_job()) return false;
    return task_.known_status() != 0 || (WIFSIGNALED(status) && WTERMSIG(status) != SIGPIPE);
  }

  [[noreturn]] void end_job(const std::string& what_happened, int exit_code) const {
    std::thread([] {
      std::this_thread::sleep_for(kAbortLimit);
      _exit(kExitFailure);
    }).detach();
    withdraw_earlier_report();
    pmi::speak_for_host(
        launcher_,
        fmt::format("rank {} {} while the job was starting",
                    pmi::number_in(speaks_pmi_ ? "PMI_RANK" : pmi::kPmixRankVariable).value_or(0),
                    what_happened));
    try {
      abort_job(exit_code);
    } catch (const std::exception&) {  // the launcher may still act on the rank's death
      exit_code = kExitFailure;
    }
    if (switches_ && os::switches_if_stopped(program_.pid) == switches_)
      kill(program_.pid, SIGKILL);
    _exit(exit_code);
  }

  void abort_job(int exit_code) const {
    if (speaks_pmi_) {
      pmi::Client launcher;
      if (!has_called_launcher_) launcher.init();
      launcher.abort(exit_code);
    } else if (!has_called_launcher_) {  // otherwise its bridge does it, once the program is dead
      PmixSession().abort(exit_code);
    }
  }

  const bool speaks_pmi_ = std::getenv(pmi::kSocketVariable) != nullptr;
  const FileTime began_ = FileTime::clock::now();
  const pid_t launcher_;
  Process program_;
  const Process task_;
  bool has_called_launcher_ = false;
  std::optional<std::string> switches_;  // if it was stopped at the last look
  Time stopped_since_{};
};

}  // namespace

void run_sentinel() {
  const std::optional<int> launcher = pmi::number_in(pmi::kLauncherVariable);
  if (!launcher) refuse_usage("the library starts `sluice sentinel` by itself; see sluice --help");
  Sentinel sentinel(*launcher);
  leave_rank("sluice-sentinel",
             [](pid_t own) { send(pmi::kFirstRankSocket, &own, sizeof own, MSG_NOSIGNAL); });
  dup2(STDIN_FILENO, STDOUT_FILENO);  // /dev/null; a filter may be waiting for the rank's to end
  sentinel.watch();
  _exit(0);
}

}  // namespace sluice::launch
