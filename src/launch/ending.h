// How a job ends, whichever way it was started.
//
// NodeSupervisor starts one machine's ranks itself, HostedSupervisor serves ranks that another
// launcher has started, and a Front watches over keepers. All follow the same timetable and the
// same rule for the report. Both are here.
#pragma once

#include <filesystem>
#include <functional>
#include <future>
#include <optional>

#include "base/function_ref.h"
#include "launch/output/console.h"
#include "launch/report/report.h"
#include "launch/run_options.h"
#include "protocol/job/controller.h"

namespace sluice {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StopRequests, by_user, by_time_limit, signalled_hosts, machine,
                                   has_met_ranks)
}  // namespace sluice

namespace sluice::launch {

struct Ending {
  int exit_code = 0;
  bool interrupted = false;  // the user is waiting, so we do not wait long for a slow reader
  std::string cause;         // for the report, if the exit code has changed since that was made
  bool is_report_anothers = false;  // whose attempt came after ours, so our exit code is not its
};

inline constexpr const char* kOutputWasLost = "some of the ranks' output was lost";

// Does work that may block for ever, such as writing the report, when no loop reads our signals any
// more. Once the user has interrupted us it gets a few seconds, and none after a further interrupt.
// Returns false if it was abandoned, and then marks the ending as a failure. So the work must own
// all that it uses, or use only what lives until _exit.
bool do_last_errand(Ending& ending, std::function<void()> errand);

// The timetable of a job that must end although its processes may not want to. They first get a
// grace period, and are then killed. The supervisor may leave kFarewellLimit after that. It stays
// longer only while its machine owes another the news of the failure.
//
// The supervisor calls kill_within() for each reason to end the job, never sleeps beyond
// deadline(), and calls advance() after every turn of its loop. A job that ends well never starts
// the countdown.
class Countdown {
 public:
  // Of several calls, the one that gives the earliest time counts.
  void kill_within(Duration grace);
  Time deadline() const { return std::min(kill_at_, leave_at_); }
  // Calls `kill` if the grace period has just run out. Returns true once it is time to leave,
  // and from then on there is no deadline.
  bool advance(FunctionRef<void()> kill);

 private:
  Time kill_at_ = kNever;
  Time leave_at_ = kNever;
  bool has_run_out_ = false;
};

Controller::Config controller_config(const RunOptions& options, Controller::Post post);

// Which machine speaks for a failed job: machine 0, or its deputy if machine 0 is what failed.
NodeId announcer_of(const JobFailure& failure, const JobSettings& job);

// Without hosts and figures.
Report report_on(const RunOptions& options, const Outcome& outcome, Duration elapsed);

// Writes the file that `--report` asks for, if that is this machine's task.
//
// It is the front's, or else machine 0's. If machine 0 is lost, its deputy writes a
// report with the cause and no figures, so that an earlier job's report is not taken for this
// one's. Every machine makes one of these as the job begins, and calls write() once as it ends.
class FinalReport {
 public:
  FinalReport(const RunOptions& options, NodeId self);

  // Returns a line for the user if the file could not be written. This may wait for a file server,
  // and may be called on any thread.
  std::optional<std::string> write(const Report& report) const;
  // The same as a last errand. Trouble is told to the user, and changes the ending.
  void write_at_the_end(const Report& report, Ending& ending, Console& console) const;
  // Sets is_report_anothers if holds_newer_report().
  void spare_newer_one(Ending& ending, std::int32_t own_attempts) const;

 private:
  bool is_ours(const std::optional<JobFailure>& failure) const;
  std::filesystem::file_time_type last_change() const;

  const RunOptions& options_;
  const NodeId self_;
  const std::filesystem::file_time_type began_ = std::chrono::file_clock::now();
  // Only the deputy has this. Another thread finds it out, since the file server may be slow and
  // the job's links are waiting.
  std::shared_future<std::filesystem::file_time_type> change_before_job_;
};

// The causes of two failures that a supervisor finds by itself.
std::string interruption_cause(int signal);
std::string forwarder_death_cause(int wait_status);

// A job that the user has ended must not ask to be requeued. `interrupt` may be 0.
int exit_code_after(int interrupt, const Outcome& outcome);

// Only the low byte of an exit code reaches the shell, and a failure must not turn into 0 there.
int shell_exit_code(int code);

}  // namespace sluice::launch
